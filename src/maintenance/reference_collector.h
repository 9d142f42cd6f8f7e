#pragma once

#include "maintenance/request_batcher.h"
#include "maintenance/segment_references.h"

namespace quorumfs {

// Queries the reverse indexes for all leaders on one node, at a limited rate. The segments that
// need every partition's answer share a round, and one round runs at a time. Every answer is read
// after the call that asks for it. See journal/decisions/bounded-background-work.md.
class ReferenceCollector {
 public:
  // For the rounds, and again for the other queries.
  static constexpr double kRequestsPerSecond = 200;

  ReferenceCollector(Runtime& runtime, GroupClient& group_client, const ClusterView& view);

  // Like the functions of segment_references.h.
  Task<Result<std::vector<SegmentReferences>>> collect_references(
      std::vector<SegmentId> segment_ids);
  Task<Result<SegmentReferences>> collect_segment_references(SegmentId segment_id);
  Task<std::vector<std::optional<SegmentReferences>>> query_references(
      std::vector<ReferenceQuery> queries, PartitionErrors& errors);

 private:
  using Batcher = RequestBatcher<int, SegmentId, SegmentReferences>;

  Batcher::Future submit_segment(SegmentId segment_id);
  Task<Result<std::vector<SegmentReferences>>> run_round(std::vector<SegmentId> segment_ids);

  GroupClient& group_client_;
  const ClusterView& view_;
  RequestBudget round_budget_{kRequestsPerSecond};
  RequestBudget query_budget_{kRequestsPerSecond};
  bool has_last_round_failed_ = false;
  PartitionId last_failed_partition_id_ = 0;
  Batcher batcher_;
};

}  // namespace quorumfs
