#include "metadata/sessions/file_watch_service.h"

#include <absl/cleanup/cleanup.h>

#include "metadata/operations/request_validation.h"
#include "metadata/sessions/file_watch_table.h"
#include "protocol/write_deadline.h"

namespace quorumfs {
namespace {

FileWatchTable* find_table(const ServiceContext& context, PartitionId partition_id) {
  const auto found = context.file_watch_tables.find(partition_id);
  return found == context.file_watch_tables.end() ? nullptr : found->second;
}

Task<void> run_table(ServiceContext& context, RpcServer& rpc_server, Replica& replica) {
  auto* partition = dynamic_cast<Partition*>(&replica.get_state_machine());
  if (partition == nullptr) co_return;
  const PartitionId partition_id = replica.get_group_id();
  FileWatchTable table(replica.get_runtime(), *partition, rpc_server,
                       context.options.watch_timeout);
  context.file_watch_tables[partition_id] = &table;
  const absl::Cleanup unregister = [&] { context.file_watch_tables.erase(partition_id); };
  co_await table.expire_sessions();
}

// It needs no read barrier, because the table notifies every command that is applied later.
Task<Result<proto::UpdateWatchesResponse>> handle_update_watches(
    ServiceContext& context, Replica& replica, Partition&, proto::UpdateWatchesRequest request,
    RequestContext request_context) {
  QFS_CO_RETURN_IF_ERROR(
      validate_list_length("added_files", request.added_files_size(), kMaxPageLength));
  for (const proto::WatchedFile& file : request.added_files()) {
    QFS_CO_RETURN_IF_ERROR(validate_partition(file.inode_id(), replica.get_group_id()));
  }
  FileWatchTable* table = find_table(context, replica.get_group_id());
  if (table == nullptr) co_return make_error(ErrorCode::kNotLeader, "leadership has moved");
  co_return table->update_watches(request, request_context.connection_id);
}

}  // namespace

void register_file_watch_service(GroupHost& group_host, ServiceContext& context) {
  group_host.add_leader_task(
      std::bind_front(&run_table, std::ref(context), std::ref(group_host.get_rpc_server())));
  group_host.register_handler<Partition>(
      kUpdateWatches, std::bind_front(&handle_update_watches, std::ref(context)));
}

Task<void> wait_for_watchers(const ServiceContext& context, PartitionId partition_id,
                             const proto::SessionHeader& mutation, Deadline deadline) {
  const FileWatchTable* table = find_table(context, partition_id);
  if (table == nullptr) co_return;
  if (const std::shared_ptr<Event> finished = table->find_pending_change(mutation)) {
    co_await finished->wait(deadline - kWatcherWaitMargin);
  }
}

}  // namespace quorumfs
