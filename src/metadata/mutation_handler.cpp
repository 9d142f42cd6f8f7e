#include "metadata/mutation_handler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "cluster/capacity.h"
#include "cluster/partition_counts.h"
#include "metadata/access/mutation_rights.h"
#include "metadata/format_version.h"
#include "metadata/operations/repair_operations.h"
#include "metadata/partition_leader.h"
#include "metadata/transactions/key_lock_waits.h"
#include "protocol/metadata_methods.h"
#include "protocol/routing/routing_header.h"
#include "protocol/write_deadline.h"

namespace quorumfs {
namespace {

constexpr Duration kMinConflictDelay = 1ms;
// A queued mutation that takes longer probably waits for a lease or for a failed partition.
constexpr Duration kMaxTurnDuration = 250ms;
// Bounds a request whose caller set no deadline.
constexpr Duration kMaxHandlingTime = 1min;

// RequestContext::deadline counts from the arrival of the request. A mutation that was delayed in
// the network or in a socket must not start after its caller has returned. Errors: kUnavailable.
Result<Deadline> get_caller_deadline(const RequestContext& request_context, TimePoint now) {
  QFS_ASSIGN_OR_RETURN(const RoutingHeader header, decode_routing_header(request_context.payload));
  QFS_ASSIGN_OR_RETURN(const Duration remaining_time,
                       header.get_remaining_time(request_context.connection_start_time, now));
  return now + std::min(request_context.deadline - now, remaining_time);
}

// Returns the session's result once it is not pending, and the pending result at `deadline`.
// Errors: kConflict (the transaction was aborted and may start again), kSessionExpired.
Task<Result<proto::MutationResponse>> wait_for_transaction(Partition& partition,
                                                           const proto::SessionHeader& session,
                                                           Deadline deadline) {
  while (true) {
    QFS_CO_ASSIGN_OR_RETURN(const std::optional<std::string> result,
                            partition.get_tables().sessions.find_result(session));
    if (!result) co_return make_error(ErrorCode::kConflict, "the transaction was aborted");
    if (*result != TransactionCoordinator::get_pending_result() ||
        !co_await partition.get_transaction_progress_queue().wait(deadline)) {
      co_return decode_result<proto::MutationResponse>(*result);
    }
  }
}

// The request may name a partition that was added after this node's map. Errors: those of
// validate_mutation(); kUnavailable.
Task<Result<void>> validate_against_catalog(PartitionService& partition,
                                            const proto::MutationRequest& request,
                                            Deadline deadline) {
  const PartitionId partition_id = partition.get_replica().get_group_id();
  QFS_CO_RETURN_IF_ERROR(validate_mutation(request, partition_id, kMaxPartitionCount));
  const ServiceContext& context = partition.get_context();
  context.cluster_view.request_refresh();
  QFS_CO_ASSIGN_OR_RETURN(
      const proto::GetCutResponse catalog,
      co_await context.group_client.call(kCatalogPartitionId, kGetCut, {},
                                         deadline - kLockWaitMargin, {.is_read_only = true}));
  co_return validate_mutation(request, partition_id,
                              std::max(context.cluster_view.get_map()->partition_count(),
                                       catalog.catalog_partition_count()));
}

}  // namespace

MutationHandler::MutationHandler(PartitionService& partition)
    : partition_(partition),
      replica_(partition.get_replica()),
      runtime_(partition.get_runtime()),
      cluster_view_(partition.get_context().cluster_view),
      partition_id_(replica_.get_group_id()),
      removal_throttle_(runtime_, partition.get_context().options.bulk_removal_rate),
      next_directory_index_(runtime_.get_random_below(kMaxPartitionCount)),
      commit_counter_(runtime_.get_metrics().get_counter(
          "metadata_commits_total", "Commit requests that this node answered with success")),
      other_mutation_counter_(runtime_.get_metrics().get_counter(
          "metadata_other_mutations_total",
          "Mutations other than commits that this node answered with success")),
      file_gone_counter_(runtime_.get_metrics().get_counter(
          "metadata_file_gone_total", "Commit requests that this node refused with file_gone")),
      conflict_counter_(runtime_.get_metrics().get_counter(
          "metadata_transaction_conflicts_total",
          "Transaction attempts that met a lock or an unreachable partition")),
      spill_counter_(runtime_.get_metrics().get_counter(
          "metadata_spilled_creates_total",
          "File creations that this node directed to another partition than the directory's")) {}

Task<Result<proto::MutationResponse>> MutationHandler::handle_mutation(
    proto::MutationRequest request, RequestContext context) {
  QFS_CO_ASSIGN_OR_RETURN(const Deadline deadline,
                          get_caller_deadline(context, runtime_.get_time()));
  FileChange change(request);
  Result<proto::MutationResponse> response =
      co_await execute_mutation(std::move(request), context, deadline);
  if (!response) co_return response;
  change.set_result(*response);
  QFS_CO_RETURN_IF_ERROR(co_await partition_.wait_for_watchers(change, deadline));
  co_return response;
}

Task<Result<proto::MutationResponse>> MutationHandler::handle_repeated_mutation(
    proto::MutationRequest request, RequestContext context) {
  QFS_CO_ASSIGN_OR_RETURN(const Deadline deadline,
                          get_caller_deadline(context, runtime_.get_time()));
  proto::MutationRequest abort;
  *abort.mutable_session() = request.session();
  abort.mutable_abort_mutation();
  Result<proto::MutationResponse> response = co_await handle_mutation(std::move(request), context);
  if (!has_error(response, ErrorCode::kUnavailable) ||
      runtime_.get_time() + kLeaderAbortMargin < deadline)
    co_return response;
  co_return co_await handle_mutation(std::move(abort), std::move(context));
}

Deadline MutationHandler::get_latest_deadline(const proto::SessionHeader& session) const {
  Deadline deadline;
  const auto [begin, end] =
      attempt_deadlines_.equal_range({session.client_id(), session.sequence()});
  for (auto entry = begin; entry != end; ++entry) deadline = std::max(deadline, entry->second);
  return deadline;
}

Task<Result<proto::MutationResponse>> MutationHandler::execute_mutation(
    proto::MutationRequest request, const RequestContext& context, Deadline deadline) {
  const uint32_t partition_count = cluster_view_.get_map()->partition_count();
  if (partition_count == 0) co_return make_error(ErrorCode::kUnavailable, "no cluster map yet");
  if (!validate_mutation(request, partition_id_, partition_count)) {
    QFS_CO_RETURN_IF_ERROR(co_await validate_against_catalog(partition_, request, deadline));
  }
  if (Result<void> alive = refuse_dead_commit(request); !alive) {
    file_gone_counter_.Increment();
    co_return Failure(std::move(alive.error()));
  }
  if (request.has_set_file_lock()) {
    QFS_CO_RETURN_IF_ERROR(
        co_await partition_.renew_locks(request.session().client_id(), deadline));
  }

  if (request.has_commit_write()) removal_throttle_.record_commit();
  if (request.has_create_inode()) removal_throttle_.record_creation();

  deadline = std::min(deadline, runtime_.get_time() + kMaxHandlingTime);
  const auto propose = request.has_commit_write() || request.has_abort_mutation()
                           ? &MutationHandler::propose_commit_once
                           : &MutationHandler::propose_mutation;
  proto::PartitionCommand command;
  *command.mutable_mutation() = std::move(request);
  if (context.principal.access == Access::kNode)
    command.mutable_principal()->set_has_node_key(true);
  if (context.credential) {
    QFS_CO_RETURN_IF_ERROR(restrict_to_credential(*context.credential, command));
    QFS_CO_RETURN_IF_ERROR(co_await require_feature(replica_, partition_, cluster_view_,
                                                    kCredentialsFeature, deadline));
  }
  co_return co_await (this->*propose)(command, deadline);
}

// Repetitions and aborts arrive when this leader is slow, so a log entry for each would make it
// slower.
Task<Result<proto::MutationResponse>> MutationHandler::propose_commit_once(
    proto::PartitionCommand& command, Deadline deadline) {
  proto::MutationRequest& request = *command.mutable_mutation();
  const proto::SessionHeader& session = request.session();
  const MutationId key{session.client_id(), session.sequence()};
  while (!running_commits_.try_emplace(key).second) {
    if (!co_await running_commits_.at(key).wait(deadline)) {
      co_return make_error(ErrorCode::kOutcomeUnknown,
                           "an earlier attempt of sequence {} is still running",
                           session.sequence());
    }
  }
  const absl::Cleanup end_commit = [&] { running_commits_.extract(key).mapped().notify_all(); };
  const auto stored_result = partition_.get_tables().sessions.find_result(session);
  if (stored_result && stored_result->has_value() &&
      **stored_result != TransactionCoordinator::get_pending_result()) {
    auto result = decode_result<proto::MutationResponse>(**stored_result);
    count_result(request, result);
    co_return result;
  }
  // Once its entry is appended, only a quorum can make the outcome of a write definite.
  if (request.has_commit_write() && !request.waits_for_settlement() &&
      replica_.estimate_commit_time() > deadline) {
    co_return make_error(ErrorCode::kOverloaded,
                         "partition {} would commit the write {} ms after its deadline",
                         partition_id_, (replica_.estimate_commit_time() - deadline) / 1ms);
  }
  request.clear_waits_for_settlement();
  co_return co_await propose_mutation(command, deadline);
}

Task<Result<proto::MutationResponse>> MutationHandler::propose_mutation(
    proto::PartitionCommand& command, Deadline deadline) {
  const proto::MutationRequest& mutation = command.mutation();
  const MutationTargets targets = list_targets(mutation);
  if (targets.administers_volume && !command.principal().has_node_key()) {
    co_return make_error(ErrorCode::kUnauthenticated, "a change of a volume needs the node key");
  }
  if (targets.required_feature != nullptr) {
    QFS_CO_RETURN_IF_ERROR(co_await require_feature(replica_, partition_, cluster_view_,
                                                    *targets.required_feature, deadline));
  }
  if (targets.changed_file) {
    QFS_CO_RETURN_IF_ERROR(
        co_await wait_for_locked_contents(runtime_, partition_, targets.changed_file->inode_id,
                                          InodeAccess::kChange, deadline - kLockWaitMargin));
  }
  DirectoryMoveQueue& move_queue = partition_.get_directory_move_queue();
  std::shared_ptr<void> move_admission;
  if (mutation.has_rename_entry()) {
    // The recalls of queued moves overlap.
    co_await partition_.recall_read_leases(command, deadline);
    QFS_CO_ASSIGN_OR_RETURN(
        move_admission, co_await move_queue.admit_move(runtime_, partition_, mutation, deadline));
  }
  const auto attempt = attempt_deadlines_.emplace(
      MutationId(mutation.session().client_id(), mutation.session().sequence()), deadline);
  const absl::Cleanup end_attempt = [&] { attempt_deadlines_.erase(attempt); };
  // Set while a transaction that this attempt started or joined may still commit.
  bool may_be_pending = false;
  std::shared_ptr<ConflictQueue> conflict_queue;
  std::shared_ptr<void> admission;
  for (Duration delay = kMinConflictDelay;; delay = std::min(2 * delay, kMaxConflictDelay)) {
    if (!conflict_queue && !move_admission && !may_be_pending) {
      conflict_queue = conflict_queues_.find_queue(mutation,
                                                   /*has_conflicted=*/delay > kMinConflictDelay);
      if (conflict_queue) {
        QFS_CO_ASSIGN_OR_RETURN(admission, co_await conflict_queue->admit_mutation(
                                               runtime_, kMaxTurnDuration, deadline));
        // A repeated request only fetches its result.
        const auto stored_result = partition_.get_tables().sessions.find_result(mutation.session());
        if (stored_result && stored_result->has_value()) admission.reset();
      }
    }
    DirectoryMoveQueue::Turn turn;
    if (move_admission) {
      turn =
          co_await move_queue.wait_for_move_lock(partition_, command, deadline - kLockWaitMargin);
    }
    Result<std::string> applied = co_await propose_attempt(command, targets, deadline);
    turn.reset();
    if (!applied) {
      if (may_be_pending) applied.error().code = ErrorCode::kOutcomeUnknown;
      co_return Failure(std::move(applied.error()));
    }
    auto result = decode_result<proto::MutationResponse>(*applied);
    may_be_pending = has_error(result, ErrorCode::kOutcomeUnknown);
    // Only a leader's state is certain to include the command.
    const bool has_applied_command = replica_.is_leader();
    // An abort ends any transaction that is not committing.
    if (may_be_pending && mutation.abort_mutation().reports_decision()) {
      proto::MutationResponse response;
      response.set_is_committing(true);
      co_return response;
    }
    if (may_be_pending) {
      result = co_await wait_for_transaction(partition_, mutation.session(), deadline);
      if (has_error(result, ErrorCode::kSessionExpired)) {
        result.error().code = ErrorCode::kOutcomeUnknown;
      }
    }
    if (!has_error(result, ErrorCode::kConflict)) {
      count_result(mutation, result);
      co_return result;
    }

    may_be_pending = may_be_pending && !has_applied_command;
    conflict_counter_.Increment();
    const TimePoint retry_time = runtime_.get_time() + runtime_.add_jitter(delay);
    if (retry_time + kLockWaitMargin >= deadline) {
      result.error().code = may_be_pending ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable;
      co_return result;
    }
    co_await runtime_.sleep_until(retry_time);
  }
}

Task<Result<std::string>> MutationHandler::propose_attempt(proto::PartitionCommand& command,
                                                           const MutationTargets& targets,
                                                           Deadline deadline) {
  const proto::MutationRequest& mutation = command.mutation();
  if (partition_.get_tables().snapshots.has_prepared_round()) {
    co_await cut_checker_.check_mutation(command, deadline);
  }
  PartitionLeader* leader = partition_.find_leader();
  const InodeId inode_id = mutation.set_attributes().inode_id();
  command.set_keeps_read_leases(
      mutation.has_set_attributes() && leader != nullptr &&
      leader->get_read_lease_grantor().is_only_holder(inode_id, mutation.session().client_id()));
  if (!command.keeps_read_leases()) co_await partition_.recall_read_leases(command, deadline);
  complete_command(command, targets);
  std::string encoded_command = encode_partition_command(command);
  if (command.keeps_read_leases()) {
    co_return co_await leader->get_read_lease_grantor().propose_holder_change(
        inode_id, std::move(encoded_command), deadline);
  }
  const int removal_count =
      mutation.has_remove_entry() ? 1 : mutation.remove_entries().names_size();
  co_return co_await (removal_count > 0
                          ? propose_removal(std::move(encoded_command), removal_count, deadline)
                          : replica_.propose(std::move(encoded_command), deadline));
}

void MutationHandler::complete_command(proto::PartitionCommand& command,
                                       const MutationTargets& targets) {
  const proto::MutationRequest& mutation = command.mutation();
  command.set_time_ns(runtime_.get_wall_time_ns());
  command.set_keeps_expired_writers(
      write_once_guard_.must_keep_expired_writers(runtime_, replica_.get_term()));
  if (mutation.has_create_inode()) {
    command.set_inode_partition_id(choose_inode_partition(mutation));
  }
  const proto::ClusterMap& map = *cluster_view_.get_map();
  command.set_lacks_space(
      targets.adds_records &&
      (lacks_metadata_space(map, partition_id_) ||
       (mutation.has_create_inode() && lacks_metadata_space(map, command.inode_partition_id()))));
  if (targets.changes_existing_names()) add_repair_state(map, command);
}

Task<Result<std::string>> MutationHandler::propose_removal(std::string command, int entry_count,
                                                           Deadline deadline) {
  const auto slot =
      co_await removal_throttle_.admit_removal(entry_count, deadline - kLockWaitMargin);
  if (!slot) {
    co_return make_error(ErrorCode::kOverloaded, "partition {} has too many removals queued",
                         partition_id_);
  }
  co_return co_await replica_.propose(std::move(command), deadline);
}

// A replica that has applied the generation's end has also applied any commit before it, so the
// absence of a result proves that no attempt has succeeded or ever will.
Result<void> MutationHandler::refuse_dead_commit(const proto::MutationRequest& request) const {
  if (!request.has_commit_write()) return {};
  const PartitionTables& tables = partition_.get_tables();
  const FileHandle handle{request.commit_write().inode_id(), request.commit_write().generation()};
  if (!tables.inodes.is_known_gone(handle)) return {};
  const auto stored_result = tables.sessions.find_result(request.session());
  if (!stored_result || stored_result->has_value()) return {};
  return make_error(ErrorCode::kFileGone, "generation {} of inode_id={} has ended",
                    handle.generation, handle.inode_id);
}

PartitionId MutationHandler::choose_inode_partition(const proto::MutationRequest& request) {
  const uint32_t mode = request.create_inode().mode();
  if (S_ISDIR(mode)) {
    return next_directory_index_++ % get_allocatable_partition_count(*cluster_view_.get_map());
  }
  PartitionLeader* leader = partition_.find_leader();
  if (leader == nullptr || !S_ISREG(mode)) return partition_id_;
  const PartitionId chosen_id =
      leader->get_spill_policy().choose_partition(request.session().client_id());
  if (chosen_id != partition_id_) spill_counter_.Increment();
  return chosen_id;
}

void MutationHandler::count_result(const proto::MutationRequest& request,
                                   const Result<proto::MutationResponse>& result) {
  if (result) {
    (request.has_commit_write() ? commit_counter_ : other_mutation_counter_).Increment();
  } else if (request.has_commit_write() && result.error().code == ErrorCode::kFileGone) {
    file_gone_counter_.Increment();
  }
}

}  // namespace quorumfs
