#include "metadata/metadata_service.h"

#include "metadata/format_version.h"
#include "metadata/lease_migration/lease_migrator.h"
#include "metadata/mutation_handler.h"
#include "metadata/operations/repair_operations.h"
#include "metadata/operations/request_validation.h"
#include "metadata/partition_leader.h"
#include "metadata/proposal.h"
#include "metadata/queries/read_handlers.h"
#include "metadata/queue_timeouts.h"
#include "metadata/sessions/file_watch_service.h"
#include "metadata/sessions/read_lease_service.h"
#include "protocol/metadata_methods.h"
#include "protocol/repair_methods.h"
#include "protocol/transaction_methods.h"
#include "protocol/write_deadline.h"

namespace quorumfs {
namespace {

Task<void> lead_partition(ServiceContext& context, Replica& replica) {
  auto* partition = dynamic_cast<Partition*>(&replica.get_state_machine());
  if (partition == nullptr) co_return;
  PartitionLeader leader(context, replica, *partition);
  co_await leader.run_background_work();
}

// RequestContext::deadline counts from the arrival of the request. A mutation that was delayed in
// the network or in a socket must not start after its caller has returned. Errors: kUnavailable.
Result<Deadline> get_caller_deadline(const RequestContext& request_context, TimePoint now) {
  QFS_ASSIGN_OR_RETURN(const RoutingHeader header, decode_routing_header(request_context.payload));
  QFS_ASSIGN_OR_RETURN(const Duration remaining_time,
                       header.get_remaining_time(request_context.connection_start_time, now));
  return now + std::min(request_context.deadline - now, remaining_time);
}

Task<Result<proto::MutationResponse>> serve_mutation(ServiceContext& context,
                                                     MutationHandler& handler, Replica& replica,
                                                     Partition& partition,
                                                     proto::MutationRequest request,
                                                     RequestContext request_context) {
  QFS_CO_ASSIGN_OR_RETURN(request_context.deadline,
                          get_caller_deadline(request_context, context.runtime.get_time()));
  const proto::SessionHeader session = request.session();
  Result<proto::MutationResponse> response = co_await handler.handle_mutation(
      replica, partition, std::move(request), request_context.principal, request_context.deadline);
  co_await wait_for_watchers(context, replica.get_group_id(), session, request_context.deadline);
  co_return response;
}

// A refusal says nothing about the unanswered earlier attempt. So if no time is left for another,
// the mutation is aborted, which gives it a definite result.
Task<Result<proto::MutationResponse>> serve_repeated_mutation(
    ServiceContext& context, MutationHandler& handler, Replica& replica, Partition& partition,
    proto::MutationRequest request, RequestContext request_context) {
  QFS_CO_ASSIGN_OR_RETURN(const Deadline deadline,
                          get_caller_deadline(request_context, context.runtime.get_time()));
  proto::MutationRequest abort;
  *abort.mutable_session() = request.session();
  abort.mutable_abort_mutation();
  Result<proto::MutationResponse> response = co_await serve_mutation(
      context, handler, replica, partition, std::move(request), request_context);
  if (!has_error(response, ErrorCode::kUnavailable) ||
      context.runtime.get_time() + kLeaderAbortMargin < deadline)
    co_return response;
  co_return co_await handler.handle_mutation(replica, partition, std::move(abort),
                                             request_context.principal, deadline);
}

Task<Result<proto::BranchResponse>> handle_prepare_branch(ServiceContext& context, Replica& replica,
                                                          Partition& partition,
                                                          proto::PrepareBranchRequest request,
                                                          RequestContext request_context) {
  QFS_CO_RETURN_IF_ERROR(co_await raise_format_version(
      replica, partition, request.header().format_version(), request_context.deadline));
  proto::PartitionCommand command;
  *command.mutable_prepare_branch() = std::move(request);
  const auto turn =
      co_await context.directory_move_queues[replica.get_group_id()].wait_for_move_lock(
          partition, command, request_context.deadline);
  co_await recall_read_leases(context, partition, command, request_context.deadline);
  add_repair_state(*context.cluster_view.get_map(), command);
  Result<proto::BranchResponse> response = co_await propose_command<proto::BranchResponse>(
      replica, std::move(command), request_context.deadline);
  if (response) response->set_format_version(partition.get_format_version());
  co_return response;
}

Task<Result<proto::BranchResponse>> handle_finish_branch(ServiceContext& context, Replica& replica,
                                                         Partition& partition,
                                                         proto::FinishBranchRequest request,
                                                         RequestContext request_context) {
  QFS_CO_RETURN_IF_ERROR(co_await raise_format_version(
      replica, partition, request.header().format_version(), request_context.deadline));
  const proto::SessionHeader session = request.transaction().request().session();
  proto::PartitionCommand command;
  *command.mutable_finish_branch() = std::move(request);
  add_repair_state(*context.cluster_view.get_map(), command);
  Result<proto::BranchResponse> response = co_await propose_command<proto::BranchResponse>(
      replica, std::move(command), request_context.deadline);
  co_await wait_for_watchers(context, replica.get_group_id(), session, request_context.deadline);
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
    ServiceContext& context, Replica& replica, Partition& partition,
    proto::CorrectNamespaceRequest request, RequestContext request_context) {
  proto::PartitionCommand command;
  *command.mutable_correct_namespace() = std::move(request);
  co_await recall_read_leases(context, partition, command, request_context.deadline);
  command.set_time_ns(context.runtime.get_wall_time_ns());
  add_repair_state(*context.cluster_view.get_map(), command);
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
Task<Result<proto::UpdateClaimsResponse>> handle_update_claims(ServiceContext& context,
                                                               Replica& replica,
                                                               Partition& partition,
                                                               proto::UpdateClaimsRequest request,
                                                               RequestContext request_context) {
  QFS_CO_RETURN_IF_ERROR(validate_list_length("changes", request.changes_size(), kMaxPageLength));
  PartitionLeader* leader = context.find_leader(replica.get_group_id());
  if (leader == nullptr) co_return make_error(ErrorCode::kNotLeader, "leadership has moved");
  leader->renew_claims(request.holder_id());
  const ClaimTable& claims = partition.get_tables().claims;
  if (request.changes().empty() || !claims.is_next_update(request)) {
    co_return claims.make_response(request);
  }
  context.runtime.get_metrics()
      .get_counter("metadata_claim_updates_total",
                   "Changes of a client's set of open files that this node proposed")
      .Increment();
  proto::PartitionCommand command;
  *command.mutable_update_claims() = std::move(request);
  co_return co_await propose_command<proto::UpdateClaimsResponse>(replica, std::move(command),
                                                                  request_context.deadline);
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

struct MetadataService::State {
  ServiceContext context;
  MutationHandler mutation_handler{context};
};

MetadataService::MetadataService(Runtime& runtime, GroupClient& group_client,
                                 ClusterView& cluster_view, MetadataOptions options)
    : state_(new State{{runtime, group_client, cluster_view, options}}) {}

MetadataService::~MetadataService() = default;

std::unique_ptr<StateMachine> MetadataService::create_partition(Replica& replica,
                                                                FeatureVersion max_version) {
  return std::make_unique<Partition>(replica.get_group_id(), replica.get_store(), max_version);
}

void MetadataService::register_with(GroupHost& group_host) {
  ServiceContext& context = state_->context;
  group_host.add_leader_task(
      [&context](Replica& replica) { return lead_partition(context, replica); });
  register_file_watch_service(group_host, context);
  register_read_handlers(group_host, context);
  register_read_lease_service(group_host, context);
  register_lease_migrator(group_host, context);
  for (const auto& method : {kMutate, kCommit, kRepeatMutation, kAbort}) {
    const auto handler =
        method.id == kRepeatMutation.id ? &serve_repeated_mutation : &serve_mutation;
    group_host.register_handler<Partition>(
        method, std::bind_front(handler, std::ref(context), std::ref(state_->mutation_handler)));
  }
  set_write_queue_timeouts(group_host.get_rpc_server());
  group_host.register_handler<Partition>(
      kPrepareBranch, std::bind_front(&handle_prepare_branch, std::ref(context)));
  group_host.register_handler<Partition>(kFinishBranch,
                                         std::bind_front(&handle_finish_branch, std::ref(context)));
  group_host.register_handler<Partition>(kRaiseCommitWatermark, &handle_raise_commit_watermark);
  group_host.register_handler<Partition>(kSwapExtents, &handle_swap_extents);
  group_host.register_handler<Partition>(
      kCorrectNamespace, std::bind_front(&handle_correct_namespace, std::ref(context)));
  group_host.register_read_handler<Partition>(kGetNamespaceStatus, &handle_get_namespace_status);
  group_host.register_read_handler<Partition>(kGetBranchWatermark, &handle_get_branch_watermark);
  group_host.register_handler<Partition>(kUpdateClaims,
                                         std::bind_front(&handle_update_claims, std::ref(context)));
  group_host.register_handler<Partition>(kClearHints, &handle_clear_hints);
}

}  // namespace quorumfs
