// Queries of the partitions' reverse indexes.
#pragma once

#include <limits>
#include <span>
#include <vector>

#include "common/range_set.h"
#include "maintenance/partition_calls.h"
#include "maintenance/request_budget.h"
#include "proto/metadata.pb.h"
#include "proto/segments.pb.h"

namespace quorumfs {

// What the files of the queried partitions refer to in one segment.
struct SegmentReferences {
  RangeSet ranges;
  uint64_t live_bytes = 0;
  // Every partition refused commits into the segment before it answered, so no reference is added.
  bool is_closed = true;
  // A recovery could return references that a swap has removed.
  bool has_unconfirmed_swap = false;
  Epoch lowest_watermark = std::numeric_limits<Epoch>::max();
  std::set<PartitionId> referring_partition_ids;
};

struct ReferenceQuery {
  SegmentId segment_id = 0;
  std::set<PartitionId> partition_ids;
};

// True if a mark has found the segment closed, and no partition has been rolled back since.
bool has_valid_referring_partitions(const proto::SegmentRecord& record, Epoch rollback_epoch);
// Returns a query of the partitions that may refer to the segment. It is complete if the segment
// was below WatermarkCache::get_lowest_watermark() when `map` was current.
ReferenceQuery make_reference_query(const proto::SegmentRecord& record,
                                    const proto::ClusterMap& map);

// Errors: kUnavailable if a partition that `map` lacks could refer to one of `segment_ids`.
Result<void> check_map_covers_segments(const proto::ClusterMap& map,
                                       std::span<const SegmentId> segment_ids);

// Pages through one partition's references to a list of segments.
class ReferenceCursor {
 public:
  ReferenceCursor(GroupClient& group_client, PartitionId partition_id,
                  std::vector<SegmentId> segment_ids, bool includes_extents);

  bool is_at_end() const { return next_index_ == segment_ids_.size(); }
  // Returns the index in `segment_ids` of the next page's first segment.
  size_t get_next_index() const { return next_index_; }
  Task<Result<proto::GetLiveRangesResponse>> read_page();

 private:
  GroupClient& group_client_;
  PartitionId partition_id_;
  std::vector<SegmentId> segment_ids_;
  bool includes_extents_;
  size_t next_index_ = 0;
  uint64_t next_fragment_offset_ = 0;
};

struct ReferenceTarget {
  SegmentId segment_id = 0;
  SegmentReferences* total = nullptr;
};

// Adds the references of one partition to each of `targets`. A null `budget` is unlimited.
Task<Result<void>> add_partition_references(GroupClient& group_client, PartitionId partition_id,
                                            std::vector<ReferenceTarget> targets,
                                            RequestBudget* budget);

// Returns one answer per query, or nullopt if one of its partitions failed. See
// run_for_partitions() for `errors`.
Task<std::vector<std::optional<SegmentReferences>>> query_references(
    GroupClient& group_client, std::vector<ReferenceQuery> queries, PartitionErrors& errors,
    RequestBudget* budget = nullptr);

std::set<PartitionId> list_queried_partitions(const std::vector<ReferenceQuery>& queries);

// Returns the references to each of `segment_ids`. Fails unless every partition answers.
Task<Result<std::vector<SegmentReferences>>> collect_references(GroupClient& group_client,
                                                                const ClusterView& cluster_view,
                                                                std::vector<SegmentId> segment_ids);

}  // namespace quorumfs
