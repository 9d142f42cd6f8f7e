#include "admin/recovery/orphaned_branches.h"

#include "admin/group_replicas.h"
#include "maintenance/partition_calls.h"
#include "protocol/repair_methods.h"
#include "protocol/transaction_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kPollInterval = 50ms;

// Returns a watermark above all branch ids that `coordinator_id` has allocated before the call.
Task<Result<uint64_t>> wait_for_watermark(AdminContext& cluster, PartitionId coordinator_id) {
  const Deadline deadline = cluster.get_deadline(kRecoveryRequestTimeout);
  uint64_t watermark = UINT64_MAX;
  while (cluster.runtime.get_time() < deadline) {
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::BranchHeader header,
        co_await cluster.group_client.call(coordinator_id, kGetBranchWatermark, {}, deadline,
                                           {.is_read_only = true}));
    watermark = std::min(watermark, header.branch_id());
    if (header.lowest_active_branch_id() >= watermark) co_return watermark;
    co_await cluster.runtime.sleep_for(kPollInterval);
  }
  co_return make_error(ErrorCode::kUnavailable, "a branch below branch_id={} is still active",
                       watermark);
}

}  // namespace

Task<Result<void>> abort_orphaned_branches(AdminContext& cluster) {
  const auto send_watermark = [&](PartitionId coordinator_id) -> Task<Result<void>> {
    QFS_CO_ASSIGN_OR_RETURN(const uint64_t watermark,
                            co_await wait_for_watermark(cluster, coordinator_id));
    // branch_id=0 is below every watermark, so the request has no other effect.
    proto::FinishBranchRequest request;
    request.mutable_header()->set_coordinator_id(coordinator_id);
    request.mutable_header()->set_lowest_active_branch_id(watermark);
    for (const PartitionId participant_id : list_all_partitions(*cluster.view.get_map())) {
      if (participant_id == coordinator_id) continue;
      const Deadline deadline = cluster.get_deadline(kRecoveryRequestTimeout);
      while (true) {
        const Result<proto::BranchResponse> response =
            co_await call_partition(cluster.group_client, participant_id, kFinishBranch, request);
        if (response) break;
        if (cluster.runtime.get_time() >= deadline) co_return Failure(response.error());
        co_await cluster.runtime.sleep_for(kPollInterval);
      }
    }
    co_return {};
  };
  co_return co_await run_for_all_partitions(cluster.view, send_watermark);
}

}  // namespace quorumfs
