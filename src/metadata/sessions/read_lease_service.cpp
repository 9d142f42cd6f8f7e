#include "metadata/sessions/read_lease_service.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include "metadata/operations/operation.h"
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
  const MutationTargets targets = list_targets(request);
  InodeIds inode_ids;
  if (targets.changed_file) inode_ids.push_back(targets.changed_file->inode_id);
  for (const EntryName& entry : targets.unlinked_entries) {
    inode_ids.push_back(grantor.find_entry_inode(entry.directory_id, entry.name));
  }
  return inode_ids;
}

InodeIds predict_changed_inodes(const ReadLeaseGrantor& grantor, const Partition& partition,
                                const proto::PartitionCommand& command) {
  if (command.has_mutation()) return predict_changed_inodes(grantor, command.mutation());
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
