#include "maintenance/operations/maintenance_summary.h"

#include "common/stripe_geometry.h"
#include "io/runtime/concurrent_loop.h"
#include "protocol/maintenance_methods.h"

namespace quorumfs {

namespace {

using Status = proto::MaintenanceStatus;

constexpr Duration kFirstRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 320ms;

// Returns the last answer.
Task<std::optional<Status>> fetch_status(GroupClient& group_client, PartitionId partition_id,
                                         const proto::GetMaintenanceStatusRequest& request,
                                         Deadline deadline, bool covers_latest_writes) {
  Runtime& runtime = Runtime::get_current();
  std::optional<Status> status;
  if (covers_latest_writes) {
    const Result<proto::Empty> result = co_await group_client.call(
        partition_id, kCheckUnsealedSegments, {}, deadline, {.is_read_only = true});
    if (!result) co_return status;
  }
  for (Duration delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    Result<Status> response = co_await group_client.call(partition_id, kGetMaintenanceStatus,
                                                         request, deadline, {.is_read_only = true});
    if (!response) co_return status;
    status = std::move(*response);
    const bool is_final = status->is_redundancy_known() && status->unchecked_segment_count() == 0;
    if (is_final || runtime.get_time() + delay >= deadline) co_return status;
    co_await runtime.sleep_for(delay);
  }
}

void add_status(const Status& status, Status& total) {
  total.set_segment_count(total.segment_count() + status.segment_count());
  total.set_unchecked_segment_count(total.unchecked_segment_count() +
                                    status.unchecked_segment_count());
  total.set_debt_bytes(total.debt_bytes() + status.debt_bytes());
  total.set_debt_segment_count(total.debt_segment_count() + status.debt_segment_count());
  total.set_oldest_debt_age_ms(std::max(total.oldest_debt_age_ms(), status.oldest_debt_age_ms()));
  total.set_repair_bytes(total.repair_bytes() + status.repair_bytes());
  total.set_repair_segment_count(total.repair_segment_count() + status.repair_segment_count());
  total.set_oldest_repair_age_ms(
      std::max(total.oldest_repair_age_ms(), status.oldest_repair_age_ms()));
  total.set_unavailable_bytes(total.unavailable_bytes() + status.unavailable_bytes());
  total.set_unavailable_segment_count(total.unavailable_segment_count() +
                                      status.unavailable_segment_count());
  total.set_misplaced_segment_count(total.misplaced_segment_count() +
                                    status.misplaced_segment_count());
  total.set_unreachable_fragment_count(total.unreachable_fragment_count() +
                                       status.unreachable_fragment_count());
  total.mutable_blocked_inode_ids()->MergeFrom(status.blocked_inode_ids());
  proto::RackSegmentCounts& counts = *total.mutable_rack_segments();
  counts.set_unsealed_count(counts.unsealed_count() + status.rack_segments().unsealed_count());
  counts.set_damaged_count(counts.damaged_count() + status.rack_segments().damaged_count());
  counts.set_misplaced_count(counts.misplaced_count() + status.rack_segments().misplaced_count());
  proto::RetentionUsage& usage = *total.mutable_retention_usage();
  usage.set_retained_bytes(usage.retained_bytes() + status.retention_usage().retained_bytes());
  // A holder has one element per partition.
  usage.mutable_holders()->MergeFrom(status.retention_usage().holders());
  total.set_lowest_shard_count(std::min(total.lowest_shard_count(), status.lowest_shard_count()));
  total.set_guaranteed_shard_count(
      std::min(total.guaranteed_shard_count(), status.guaranteed_shard_count()));
  total.set_is_redundancy_known(total.is_redundancy_known() && status.is_redundancy_known());
  if (status.admission().delay_ms() > total.admission().delay_ms()) {
    *total.mutable_admission() = status.admission();
  }
}

}  // namespace

Task<MaintenanceSummary> collect_maintenance_summary(GroupClient& group_client,
                                                     const ClusterView& cluster_view,
                                                     proto::GetMaintenanceStatusRequest request,
                                                     Deadline deadline, bool covers_latest_writes) {
  MaintenanceSummary summary;
  summary.total.set_lowest_shard_count(kShardCount);
  summary.total.set_guaranteed_shard_count(kShardCount);
  summary.total.set_is_redundancy_known(true);
  co_await run_concurrently(
      cluster_view.get_map()->partition_count(), [&](PartitionId partition_id) -> Task<void> {
        const std::optional<Status> status = co_await fetch_status(
            group_client, partition_id, request, deadline, covers_latest_writes);
        if (!status) ++summary.unknown_partition_count;
        add_status(status.value_or(Status()), summary.total);
      });
  co_return summary;
}

}  // namespace quorumfs
