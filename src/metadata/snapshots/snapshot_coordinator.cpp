#include "metadata/snapshots/snapshot_coordinator.h"

#include <fmt/ranges.h>

#include "cluster/namespace_repair_state.h"
#include "cluster/partition_counts.h"
#include "common/log.h"
#include "io/runtime/concurrent_loop.h"
#include "metadata/proposal.h"
#include "metadata/snapshots/snapshot_schedule.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

using Record = proto::SnapshotRecord;

constexpr Duration kPollInterval = 1s;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRoundTimeout = 10s;
// Mounts cache the name of a snapshot for a shorter time.
constexpr Duration kNameReservationTime = 10s;
constexpr Duration kMaxScheduleBackoff = 1min;
constexpr Duration kComparisonInterval = 10s;
constexpr int kMaxKeyBatchLength = 1024;
constexpr size_t kScheduleConcurrency = 64;

}  // namespace

Task<void> SnapshotCoordinator::run_background_work() {
  while (true) {
    if (!has_pending_snapshots()) {
      co_await partition_.get_snapshot_catalog_queue().wait(runtime_.get_time() + kPollInterval);
    }
    if (!partition_.get_tables().has_feature(kVolumesFeature)) continue;
    co_await apply_schedules();
    Result<void> result = co_await add_started_partitions();
    if (result && has_pending_snapshots()) result = co_await run_round();
    if (result) result = co_await propagate_deletions();
    if (result) result = co_await mark_damaged_snapshots();
    if (!result) co_await runtime_.sleep_for(kPollInterval);
  }
}

bool SnapshotCoordinator::has_pending_snapshots() const {
  return std::ranges::any_of(get_catalog().get_lists(), [](const auto& entry) {
    return std::ranges::any_of(entry.second.snapshots(), [](const Record& record) {
      return record.state() < Record::LISTED;
    });
  });
}

Task<Result<void>> SnapshotCoordinator::add_started_partitions() {
  const auto map = partition_.get_context().cluster_view.get_map();
  const PartitionId first_id = get_allocatable_partition_count(*map);
  const uint32_t partition_count = get_started_partition_count(*map);
  if (first_id == partition_count || !get_catalog().get_active_round().volume_ids().empty()) {
    co_return {};
  }
  if (partition_.get_tables().header.catalog_partition_count() < partition_count) {
    proto::SnapshotCommand command;
    command.set_raise_partition_count(partition_count);
    QFS_CO_RETURN_IF_ERROR(co_await propose_change(std::move(command)));
  }
  // The next call repeats a failed request.
  co_await run_concurrently(partition_count - first_id, [&](size_t index) -> Task<void> {
    std::ignore =
        co_await update_partition(first_id + index, {}, runtime_.get_time() + kRequestTimeout);
  });
  co_return {};
}

Task<Result<void>> SnapshotCoordinator::run_round() {
  proto::SnapshotCommand command;
  command.mutable_start_round();
  QFS_CO_RETURN_IF_ERROR(co_await propose_change(command));
  proto::FinishRound& finish = *command.mutable_finish_round();
  proto::SnapshotRound& round = *finish.mutable_round() = get_catalog().get_active_round();
  if (round.volume_ids().empty()) co_return {};

  const Result<std::set<VolumeId>> failed_ids = co_await cut_partitions(round);
  if (failed_ids) {
    round.mutable_failed_volume_ids()->Add(failed_ids->begin(), failed_ids->end());
    finish.set_failure_reason("a mutation had no time to wait for partition 0");
  } else {
    *round.mutable_failed_volume_ids() = round.volume_ids();
    finish.set_failure_reason(failed_ids.error().message);
  }
  if (!round.failed_volume_ids().empty()) {
    QFS_LOG_WARNING("{} snapshots of round {} have failed: {}", round.failed_volume_ids_size(),
                    round.round_id(), finish.failure_reason());
  }
  co_return co_await propose_change(command);
}

