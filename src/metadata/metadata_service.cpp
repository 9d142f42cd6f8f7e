#include "metadata/metadata_service.h"

#include "metadata/format_version.h"
#include "metadata/operations/repair_operations.h"
#include "metadata/operations/request_validation.h"
#include "metadata/partition_leader.h"
#include "metadata/proposal.h"
#include "metadata/queries/partition_queries.h"
#include "metadata/queries/read_handlers.h"
#include "metadata/queries/time_slice.h"
#include "metadata/queue_timeouts.h"
#include "metadata/snapshots/snapshot_service.h"
#include "metadata/volumes/volume_service.h"
#include "protocol/metadata_methods.h"
#include "protocol/repair_methods.h"
#include "protocol/routing/routing_header.h"
#include "protocol/session_methods.h"
#include "protocol/transaction_methods.h"
#include "protocol/write_deadline.h"

namespace quorumfs {
namespace {

Task<Result<proto::BranchResponse>> handle_prepare_branch(Replica& replica,
                                                          PartitionService& partition,
                                                          proto::PrepareBranchRequest request,
                                                          RequestContext request_context) {
  QFS_CO_RETURN_IF_ERROR(co_await raise_format_version(
      replica, partition, request.header().format_version(), request_context.deadline));
  proto::PartitionCommand command;
  *command.mutable_prepare_branch() = std::move(request);
  const auto turn = co_await partition.get_directory_move_queue().wait_for_move_lock(
      partition, command, request_context.deadline);
  co_await partition.recall_read_leases(command, request_context.deadline);
  add_repair_state(*partition.get_context().cluster_view.get_map(), command);
  Result<proto::BranchResponse> response = co_await propose_command<proto::BranchResponse>(
      replica, std::move(command), request_context.deadline);
  if (!response) co_return response;
  response->set_format_version(partition.get_format_version());
  co_return response;
}

Task<Result<proto::BranchResponse>> handle_finish_branch(Replica& replica,
                                                         PartitionService& partition,
                                                         proto::FinishBranchRequest request,
                                                         RequestContext request_context) {
  QFS_CO_RETURN_IF_ERROR(co_await raise_format_version(
      replica, partition, request.header().format_version(), request_context.deadline));
  FileChange change(request.transaction().request());
  for (const proto::TransactionStep& step : request.transaction().steps()) {
    if (get_inode_partition(step.inode_id()) == replica.get_group_id()) {
      change.inode_id = step.inode_id();
    }
  }
  proto::PartitionCommand command;
  command.set_cut_id(request.transaction().cut_id());
  *command.mutable_finish_branch() = std::move(request);
  add_repair_state(*partition.get_context().cluster_view.get_map(), command);
  Result<proto::BranchResponse> response = co_await propose_command<proto::BranchResponse>(
      replica, std::move(command), request_context.deadline);
  if (!response) co_return response;
  QFS_CO_RETURN_IF_ERROR(co_await partition.wait_for_watchers(change, request_context.deadline));
  co_return response;
}

Task<Result<proto::PartitionStatistics>> handle_raise_commit_watermark(
    Replica& replica, Partition& partition, proto::RaiseCommitWatermarkRequest request,
    RequestContext request_context) {
  if (request.epoch() <= partition.get_commit_watermark()) {
    co_return partition.get_tables().header.statistics();
  }
  proto::PartitionCommand command;
  command.set_raise_commit_watermark(request.epoch());
  co_return co_await propose_command<proto::PartitionStatistics>(replica, std::move(command),
                                                                 request_context.deadline);
}

Task<Result<proto::SwapExtentsResponse>> handle_swap_extents(Replica& replica, Partition& partition,
                                                             proto::SwapExtentsRequest request,
                                                             RequestContext request_context) {
  QFS_CO_RETURN_IF_ERROR(validate_swap(request, replica.get_group_id()));
  proto::PartitionCommand command;
  *command.mutable_swap_extents() = std::move(request);
  co_return co_await propose_command<proto::SwapExtentsResponse>(
      replica, std::move(command), request_context.deadline, Priority::kBackground);
}

Task<Result<proto::CorrectNamespaceResponse>> handle_correct_namespace(
    Replica& replica, PartitionService& partition, proto::CorrectNamespaceRequest request,
    RequestContext request_context) {
  proto::PartitionCommand command;
  *command.mutable_correct_namespace() = std::move(request);
  co_await partition.recall_read_leases(command, request_context.deadline);
  command.set_time_ns(partition.get_runtime().get_wall_time_ns());
  add_repair_state(*partition.get_context().cluster_view.get_map(), command);
  co_return co_await propose_command<proto::CorrectNamespaceResponse>(replica, std::move(command),
                                                                      request_context.deadline);
}

Task<Result<proto::NamespaceStatus>> handle_get_namespace_status(Replica&, Partition& partition,
                                                                 proto::Empty, RequestContext) {
  const PartitionTables& tables = partition.get_tables();
  proto::NamespaceStatus status;
  status.set_inode_id_limit(make_inode_id(tables.partition_id, tables.header.next_inode_counter()));
  status.set_has_unfinished_transactions(!partition.get_coordinator().get_records().empty() ||
                                         !tables.key_locks.is_empty());
  co_return status;
}

Task<Result<proto::BranchHeader>> handle_get_branch_watermark(Replica&, Partition& partition,
                                                              proto::Empty, RequestContext) {
  proto::BranchHeader header;
  header.set_branch_id(partition.get_tables().header.next_transaction_id());
  uint64_t lowest_active_id = header.branch_id();
  for (const auto& [transaction_id, record] : partition.get_coordinator().get_records()) {
    for (const proto::Branch& branch : record.branches()) {
      lowest_active_id = std::min(lowest_active_id, branch.branch_id());
    }
  }
  header.set_lowest_active_branch_id(lowest_active_id);
  co_return header;
}

// A renewal needs neither a log entry nor a read barrier.
Task<Result<proto::UpdateClaimsResponse>> handle_update_claims(Replica& replica,
                                                               PartitionService& partition,
                                                               proto::UpdateClaimsRequest request,
                                                               RequestContext request_context) {
  QFS_CO_RETURN_IF_ERROR(validate_list_length("changes", request.changes_size(), kMaxPageLength));
  PartitionLeader* leader = partition.find_leader();
  if (leader == nullptr) co_return make_error(ErrorCode::kNotLeader, "leadership has moved");
  leader->renew_claims(request.holder_id());
  const ClaimTable& claims = partition.get_tables().claims;
  if (request.changes().empty() || !claims.is_next_update(request)) {
    co_return claims.make_response(request);
  }
  partition.get_runtime()
      .get_metrics()
      .get_counter("metadata_claim_updates_total",
                   "Changes of a client's set of open files that this node proposed")
      .Increment();
  proto::PartitionCommand command;
  *command.mutable_update_claims() = std::move(request);
  co_return co_await propose_command<proto::UpdateClaimsResponse>(replica, std::move(command),
                                                                  request_context.deadline);
}

// Reads the inodes of `request` into the cache, in time slices. Requests that need several slices
// run one at a time, as do those of `is_repeated` registrations, whose files a new leader has not
// read.
Task<Result<void>> load_watched_files(PartitionService& partition,
                                      const proto::UpdateSessionRequest& request, bool is_repeated,
                                      std::shared_ptr<Semaphore> mutex, Deadline deadline) {
  Runtime& runtime = partition.get_runtime();
  std::optional<Semaphore::Permit> permit;
  // A TimeSlice also ends for waiting work, so a busy leader would never finish a cached batch.
  TimePoint slice_end_time = runtime.get_time() + (is_repeated ? 0s : TimeSlice::kDefaultDuration);
  for (const proto::WatchedFile& file : request.added_files()) {
    if (runtime.get_time() >= slice_end_time) {
      if (!permit) permit = co_await mutex->acquire(1, deadline);
      co_await runtime.yield();
      if (!permit || runtime.get_time() >= deadline) {
        co_return make_error(ErrorCode::kUnavailable,
                             "the inodes of {} watches were not read by the deadline",
                             request.added_files_size());
      }
      slice_end_time = runtime.get_time() + TimeSlice::kDefaultDuration;
    }
    proto::InodeRecord buffer;
    std::ignore = find_readable_inode(partition.get_tables(), decode_watched_file(file), buffer);
  }
  co_return {};
}

// A watch needs no read barrier, because the table notifies every command that is applied later.
Task<Result<proto::UpdateSessionResponse>> handle_update_session(
    Replica& replica, PartitionService& partition, proto::UpdateSessionRequest request,
    RequestContext request_context) {
  if (request.client_id() == 0) co_return make_error(ErrorCode::kInvalidArgument, "client_id is 0");
  QFS_CO_RETURN_IF_ERROR(
      validate_list_length("added_files", request.added_files_size(), kMaxPageLength));
  for (const proto::WatchedFile& file : request.added_files()) {
    if (file.inode_id() == 0) co_return make_error(ErrorCode::kInvalidArgument, "inode_id is 0");
    QFS_CO_RETURN_IF_ERROR(validate_partition(file.inode_id(), replica.get_group_id()));
  }
  QFS_CO_ASSIGN_OR_RETURN(const RoutingHeader header,
                          decode_routing_header(request_context.payload));
  if (request.verifies_leadership())
    QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(request_context.deadline));
  if (request.awaits_status() && partition.find_leader() != nullptr) {
    if (const auto session =
            partition.find_leader()->get_sessions().find_session(request.client_id())) {
      co_await session->wait_for_unreported_status(partition.get_runtime().get_time() +
                                                   kSessionPollDuration);
    }
  }
  const uint64_t connection_id = header.is_relayed ? 0 : request_context.connection_id;
  if (PartitionLeader* leader = partition.find_leader();
      leader != nullptr && request.added_files_size() > 1) {
    leader->get_sessions().update_session(request, connection_id);
    FileWatchTable& table = leader->get_file_watch_table();
    table.start_registration(request.client_id());
    const bool is_repeated = table.get_recorder().is_registering(request.client_id());
    QFS_CO_RETURN_IF_ERROR(co_await load_watched_files(
        partition, request, is_repeated, table.get_load_mutex(), request_context.deadline));
  }
  const bool confirms_leases = request.verifies_leadership() || !request.added_files().empty();
  proto::UpdateSessionResponse response;
  while (PartitionLeader* leader = partition.find_leader()) {
    if (const auto session = leader->get_sessions().find_session(request.client_id());
        confirms_leases && session && session->is_revoked) {
      if (co_await session->get_progress_queue().wait(request_context.deadline)) continue;
      co_return make_error(ErrorCode::kUnavailable,
                           "the watches of client_id={:x} are being revoked", request.client_id());
    }
    FileWatchTable& table = leader->get_file_watch_table();
    if (const auto batch =
            table.get_recorder().find_pending_batch(request.awaited_record_sequence())) {
      if (co_await batch->wait(request_context.deadline)) continue;
      co_return make_error(ErrorCode::kUnavailable, "awaited_record_sequence={} is not committed",
                           request.awaited_record_sequence());
    }
    ClientSession& session = leader->get_sessions().update_session(request, connection_id);
    table.update_watches(request, session, response);
    if (confirms_leases) session.confirmation_time = partition.get_runtime().get_time();
    *response.mutable_status() = session.report_status();
    response.set_lock_timeout_ms(partition.get_context().options.lock_timeout / 1ms);
    response.set_watch_timeout_ms(partition.get_context().options.watch_timeout / 1ms);
    response.set_is_registering(table.get_recorder().is_registering(request.client_id()));
    response.set_revocation_sequence(leader->get_sessions().get_revocations().get_sequence());
    response.set_allows_direct_heartbeats(table.get_recorder().get_watching_client_count() <=
                                          kMaxDirectWatcherCount);
    response.set_is_relayed(header.is_relayed);
    co_return response;
  }
  // The partition is read-only, and its first term will wait for all mounts.
  if (!are_records_complete(partition.get_tables(), replica.get_status().lineage())) {
    co_return response;
  }
  co_return make_error(ErrorCode::kNotLeader, "leadership has moved");
}

Task<Result<proto::Empty>> handle_clear_hints(Replica& replica, Partition& partition,
                                              proto::HintList request,
                                              RequestContext request_context) {
  QFS_CO_RETURN_IF_ERROR(validate_list_length("segments", request.segments_size(), kMaxPageLength));
  QFS_CO_RETURN_IF_ERROR(validate_list_length("files", request.files_size(), kMaxPageLength));
  proto::PartitionCommand command;
  *command.mutable_clear_hints() = std::move(request);
  co_return co_await propose_command(replica, std::move(command), request_context.deadline,
                                     Priority::kBackground);
}

}  // namespace

