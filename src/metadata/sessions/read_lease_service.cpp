#include "metadata/sessions/read_lease_service.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include "metadata/sessions/read_lease_grantor.h"
#include "protocol/read_lease_methods.h"

namespace quorumfs {
namespace {

using InodeIds = absl::InlinedVector<InodeId, 4>;

Task<void> run_grantor(ServiceContext& context, RpcServer& rpc_server, Replica& replica) {
  auto* partition = dynamic_cast<Partition*>(&replica.get_state_machine());
  if (partition == nullptr) co_return;
  const PartitionId partition_id = replica.get_group_id();
  ReadLeaseGrantor grantor(replica, *partition, rpc_server, context.options.directory_lease);
  context.read_lease_grantors[partition_id] = &grantor;
  const absl::Cleanup unregister = [&] { context.read_lease_grantors.erase(partition_id); };
  co_await grantor.run_background_work();
}

InodeIds predict_changed_inodes(const ReadLeaseGrantor& grantor,
                                const proto::MutationRequest& request) {
  using Request = proto::MutationRequest;
  const auto find_named_inode = [&](const auto& operation) {
    return grantor.find_entry_inode(operation.directory_id(), operation.name());
  };
  const proto::RenameEntry& rename = request.rename_entry();
  switch (request.operation_case()) {
    case Request::kCreateInode:
      if (request.create_inode().existing_file_action() == proto::EXISTING_FILE_FAIL) return {};
      return {find_named_inode(request.create_inode())};
    case Request::kRemoveEntry:
      return {find_named_inode(request.remove_entry())};
    case Request::kRenameEntry:
      return {grantor.find_entry_inode(rename.source_directory_id(), rename.source_name()),
              grantor.find_entry_inode(rename.target_directory_id(), rename.target_name())};
    case Request::kLinkInode:
      return {request.link_inode().inode_id()};
    case Request::kSetFileLock:
      return {};
    default:
      return {find_mutated_handle(request).value_or(FileHandle()).inode_id};
  }
}

InodeIds predict_changed_inodes(const ReadLeaseGrantor& grantor, const Partition& partition,
                                const proto::PartitionCommand& command) {
  if (command.has_mutation()) return predict_changed_inodes(grantor, command.mutation());
  if (command.has_swap_extents()) return {command.swap_extents().inode_id()};
  if (command.has_correct_namespace()) return {command.correct_namespace().inode_id()};
  const proto::Transaction* transaction = partition.find_continued_transaction(command);
  if (transaction == nullptr) return {};
  const proto::AdvanceTransaction& advance = command.advance_transaction();
  InodeIds inode_ids = predict_changed_inodes(grantor, transaction->request());
  for (const auto* steps : {&transaction->steps(), &advance.steps()}) {
    for (const proto::TransactionStep& step : *steps) {
      if (step.has_old_entry()) inode_ids.push_back(step.old_entry().inode_id());
    }
  }
  return inode_ids;
}

}  // namespace

void register_read_lease_service(GroupHost& group_host, ServiceContext& context) {
  group_host.add_leader_task(
      std::bind_front(&run_grantor, std::ref(context), std::ref(group_host.get_rpc_server())));
  group_host.register_handler<Partition>(
      kReleaseReadLeases,
      [&context](Replica& replica, Partition&, proto::ReadLeaseRequest request,
                 RequestContext) -> Task<Result<proto::Empty>> {
        if (auto* grantor = find_read_lease_grantor(context, replica.get_group_id())) {
          grantor->record_release(request);
        }
        co_return proto::Empty();
      });
}

ReadLeaseGrantor* find_read_lease_grantor(const ServiceContext& context, PartitionId partition_id) {
  const auto found = context.read_lease_grantors.find(partition_id);
  return found == context.read_lease_grantors.end() ? nullptr : found->second;
}

Task<void> recall_read_leases(ServiceContext& context, Partition& partition,
                              const proto::PartitionCommand& command, Deadline deadline) {
  while (auto* grantor = find_read_lease_grantor(context, partition.get_tables().partition_id)) {
    bool has_leases = false;
    for (const InodeId inode_id : predict_changed_inodes(*grantor, partition, command)) {
      has_leases |= !grantor->recall_leases(inode_id);
    }
    if (!has_leases) co_return;
    if (!co_await partition.get_read_lease_queue().wait(deadline)) co_return;
  }
}

}  // namespace quorumfs