Task<Result<std::set<VolumeId>>> SnapshotCoordinator::cut_partitions(proto::SnapshotRound round) {
  const Deadline deadline = runtime_.get_time() + kRoundTimeout;
  // After the cut, a partition that has lost its preparation in a recovery must not repeat it.
  if (partition_.get_tables().header.cut_id() < round.round_id()) {
    proto::UpdateSnapshotStateRequest preparation;
    *preparation.mutable_prepared_round() = round;
    QFS_CO_RETURN_IF_ERROR(co_await update_partitions(std::move(preparation), deadline));
    proto::SnapshotCommand cut;
    cut.mutable_update_state()->set_cut_id(round.round_id());
    QFS_CO_RETURN_IF_ERROR(co_await propose_change(std::move(cut)));
  }
  proto::UpdateSnapshotStateRequest request;
  request.set_cut_id(round.round_id());
  request.set_awaits_transactions(true);
  QFS_CO_ASSIGN_OR_RETURN(const Responses reports, co_await update_partitions(request, deadline));
  std::set<VolumeId> failed_ids;
  for (PartitionId partition_id = 0; partition_id < reports.size(); ++partition_id) {
    const proto::SnapshotRound& reported = reports[partition_id].round();
    if (reported.round_id() != round.round_id()) {
      co_return make_error(ErrorCode::kAborted, "partition {} was restored or recovered",
                           partition_id);
    }
    failed_ids.insert(reported.failed_volume_ids().begin(), reported.failed_volume_ids().end());
  }
  co_return failed_ids;
}

Task<Result<void>> SnapshotCoordinator::propagate_deletions() {
  proto::UpdateSnapshotStateRequest request;
  // A partition that has only prepared a failed round must not cut it after the deletion.
  request.set_cut_id(partition_.get_tables().header.cut_id());
  proto::SnapshotCommand erasure;
  auto& erased_keys = *erasure.mutable_erase_records()->mutable_keys();
  for (const auto& [volume_id, list] : get_catalog().get_lists()) {
    for (const Record& record : list.snapshots()) {
      if (!is_discarded(record)) continue;
      const SnapshotKey key{volume_id, record.snapshot_id()};
      const auto erasure_time = erasure_times_.find(key);
      const bool is_propagated = erasure_time != erasure_times_.end();
      if (is_propagated && runtime_.get_time() < erasure_time->second) continue;
      auto& keys = is_propagated ? erased_keys : *request.mutable_deleted_snapshots();
      if (keys.size() < kMaxKeyBatchLength) key.copy_to_proto(*keys.Add());
    }
  }
  if (!erased_keys.empty()) QFS_CO_RETURN_IF_ERROR(co_await propose_change(erasure));
  for (const auto& key : erased_keys) erasure_times_.erase(SnapshotKey::from_proto(key));
  if (request.deleted_snapshots().empty()) co_return {};
  QFS_CO_RETURN_IF_ERROR(
      co_await update_partitions(request, runtime_.get_time() + kRequestTimeout));
  for (const proto::SnapshotKey& key : request.deleted_snapshots()) {
    erasure_times_[SnapshotKey::from_proto(key)] = runtime_.get_time() + kNameReservationTime;
  }
  co_return {};
}

Task<void> SnapshotCoordinator::apply_schedules() {
  if (runtime_.get_time() < next_schedule_time_) co_return;
  std::vector<proto::SnapshotCommand> commands;
  for (const auto& [volume_id, list] : get_catalog().get_lists()) {
    for (auto& change : plan_scheduled_changes(list, runtime_.get_wall_time_ns())) {
      change.set_request_id(runtime_.get_random() | 1);
      *commands.emplace_back().mutable_change_catalog() = std::move(change);
    }
  }
  // A change that fails is planned again.
  schedule_backoff_ =
      commands.empty() ? 0s : std::clamp(2 * schedule_backoff_, kPollInterval, kMaxScheduleBackoff);
  next_schedule_time_ = runtime_.get_time() + schedule_backoff_;
  if (commands.empty()) co_return;
  co_await run_with_concurrency(
      commands.size(), kScheduleConcurrency, [&](size_t index) -> Task<void> {
        if (const Result<void> result = co_await propose_change(commands[index]); !result) {
          QFS_LOG_WARNING("the snapshot schedule of volume_id={}: {}",
                          commands[index].change_catalog().volume_id(),
                          format_error(result.error()));
        }
      });
}

