#include "client/data/remote_segment_directory.h"

#include "cluster/partition_counts.h"
#include "protocol/segment_methods.h"
#include "protocol/write_deadline.h"

namespace quorumfs {
namespace {

constexpr uint32_t kMaxOpenAttemptCount = 4;
// Doubles with each further partition. It is long because every request that loses leaves an
// empty segment for its owner to check; GroupClient follows a change of the leader.
constexpr Duration kFirstOpenHedgeDelay = 400ms;

}  // namespace

RemoteSegmentDirectory::RemoteSegmentDirectory(Runtime& runtime, GroupClient& group_client,
                                               ClusterView& cluster_view)
    : runtime_(runtime),
      group_client_(group_client),
      cluster_view_(cluster_view),
      damage_reporter_(runtime, group_client) {}

Task<Result<SegmentId>> RemoteSegmentDirectory::open_segment(SegmentNodes nodes, Epoch min_epoch,
                                                             Deadline deadline) {
  const uint32_t partition_count = get_allocatable_partition_count(*cluster_view_.get_map());
  if (partition_count == 0) {
    co_return make_error(ErrorCode::kUnavailable, "the cluster map has no partitions");
  }
  proto::OpenSegmentRequest request;
  request.mutable_node_ids()->Add(nodes.begin(), nodes.end());
  request.set_min_epoch(min_epoch);

  Result<SegmentId> result = make_error(ErrorCode::kUnavailable, "no partition answered");
  const GroupCallOptions options{
      .urgency_deadline =
          runtime_.get_time() + get_shard_timeout(kDefaultWriteTimeout, kDefaultCommitReserve)};
  WaitQueue attempt_finished;
  const auto call_partition = [&](PartitionId partition) -> Task<void> {
    auto response =
        co_await group_client_.call(partition, kOpenSegment, request, deadline, options);
    if (!result) result = std::move(response).map(&proto::OpenSegmentResponse::segment_id);
    attempt_finished.notify_all();
  };
  TaskScope attempts(runtime_);
  const uint64_t first_partition = runtime_.get_random_below(partition_count);
  for (uint32_t i = 0; i < std::min(partition_count, kMaxOpenAttemptCount) && !result; ++i) {
    attempts.spawn(call_partition((first_partition + i) % partition_count));
    co_await attempt_finished.wait(
        std::min(deadline, runtime_.get_time() + kFirstOpenHedgeDelay * (1 << i)));
  }
  while (!result && attempts.get_task_count() > 0) co_await attempt_finished.wait();
  co_return result;
}

Task<Result<std::vector<proto::SegmentLayout>>> RemoteSegmentDirectory::fetch_layouts(
    std::vector<SegmentId> segment_ids, Deadline deadline) {
  proto::GetLayoutsRequest request;
  request.mutable_segment_ids()->Add(segment_ids.begin(), segment_ids.end());
  QFS_CO_ASSIGN_OR_RETURN(
      const proto::GetLayoutsResponse response,
      co_await group_client_.call(get_segment_owner(segment_ids.front()), kGetLayouts,
                                  std::move(request), deadline, {.is_read_only = true}));
  co_return std::vector(response.layouts().begin(), response.layouts().end());
}

void RemoteSegmentDirectory::report_damage(SegmentId segment_id, bool has_checksum_mismatch) {
  damage_reporter_.report_damage(segment_id, has_checksum_mismatch);
}

Task<Result<proto::WriteAdmission>> RemoteSegmentDirectory::fetch_write_admission(
    PartitionId owner, Deadline deadline) {
  return group_client_.call(owner, kGetWriteAdmission, proto::Empty(), deadline,
                            {.is_read_only = true});
}

}  // namespace quorumfs
