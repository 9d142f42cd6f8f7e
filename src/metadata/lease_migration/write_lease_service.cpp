#include "metadata/lease_migration/write_lease_service.h"

#include <absl/cleanup/cleanup.h>

#include "metadata/lease_migration/write_lease_recaller.h"
#include "metadata/operations/request_validation.h"
#include "metadata/proposal.h"
#include "metadata/sessions/file_watch_service.h"
#include "protocol/metadata_methods.h"
#include "protocol/write_lease_methods.h"

namespace quorumfs {
namespace {

// The caller then repeats its request, possibly to another leader.
constexpr Duration kMaxWaitTime = 2s;
// Lets the refusal of a mutation reach the client before its deadline.
constexpr Duration kRefusalMargin = 100ms;
// Covers the settlement in the slowest partition, and the creation of a backup's snapshots.
constexpr Duration kGrantSuspensionPeriod = 10s;

WriteLeaseRecaller* find_recaller(const ServiceContext& context, PartitionId partition_id) {
  const auto found = context.lease_recallers.find(partition_id);
  return found == context.lease_recallers.end() ? nullptr : found->second;
}

Task<void> run_recaller(ServiceContext& context, GroupHost& group_host, Replica& replica) {
  auto* partition = dynamic_cast<Partition*>(&replica.get_state_machine());
  if (partition == nullptr) co_return;
  const PartitionId partition_id = replica.get_group_id();
  WriteLeaseRecaller recaller(context, group_host, replica, *partition);
  context.lease_recallers[partition_id] = &recaller;
  const absl::Cleanup unregister = [&] { context.lease_recallers.erase(partition_id); };
  co_await recaller.watch_leases();
}

// Ends the present leases of `inode_ids`.
Task<Result<void>> settle_leases(ServiceContext& context, Partition& partition,
                                 std::vector<InodeId> inode_ids, Deadline deadline,
                                 bool skips_blocked_leases) {
  WriteLeaseRecaller* recaller = find_recaller(context, partition.get_tables().partition_id);
  std::map<InodeId, uint64_t> lease_ids;
  for (const InodeId inode_id : inode_ids) {
    const auto* record = partition.get_tables().write_leases.find_lease(inode_id);
    if (record == nullptr) continue;
    if (recaller == nullptr) co_return make_error(ErrorCode::kNotLeader, "leadership has moved");
    recaller->start_recall(*record);
    lease_ids[inode_id] = record->lease().lease_id();
  }
  deadline = std::min(deadline, context.runtime.get_time() + kMaxWaitTime);
  for (const auto& [inode_id, lease_id] : lease_ids) {
    while (partition.get_tables().write_leases.find_lease(inode_id, lease_id) != nullptr) {
      if (skips_blocked_leases && partition.get_tables().write_leases.has_blocked_lease(inode_id))
        break;
      if (!co_await partition.get_write_lease_queue().wait(deadline)) {
        co_return make_error(ErrorCode::kUnavailable, "inode_id={} has an unsettled write lease",
                             inode_id);
      }
    }
  }
  co_return {};
}

Task<Result<proto::Empty>> handle_settle(ServiceContext& context, Replica& replica,
                                         Partition& partition,
                                         proto::SettleWriteLeasesRequest request,
                                         RequestContext request_context) {
  const Deadline deadline = request_context.deadline;
  QFS_CO_RETURN_IF_ERROR(
      validate_list_length("inode_ids", request.inode_ids_size(), kMaxPageLength));
  if (request.suspends_grants()) {
    if (auto* recaller = find_recaller(context, replica.get_group_id()))
      recaller->suspend_grants(kGrantSuspensionPeriod);
  }
  QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(deadline));
  std::vector<InodeId> inode_ids(request.inode_ids().begin(), request.inode_ids().end());
  if (inode_ids.empty()) {
    for (const auto& [inode_id, record] : partition.get_tables().write_leases.get_leases()) {
      inode_ids.push_back(inode_id);
    }
  }
  QFS_CO_RETURN_IF_ERROR(co_await settle_leases(context, partition, std::move(inode_ids), deadline,
                                                request.skips_blocked_leases()));
  co_return proto::Empty();
}

Task<Result<proto::CommitLeasedWritesResponse>> handle_commit(
    ServiceContext& context, Replica& replica, Partition& partition,
    proto::CommitLeasedWritesRequest request, RequestContext request_context) {
  QFS_CO_RETURN_IF_ERROR(validate_leased_writes(request, replica.get_group_id()));
  if (WriteLeaseRecaller* recaller = find_recaller(context, replica.get_group_id())) {
    // A recall during a release waits for that, whichever connection has delivered it.
    recaller->record_holder_request(request.lease_id(), request_context.connection_id);
  }
  proto::PartitionCommand command;
  command.set_time_ns(context.runtime.get_wall_time_ns());
  *command.mutable_commit_leased_writes() = std::move(request);
  co_return co_await propose_command<proto::CommitLeasedWritesResponse>(replica, std::move(command),
                                                                        request_context.deadline);
}

// Returns the leased inodes of this partition that `request` would change.
std::vector<InodeId> list_conflicting_inodes(const PartitionTables& tables,
                                             const proto::MutationRequest& request) {
  std::vector<InodeId> inode_ids;
  if (tables.write_leases.get_leases().empty()) return inode_ids;
  const auto add_inode = [&](InodeId inode_id) {
    const proto::WriteLeaseRecord* record = tables.write_leases.find_lease(inode_id);
    // An earlier attempt of `request` may have got the lease.
    if (record != nullptr && record->lease().lease_id() != request.requested_lease().lease_id()) {
      inode_ids.push_back(inode_id);
    }
  };
  const auto add_entry = [&](InodeId directory_id, const std::string& name) {
    proto::DirectoryEntry entry;
    if (tables.store.get_record(keys::make_entry_key(directory_id, name), entry)) {
      add_inode(entry.inode_id());
    }
  };
  if (const std::optional<FileHandle> handle = find_mutated_handle(request)) {
    if (handle->generation == 0 || !tables.inodes.is_known_gone(*handle))
      add_inode(handle->inode_id);
  } else if (request.has_link_inode()) {
    add_inode(request.link_inode().inode_id());
  } else if (request.has_remove_entry()) {
    add_entry(request.remove_entry().directory_id(), request.remove_entry().name());
  } else if (request.has_rename_entry()) {
    const proto::RenameEntry& rename = request.rename_entry();
    add_entry(rename.source_directory_id(), rename.source_name());
    add_entry(rename.target_directory_id(), rename.target_name());
  } else if (request.create_inode().existing_file_action() != proto::EXISTING_FILE_FAIL) {
    add_entry(request.create_inode().directory_id(), request.create_inode().name());
  }
  return inode_ids;
}

void filter_lease_request(ServiceContext& context, PartitionId partition_id,
                          proto::MutationRequest& request, uint64_t connection_id) {
  if (!request.has_requested_lease()) return;
  WriteLeaseRecaller* recaller = find_recaller(context, partition_id);
  // Watchers would not be notified of the appends under a lease.
  if (recaller != nullptr && !recaller->are_grants_suspended() &&
      !is_commit_watched(context, partition_id, request) &&
      (request.has_create_inode() || recaller->should_grant(request.commit_write().inode_id()))) {
    recaller->record_holder_request(request.requested_lease().lease_id(), connection_id);
  } else {
    request.clear_requested_lease();
  }
}

}  // namespace

void register_write_lease_service(GroupHost& group_host, ServiceContext& context) {
  group_host.add_leader_task(
      std::bind_front(&run_recaller, std::ref(context), std::ref(group_host)));
  group_host.register_handler<Partition>(kSettleWriteLeases,
                                         std::bind_front(&handle_settle, std::ref(context)));
  for (const auto& method : {kCommitLeasedWrites, kReleaseWriteLease, kForwardLeaseRelease}) {
    group_host.register_handler<Partition>(method,
                                           std::bind_front(&handle_commit, std::ref(context)));
  }
}

Task<Result<void>> prepare_leases_for_mutation(ServiceContext& context, Partition& partition,
                                               proto::MutationRequest& request,
                                               const RequestContext& request_context) {
  std::vector<InodeId> inode_ids = list_conflicting_inodes(partition.get_tables(), request);
  if (!inode_ids.empty()) {
    QFS_CO_RETURN_IF_ERROR(co_await settle_leases(context, partition, std::move(inode_ids),
                                                  request_context.deadline - kRefusalMargin,
                                                  request.has_remove_entry()));
  }
  filter_lease_request(context, partition.get_tables().partition_id, request,
                       request_context.connection_id);
  co_return {};
}

}  // namespace quorumfs