// The map does not show when a rollback has reached every partition, so this is repeated.
Task<Result<void>> SnapshotCoordinator::mark_damaged_snapshots() {
  if (partition_.get_context().cluster_view.get_map()->rollback_epoch() == 0 ||
      runtime_.get_time() < next_comparison_time_) {
    co_return {};
  }
  proto::UpdateSnapshotStateRequest request;
  request.set_cut_id(partition_.get_tables().header.cut_id());
  request.set_lists_snapshots(true);
  QFS_CO_ASSIGN_OR_RETURN(
      const Responses responses,
      co_await update_partitions(request, runtime_.get_time() + kRequestTimeout));
  std::map<SnapshotKey, size_t> partition_counts;
  for (const proto::UpdateSnapshotStateResponse& response : responses) {
    for (const auto& key : response.snapshots()) ++partition_counts[SnapshotKey::from_proto(key)];
  }
  // The catalog of a deposed leader lacks the volumes and snapshots of its successor.
  QFS_CO_RETURN_IF_ERROR(co_await partition_.get_replica().wait_for_read_barrier(
      runtime_.get_time() + kRequestTimeout));

  proto::SnapshotCommand command;
  proto::SnapshotKeyList& damaged = *command.mutable_mark_damaged();
  for (const auto& [volume_id, list] : get_catalog().get_lists()) {
    for (const Record& record : list.snapshots()) {
      const SnapshotKey key{volume_id, record.snapshot_id()};
      if (record.state() == Record::LISTED && !record.is_damaged() &&
          partition_counts[key] < responses.size()) {
        key.copy_to_proto(*damaged.add_keys());
      }
      partition_counts.erase(key);
    }
  }
  for (const auto& [key, partition_count] : partition_counts) {
    // No path leads to the snapshots of a volume that no longer exists.
    if (partition_.get_tables().catalog.get_records().contains(key.volume_id)) {
      key.copy_to_proto(*damaged.add_keys());
    } else if (!is_repair_pending(partition_.get_tables().header.namespace_repair())) {
      // After a repair that was skipped, the catalog can lack a volume that exists.
      QFS_CO_ASSIGN_OR_RETURN(const bool has_root, co_await has_volume_root(key.volume_id));
      key.copy_to_proto(has_root ? *damaged.add_keys() : *request.add_deleted_snapshots());
    }
  }
  if (!damaged.keys().empty()) QFS_CO_RETURN_IF_ERROR(co_await propose_change(command));
  if (!request.deleted_snapshots().empty()) {
    QFS_CO_RETURN_IF_ERROR(
        co_await update_partitions(request, runtime_.get_time() + kRequestTimeout));
  }
  next_comparison_time_ = runtime_.get_time() + kComparisonInterval;
  co_return {};
}

Task<Result<bool>> SnapshotCoordinator::has_volume_root(VolumeId volume_id) {
  proto::GetAttributesRequest request;
  request.add_inode_ids(get_volume_root_id(volume_id));
  QFS_CO_ASSIGN_OR_RETURN(const proto::GetAttributesResponse response,
                          co_await partition_.get_context().group_client.call(
                              get_inode_partition(request.inode_ids(0)), kGetAttributes, request,
                              runtime_.get_time() + kRequestTimeout, {.is_read_only = true}));
  co_return response.attributes_size() == 1 && response.attributes(0).volume_id() == volume_id;
}

Task<Result<SnapshotCoordinator::Responses>> SnapshotCoordinator::update_partitions(
    proto::UpdateSnapshotStateRequest request, Deadline deadline) {
  // This leader's map may be older than an addition.
  Responses responses(
      std::max(get_allocatable_partition_count(*partition_.get_context().cluster_view.get_map()),
               partition_.get_tables().header.catalog_partition_count()));
  if (responses.empty()) co_return make_error(ErrorCode::kUnavailable, "no cluster map yet");
  std::set<PartitionId> failed_ids;
  co_await run_concurrently(responses.size(), [&](PartitionId partition_id) -> Task<void> {
    auto response = co_await update_partition(partition_id, request, deadline);
    if (response) {
      responses[partition_id] = std::move(*response);
    } else {
      failed_ids.insert(partition_id);
    }
  });
  if (failed_ids.empty()) co_return responses;
  co_return make_error(ErrorCode::kUnavailable, "no answer from partitions {}",
                       fmt::join(failed_ids, ", "));
}

Task<Result<proto::UpdateSnapshotStateResponse>> SnapshotCoordinator::update_partition(
    PartitionId partition_id, proto::UpdateSnapshotStateRequest request, Deadline deadline) {
  GroupClient& group_client = partition_.get_context().group_client;
  auto response = co_await group_client.call(partition_id, kUpdateSnapshotState, request, deadline);
  if (!response || !response->needs_initial_state()) co_return response;
  *request.mutable_initial_state() = partition_.get_tables().snapshots.make_initial_state();
  co_return co_await group_client.call(partition_id, kUpdateSnapshotState, request, deadline);
}

Task<Result<void>> SnapshotCoordinator::propose_change(proto::SnapshotCommand change) {
  proto::PartitionCommand command;
  command.set_time_ns(runtime_.get_wall_time_ns());
  *command.mutable_snapshot_command() = std::move(change);
  QFS_CO_RETURN_IF_ERROR(co_await propose_command(partition_.get_replica(), std::move(command),
                                                  runtime_.get_time() + kRequestTimeout));
  partition_.get_snapshot_catalog_queue().notify_all();
  co_return {};
}

}  // namespace quorumfs
