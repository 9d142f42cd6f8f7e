#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cluster/cluster_view.h"
#include "common/ids.h"
#include "io/disk/disk.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "storage/background_pacer.h"
#include "storage/scrubber.h"
#include "storage/storage_options.h"

namespace quorumfs {

// Sums over the data disks that work. The fast disk adds no capacity, but its fragments count as
// if they were on those disks already.
struct StorageStatus {
  uint64_t capacity_bytes = 0;
  // The capacity without the share of `reserved_percent`.
  uint64_t usable_bytes = 0;
  // Bytes in this node's fragments.
  uint64_t used_bytes = 0;
  // Bytes that client writes can still use.
  uint64_t available_bytes = 0;
  uint64_t fragment_count = 0;
  // Client writes are refused: every disk is full or has failed, or the map's limits are reached.
  bool is_full = false;
  // DiskSpace::is_reserve_exhausted() holds for every disk.
  bool is_reserve_exhausted = true;
  // No disk has space for SpaceClass::kRepair, or a recent repair needs more.
  bool is_repair_space_exhausted = true;
  uint32_t disk_count = 0;
  uint32_t failed_disk_count = 0;
  bool has_failed_fast_disk = false;
  // Of the fast disk alone, while it works.
  uint64_t fast_capacity_bytes = 0;
  uint64_t fast_used_bytes = 0;
  // Random, and new after every start or loss of a disk or file: the node may hold less than
  // before.
  uint64_t incarnation = 0;
};

// The storage role of one node: serves protocol/storage_methods.h from the directory "storage" of
// each disk. Everything that it is given must outlive it; stop the RpcServer before destroying it.
class StorageService {
 public:
  using DamageHandler = std::function<void(SegmentId segment_id, bool needs_rewrite)>;

  // Formats empty disks, recovers the others and registers the handlers. A disk that is null or
  // cannot be recovered counts as failed. Blocks.
  // Errors: kInvalidArgument (an option, or a disk of another node); kUnsupportedVersion; the
  // error of the first data disk if none works.
  static Result<std::unique_ptr<StorageService>> open(Runtime& runtime, RpcServer& server,
                                                      RpcClient& client, ClusterView& view,
                                                      NodeId node_id,
                                                      const std::vector<Disk*>& disks,
                                                      const StorageOptions& options);
  virtual ~StorageService() = default;

  // Does not block.
  virtual StorageStatus get_status() const = 0;
  // Returns why the disk counts as failed. `disk_index` refers to the argument of open().
  virtual Result<void> check_disk(size_t disk_index) const = 0;

  // `handler` is called after a read or the scrubber has dropped a corrupt range from the durable
  // set of this node's fragment of a segment, so that its owner can be told. With
  // `needs_rewrite`, a range has been unreadable for a minute, or the sources of a rebuild
  // disagree.
  virtual void set_damage_handler(DamageHandler handler) = 0;
  // Without it, the scrub checks only this node's own checksums.
  virtual void set_parity_checker(ParityChecker checker) = 0;
  // `handler` is called when the sources of a rebuild disagree, or are too few to be compared.
  virtual void set_suspect_segment_handler(std::function<void(SegmentId)> handler) = 0;

  virtual BackgroundPacer& get_background_pacer() = 0;
};

}  // namespace quorumfs
