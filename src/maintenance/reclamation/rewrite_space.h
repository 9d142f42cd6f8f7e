// The space that compaction and merging may take. See docs/design/space.md.
#pragma once

#include <span>

#include "proto/cluster.pb.h"
#include "protocol/file_extent.h"

namespace quorumfs {

enum class RewritePurpose {
  // The old segment is deleted after the copy, and has garbage. May use the nodes' reserve.
  kFreeSpace,
  // The copy has the shards that the old segment lacks. May start while repair has space.
  kRestoreRedundancy,
  // The old bytes stay until their segments are compacted. Leaves space to the clients.
  kMerge,
  // The old bytes stay until a backup expires. Leaves a third of the capacity to the clients.
  kMergeRetainedData,
};

// Returns the most file bytes that a partition may copy before it consults a newer map.
uint64_t get_rewrite_byte_limit(const proto::ClusterMap& map, RewritePurpose purpose);

// The bytes that one pass of merging may still copy.
class MergeBudget {
 public:
  explicit MergeBudget(const proto::ClusterMap& map);

  // Returns true if `run` may be copied, and charges it. `map` is the current one.
  bool try_acquire_run(const proto::ClusterMap& map, std::span<const FileExtent> run);
  // True once a run was refused that a later pass should merge. Other refusals are for backups.
  bool is_exhausted() const { return is_exhausted_; }
  // Refuses all further runs.
  void mark_exhausted() { is_exhausted_ = true; }
  bool has_refused_retained_run() const { return has_refused_retained_run_; }

 private:
  uint64_t byte_limit_;
  uint64_t retained_byte_limit_;
  uint64_t map_version_ = 0;
  uint64_t copied_bytes_ = 0;
  bool is_exhausted_ = false;
  bool has_refused_retained_run_ = false;
};

}  // namespace quorumfs