MetadataService::MetadataService(GroupClient& group_client, ClusterView& cluster_view,
                                 MetadataOptions options)
    : context_(new ServiceContext{
          group_client, cluster_view, options,
          std::make_unique<AdmissionQueue>(group_client.get_rpc_client().get_runtime())}) {}

MetadataService::~MetadataService() = default;

std::unique_ptr<StateMachine> MetadataService::create_partition(Replica& replica,
                                                                FeatureVersion max_version) {
  return std::make_unique<PartitionService>(*context_, replica, max_version);
}

void MetadataService::register_with(GroupHost& group_host) {
  group_host.add_leader_task([&group_host](Replica& replica) -> Task<void> {
    if (auto* partition = dynamic_cast<PartitionService*>(&replica.get_state_machine())) {
      co_await partition->lead_partition(group_host.get_rpc_client(), group_host.get_rpc_server());
    }
  });
  register_read_handlers(group_host);
  register_volume_handlers(group_host);
  register_snapshot_handlers(group_host);
  for (const auto& method : {kMutate, kCommit, kRepeatMutation, kAbort}) {
    const auto handler = method.id == kRepeatMutation.id
                             ? &MutationHandler::handle_repeated_mutation
                             : &MutationHandler::handle_mutation;
    group_host.register_handler<PartitionService>(
        method,
        [handler](Replica&, PartitionService& partition, auto request, RequestContext context) {
          return (partition.get_mutation_handler().*handler)(std::move(request),
                                                             std::move(context));
        });
  }
  set_write_queue_timeouts(group_host.get_rpc_server());
  group_host.register_handler<PartitionService>(kPrepareBranch, &handle_prepare_branch);
  group_host.register_handler<PartitionService>(kFinishBranch, &handle_finish_branch);
  group_host.register_handler<PartitionService>(kRaiseCommitWatermark,
                                                &handle_raise_commit_watermark);
  group_host.register_handler<PartitionService>(kSwapExtents, &handle_swap_extents);
  group_host.register_handler<PartitionService>(kCorrectNamespace, &handle_correct_namespace);
  group_host.register_read_handler<PartitionService>(kGetNamespaceStatus,
                                                     &handle_get_namespace_status);
  group_host.register_read_handler<PartitionService>(kGetBranchWatermark,
                                                     &handle_get_branch_watermark);
  group_host.register_handler<PartitionService>(kUpdateClaims, &handle_update_claims);
  group_host.register_handler<PartitionService>(kUpdateSession, &handle_update_session);
  group_host.get_rpc_server().register_handler(
      kRenewSessions,
      [this](auto request, RequestContext context) -> Task<Result<proto::RenewSessionsResponse>> {
        QFS_CO_RETURN_IF_ERROR(
            validate_list_length("sessions", request.sessions_size(), kMaxPartitionCount));
        co_return context_->session_registry->renew_sessions(request, context.connection_id,
                                                             Runtime::get_current().get_time());
      });
  group_host.register_handler<PartitionService>(kClearHints, &handle_clear_hints);
}

}  // namespace quorumfs
