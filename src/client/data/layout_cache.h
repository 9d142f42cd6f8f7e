#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <list>
#include <memory>
#include <vector>

#include "client/data/data_path_context.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// The locations of each shard index of a segment, oldest first.
using ShardLocations = std::array<absl::InlinedVector<NodeId, 1>, kShardCount>;
using SharedLocations = std::shared_ptr<const ShardLocations>;

// Caches segment layouts, and evicts the least recently used. An old layout is never a cause of
// wrong data: a node that no longer has a fragment answers with an error.
class LayoutCache {
 public:
  explicit LayoutCache(DataPathContext& context) : context_(context), tasks_(context.runtime) {}

  void insert_layout(SegmentId segment_id, const SegmentNodes& nodes);

  // Returns the layouts in the order of `segment_ids`, which are sorted and distinct. Fetches the
  // absent ones, with one request per owner partition. Errors: kSegmentReclaimed, kUnavailable.
  Task<Result<std::vector<SharedLocations>>> get_layouts(std::vector<SegmentId> segment_ids,
                                                         Deadline deadline);
  // Fetches the layout even if it is cached. Errors: as for get_layouts().
  Task<Result<SharedLocations>> refresh_layout(SegmentId segment_id, Deadline deadline);
  // Refreshes the layout in the background, unless it is only seconds old.
  void schedule_refresh(SegmentId segment_id);

 private:
  struct Entry {
    SegmentId segment_id;
    SharedLocations locations;
    TimePoint refresh_time;
  };

  void store_locations(SegmentId segment_id, SharedLocations locations);
  Task<Result<std::vector<SharedLocations>>> fetch_layouts(std::vector<SegmentId> segment_ids,
                                                           Deadline deadline);
  Task<void> refresh_in_background(SegmentId segment_id);

  DataPathContext& context_;
  // Most recently used first.
  std::list<Entry> entries_;
  absl::flat_hash_map<SegmentId, std::list<Entry>::iterator> entries_by_id_;
  TaskScope tasks_;
};

}  // namespace quorumfs
