// Queries of the partitions' reverse indexes.
#pragma once

#include <vector>

#include "common/range_set.h"
#include "proto/metadata.pb.h"
#include "replication/group_client.h"

namespace quorumfs {

// What the files of all partitions refer to in one segment.
struct SegmentReferences {
  RangeSet ranges;
  uint64_t live_bytes = 0;
  // Every partition refused commits into the segment before it answered, so no reference is added.
  bool is_closed = true;
};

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

// Returns the references to each of `segment_ids`. Fails unless every partition answers.
Task<Result<std::vector<SegmentReferences>>> collect_references(GroupClient& group_client,
                                                                const ClusterView& cluster_view,
                                                                std::vector<SegmentId> segment_ids);

}  // namespace quorumfs
