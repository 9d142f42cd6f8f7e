#pragma once

#include <memory>
#include <vector>

#include "client/data/data_path_options.h"
#include "client/data/segment_directory.h"
#include "cluster/cluster_view.h"
#include "proto/common.pb.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

class PauseDetector;

enum class WriteMode {
  // Succeeds at 12 durable shards; the others are delivered in the background.
  kQuorum,
  // Succeeds at 14 durable shards, may use reserved space, and has segments of its own.
  kCompaction,
  // Like kCompaction, and may also use the nodes' headroom.
  kCompactionIntoHeadroom,
};

enum class ReadMode {
  kCached,
  kUncached,
  // Like kCached, for extents that no file may refer to any more. Blocks that a full cluster has
  // discarded then give kSegmentReclaimed too.
  kOldExtents,
};

// Stores bytes in erasure-coded segments and reads them back. It knows nothing about files.
// The constructor's arguments must outlive it, and it must outlive its tasks. Any task may be
// cancelled. Not thread-safe.
class DataPath {
 public:
  DataPath(Runtime& runtime, RpcClient& rpc_client, ClusterView& cluster_view,
           SegmentDirectory& segment_directory, const DataPathOptions& options);
  ~DataPath();

  // Opens segments in the background, so that the next write need not wait for one. Call it when
  // a file is opened for writing.
  void prepare_for_writes();

  // Makes `data` (at most kMaxWriteLength bytes) durable. Returns one
  // extent per stripe, in order, whose file_offset is its offset in `data`. Nothing refers to the
  // bytes until the caller commits the extents, so every error is definite.
  // Nodes that are only busy at `deadline` have until `busy_deadline`, if that is later.
  // Errors: kUnavailable, kOverloaded, kNoSpace, kTooLarge.
  Task<Result<std::vector<proto::Extent>>> write_data(Buffer data, Deadline deadline,
                                                      WriteMode mode = WriteMode::kQuorum,
                                                      Deadline busy_deadline = {});

  // Returns the mean latency of the fastest shard of recent stripes.
  Duration get_first_shard_latency() const;

  // Call after kSegmentClosed for a commit into `segment_id`. Later writes use only segments of
  // a higher epoch.
  void abandon_segments(SegmentId segment_id);

  // Returns the `length` bytes of a file at `file_offset`, verified end to end. `extents` must not
  // overlap; they may reach beyond the range, and bytes that none covers are zeros. `length` is at
  // most kMaxWriteLength. To read ahead, read with kCached and drop the result. While nodes or the
  // link are busy but answering, the time until `deadline` starts again (see ReadDeadline).
  // Errors: kSegmentReclaimed (fetch the extents again and restart the whole read);
  // kUnavailable; kCorruption; kInvalidArgument for a malformed extent.
  Task<Result<Buffer>> read_data(std::vector<proto::Extent> extents, uint64_t file_offset,
                                 uint64_t length, Deadline deadline,
                                 ReadMode mode = ReadMode::kCached);

  // Returns how many bytes of large reads the congestion window admits at once.
  uint64_t get_read_window_bytes() const;
  // Returns when a read last made progress after a long wait.
  TimePoint get_slow_read_progress_time() const;

  // Waits until every shard of the finished writes is delivered or given up. Call it before a
  // process exits, to spare backfill the work. Returns false if `deadline` passed first.
  Task<bool> wait_for_late_shards(Deadline deadline);

  // Returns the nodes that this client considers slow or unreachable, in id order.
  std::vector<NodeId> get_slow_nodes() const;
  // Probes the unreachable nodes now.
  void expedite_probes();
  PauseDetector& get_pause_detector();

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace quorumfs
