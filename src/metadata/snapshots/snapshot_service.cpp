#include "metadata/snapshots/snapshot_service.h"

#include "cluster/credentials.h"
#include "io/runtime/task_scope.h"
#include "metadata/format_version.h"
#include "metadata/proposal.h"
#include "metadata/queries/query_registration.h"
#include "metadata/snapshots/comparison_queries.h"
#include "metadata/snapshots/snapshot_coordinator.h"
#include "metadata/snapshots/snapshot_queries.h"
#include "protocol/snapshot_diff_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kErasurePollInterval = 1s;
constexpr Duration kProposalTimeout = 5s;
// Shorter than the time after which a client asks another member.
constexpr Duration kMaxRoundWaitTime = 250ms;

Task<Result<proto::SnapshotRecord>> handle_change_snapshots(Replica& replica,
                                                            PartitionService& partition,
                                                            proto::ChangeSnapshotsRequest request,
                                                            RequestContext context) {
  if (replica.get_group_id() != kCatalogPartitionId) {
    co_return make_error(ErrorCode::kInvalidArgument, "partition {} has no catalog",
                         replica.get_group_id());
  }
  QFS_CO_RETURN_IF_ERROR(validate_snapshot_change(request));
  if (context.principal.access != Access::kNode && !request.has_add_holder() &&
      !request.has_remove_holder()) {
    co_return make_error(ErrorCode::kUnauthenticated, "a change of snapshots needs the node key");
  }
  if (context.credential) {
    QFS_CO_RETURN_IF_ERROR(check_volume_in_scope(*context.credential, request.volume_id()));
  }
  QFS_CO_RETURN_IF_ERROR(co_await require_feature(
      replica, partition, partition.get_context().cluster_view, kVolumesFeature, context.deadline));
  proto::PartitionCommand command;
  *command.mutable_snapshot_command()->mutable_change_catalog() = request;
  QFS_CO_ASSIGN_OR_RETURN(
      proto::SnapshotRecord record,
      co_await propose_command<proto::SnapshotRecord>(replica, command, context.deadline));
  WaitQueue& catalog_queue = partition.get_snapshot_catalog_queue();
  catalog_queue.notify_all();

  const Deadline wait_deadline = replica.get_runtime().get_time() + kMaxRoundWaitTime;
  while (request.has_create_snapshot() && record.state() < proto::SnapshotRecord::LISTED) {
    if (!co_await catalog_queue.wait(wait_deadline)) break;
    for (const proto::SnapshotRecord& stored :
         partition.get_tables().snapshot_catalog.get_list(request.volume_id()).snapshots()) {
      if (stored.request_id() == request.request_id()) record = stored;
    }
  }
  co_return record;
}

bool has_transaction_before_cut(const Partition& partition, SnapshotId cut_id) {
  return std::ranges::any_of(partition.get_coordinator().get_records(), [&](const auto& entry) {
    return entry.second.state() == proto::CoordinatorRecord::COMMITTING &&
           entry.second.transaction().cut_id() < cut_id;
  });
}

bool changes_state(const proto::UpdateSnapshotStateRequest& request,
                   const proto::PartitionHeader& header) {
  return header.is_joining_catalog() || request.cut_id() > header.cut_id() ||
         request.prepared_round().round_id() > header.snapshot_round().round_id() ||
         !request.deleted_snapshots().empty();
}

Task<Result<proto::UpdateSnapshotStateResponse>> handle_update_state(
    Replica& replica, PartitionService& partition, proto::UpdateSnapshotStateRequest request,
    RequestContext context) {
  // Partition 0 has the feature, so the upgrade is finalized.
  QFS_CO_RETURN_IF_ERROR(
      co_await raise_format_version(replica, partition, kVolumesFeature.version, context.deadline));
  proto::UpdateSnapshotStateResponse response;
  if (partition.get_tables().header.is_joining_catalog() && !request.has_initial_state()) {
    response.set_needs_initial_state(true);
    co_return response;
  }
  if (changes_state(request, partition.get_tables().header)) {
    proto::PartitionCommand command;
    *command.mutable_snapshot_command()->mutable_update_state() = request;
    QFS_CO_RETURN_IF_ERROR(co_await propose_command(replica, std::move(command), context.deadline));
  }
  QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(context.deadline));
  while (request.awaits_transactions() && has_transaction_before_cut(partition, request.cut_id())) {
    if (!co_await partition.get_transaction_progress_queue().wait(context.deadline)) {
      co_return make_error(ErrorCode::kUnavailable, "a transaction before cut_id={} is unfinished",
                           request.cut_id());
    }
  }
  *response.mutable_round() = partition.get_tables().header.snapshot_round();
  if (!request.lists_snapshots()) co_return response;
  *response.mutable_snapshots() = partition.get_tables().snapshots.make_initial_state().snapshots();
  co_return response;
}

proto::GetCutResponse get_cut(const PartitionTables& tables, const proto::Empty&) {
  proto::GetCutResponse response;
  response.set_cut_id(tables.header.cut_id());
  response.set_catalog_partition_count(tables.header.catalog_partition_count());
  return response;
}

}  // namespace

void register_snapshot_handlers(GroupHost& group_host) {
  group_host.register_handler<PartitionService>(kChangeSnapshots, &handle_change_snapshots);
  group_host.register_handler<PartitionService>(kUpdateSnapshotState, &handle_update_state);
  register_query(group_host, kGetCut, &get_cut);
  register_query(group_host, kListSnapshots, &list_finished_snapshots);
  register_query(group_host, kQuerySnapshot, &query_snapshot);
  register_query(group_host, kScanPreservedRows, &check_preserved_rows);
  register_query(group_host, kCompareSnapshots, &answer_comparison_query);
}

Task<void> maintain_snapshots(PartitionService& partition) {
  Runtime& runtime = partition.get_runtime();
  SnapshotCoordinator coordinator(partition);
  TaskScope tasks(runtime);
  if (partition.get_tables().partition_id == kCatalogPartitionId) {
    tasks.spawn(coordinator.run_background_work());
  }
  proto::PartitionCommand command;
  command.mutable_snapshot_command()->mutable_erase_unused_rows();
  while (true) {
    co_await runtime.sleep_for(kErasurePollInterval);
    while (partition.get_tables().snapshots.find_deletion_volume()) {
      if (!co_await propose_command(partition.get_replica(), command,
                                    runtime.get_time() + kProposalTimeout, Priority::kBackground)) {
        break;
      }
    }
  }
}

}  // namespace quorumfs
