#include "metadata/mutation_handler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "cluster/capacity.h"
#include "metadata/operations/operation.h"
#include "metadata/operations/repair_operations.h"
#include "metadata/partition_leader.h"
#include "metadata/sessions/read_lease_service.h"
#include "metadata/transactions/key_lock_waits.h"
#include "protocol/metadata_methods.h"
#include "protocol/write_deadline.h"

namespace quorumfs {
namespace {

constexpr Duration kMinConflictDelay = 1ms;
// A queued mutation that takes longer probably waits for a lease or for a failed partition.
constexpr Duration kMaxTurnDuration = 250ms;
// Bounds a request whose caller set no deadline.
constexpr Duration kMaxHandlingTime = 1min;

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

}  // namespace

MutationHandler::MutationHandler(ServiceContext& context)
    : context_(context),
      next_directory_index_(context.runtime.get_random_below(kMaxPartitionCount)),
      commit_counter_(context.runtime.get_metrics().get_counter(
          "metadata_commits_total", "Commit requests that this node answered with success")),
      other_mutation_counter_(context.runtime.get_metrics().get_counter(
          "metadata_other_mutations_total",
          "Mutations other than commits that this node answered with success")),
      file_gone_counter_(context.runtime.get_metrics().get_counter(
          "metadata_file_gone_total", "Commit requests that this node refused with file_gone")),
      conflict_counter_(context.runtime.get_metrics().get_counter(
          "metadata_transaction_conflicts_total",
          "Transaction attempts that met a lock or an unreachable partition")),
      spill_counter_(context.runtime.get_metrics().get_counter(
          "metadata_spilled_creates_total",
          "File creations that this node directed to another partition than the directory's")) {}

Task<Result<proto::MutationResponse>> MutationHandler::handle_mutation(
    Replica& replica, Partition& partition, proto::MutationRequest request, Principal principal,
    Deadline deadline) {
  const PartitionId partition_id = replica.get_group_id();
  const uint32_t partition_count = context_.cluster_view.get_map()->partition_count();
  if (partition_count == 0) co_return make_error(ErrorCode::kUnavailable, "no cluster map yet");
  QFS_CO_RETURN_IF_ERROR(validate_mutation(request, partition_id, partition_count));
  if (Result<void> alive = refuse_dead_commit(partition, request); !alive) {
    file_gone_counter_.Increment();
    co_return Failure(std::move(alive.error()));
  }
  if (request.has_set_file_lock()) {
    PartitionLeader* leader = context_.find_leader(partition_id);
    if (leader != nullptr) leader->renew_file_locks(request.session().client_id());
  }

  if (request.has_commit_write()) get_removal_throttle(partition_id).record_commit();
  if (request.has_create_inode()) get_removal_throttle(partition_id).record_creation();

  deadline = std::min(deadline, context_.runtime.get_time() + kMaxHandlingTime);
  const auto propose = request.has_commit_write() || request.has_abort_mutation()
                           ? &MutationHandler::propose_commit_once
                           : &MutationHandler::propose_mutation;
  proto::PartitionCommand command;
  *command.mutable_mutation() = std::move(request);
  if (principal.access == Access::kNode) command.mutable_principal()->set_has_node_key(true);
  co_return co_await (this->*propose)(replica, partition, command, deadline);
}

// Repetitions and aborts arrive when this leader is slow, so a log entry for each would make it
// slower.
Task<Result<proto::MutationResponse>> MutationHandler::propose_commit_once(
    Replica& replica, Partition& partition, proto::PartitionCommand& command, Deadline deadline) {
  proto::MutationRequest& request = *command.mutable_mutation();
  const proto::SessionHeader& session = request.session();
  const CommitKey key{replica.get_group_id(), session.client_id(), session.sequence()};
  while (!running_commits_.try_emplace(key).second) {
    if (!co_await running_commits_.at(key).wait(deadline)) {
      co_return make_error(ErrorCode::kOutcomeUnknown,
                           "an earlier attempt of sequence {} is still running",
                           session.sequence());
    }
  }
  const absl::Cleanup end_commit = [&] { running_commits_.extract(key).mapped().notify_all(); };
  const auto stored_result = partition.get_tables().sessions.find_result(session);
  if (stored_result && stored_result->has_value() &&
      **stored_result != TransactionCoordinator::get_pending_result()) {
    auto result = decode_result<proto::MutationResponse>(**stored_result);
    count_result(request, result);
    co_return result;
  }
  // Once its entry is appended, only a quorum can make the outcome of a write definite.
  if (request.has_commit_write() && !request.waits_for_settlement() &&
      replica.estimate_commit_time() > deadline) {
    co_return make_error(ErrorCode::kOverloaded,
                         "partition {} would commit the write {} ms after its deadline",
                         replica.get_group_id(), (replica.estimate_commit_time() - deadline) / 1ms);
  }
  request.clear_waits_for_settlement();
  co_return co_await propose_mutation(replica, partition, command, deadline);
}

Task<Result<proto::MutationResponse>> MutationHandler::propose_mutation(
    Replica& replica, Partition& partition, proto::PartitionCommand& command, Deadline deadline) {
  Runtime& runtime = context_.runtime;
  const PartitionId partition_id = replica.get_group_id();
  const proto::MutationRequest& mutation = command.mutation();
  const MutationTargets targets = list_targets(mutation);
  if (targets.changed_file) {
    QFS_CO_RETURN_IF_ERROR(
        co_await wait_for_locked_contents(runtime, partition, targets.changed_file->inode_id,
                                          InodeAccess::kChange, deadline - kLockWaitMargin));
  }
  DirectoryMoveQueue& move_queue = context_.directory_move_queues[partition_id];
  std::shared_ptr<void> move_admission;
  if (mutation.has_rename_entry()) {
    // The recalls of queued moves overlap.
    co_await recall_read_leases(context_, partition, command, deadline);
    QFS_CO_ASSIGN_OR_RETURN(move_admission,
                            co_await move_queue.admit_move(runtime, partition, mutation, deadline));
  }
  const auto attempt =
      context_.mutation_deadlines.add_attempt(partition_id, mutation.session(), deadline);
  // Set while a transaction that this attempt started or joined may still commit.
  bool may_be_pending = false;
  std::shared_ptr<ConflictQueue> conflict_queue;
  std::shared_ptr<void> admission;
  for (Duration delay = kMinConflictDelay;; delay = std::min(2 * delay, kMaxConflictDelay)) {
    if (!conflict_queue && !move_admission && !may_be_pending) {
      conflict_queue = conflict_queues_.find_queue(partition_id, mutation,
                                                   /*has_conflicted=*/delay > kMinConflictDelay);
      if (conflict_queue) {
        QFS_CO_ASSIGN_OR_RETURN(admission, co_await conflict_queue->admit_mutation(
                                               runtime, kMaxTurnDuration, deadline));
        // A repeated request only fetches its result.
        const auto stored_result = partition.get_tables().sessions.find_result(mutation.session());
        if (stored_result && stored_result->has_value()) admission.reset();
      }
    }
    DirectoryMoveQueue::Turn turn;
    if (move_admission) {
      turn = co_await move_queue.wait_for_move_lock(partition, command, deadline - kLockWaitMargin);
    }
    co_await recall_read_leases(context_, partition, command, deadline);
    command.set_time_ns(runtime.get_wall_time_ns());
    if (mutation.has_create_inode()) {
      command.set_inode_partition_id(choose_inode_partition(partition_id, mutation));
    }
    const proto::ClusterMap& map = *context_.cluster_view.get_map();
    command.set_lacks_space(
        targets.adds_records &&
        (lacks_metadata_space(map, partition_id) ||
         (mutation.has_create_inode() && lacks_metadata_space(map, command.inode_partition_id()))));
    if (targets.changes_existing_names()) add_repair_state(map, command);
    std::string encoded_command = encode_partition_command(command);
    Result<std::string> applied = co_await (
        mutation.has_remove_entry() ? propose_removal(replica, std::move(encoded_command), deadline)
                                    : replica.propose(std::move(encoded_command), deadline));
    turn.reset();
    if (!applied) {
      if (may_be_pending) applied.error().code = ErrorCode::kOutcomeUnknown;
      co_return Failure(std::move(applied.error()));
    }
    auto result = decode_result<proto::MutationResponse>(*applied);
    may_be_pending = has_error(result, ErrorCode::kOutcomeUnknown);
    // Only a leader's state is certain to include the command.
    const bool has_applied_command = replica.is_leader();
    // An abort ends any transaction that is not committing.
    if (may_be_pending && mutation.abort_mutation().reports_decision()) {
      proto::MutationResponse response;
      response.set_is_committing(true);
      co_return response;
    }
    if (may_be_pending) {
      result = co_await wait_for_transaction(partition, mutation.session(), deadline);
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
    const TimePoint retry_time = runtime.get_time() + runtime.add_jitter(delay);
    if (retry_time + kLockWaitMargin >= deadline) {
      result.error().code = may_be_pending ? ErrorCode::kOutcomeUnknown : ErrorCode::kUnavailable;
      co_return result;
    }
    co_await runtime.sleep_until(retry_time);
  }
}

Task<Result<std::string>> MutationHandler::propose_removal(Replica& replica, std::string command,
                                                           Deadline deadline) {
  const auto slot = co_await get_removal_throttle(replica.get_group_id())
                        .admit_removal(deadline - kLockWaitMargin);
  if (!slot) {
    co_return make_error(ErrorCode::kOverloaded, "partition {} has too many removals queued",
                         replica.get_group_id());
  }
  co_return co_await replica.propose(std::move(command), deadline);
}

RemovalThrottle& MutationHandler::get_removal_throttle(PartitionId partition_id) {
  return removal_throttles_
      .try_emplace(partition_id, context_.runtime, context_.options.bulk_removal_rate)
      .first->second;
}

// A replica that has applied the generation's end has also applied any commit before it, so the
// absence of a result proves that no attempt has succeeded or ever will.
Result<void> MutationHandler::refuse_dead_commit(const Partition& partition,
                                                 const proto::MutationRequest& request) const {
  if (!request.has_commit_write()) return {};
  const PartitionTables& tables = partition.get_tables();
  const FileHandle handle{request.commit_write().inode_id(), request.commit_write().generation()};
  if (!tables.inodes.is_known_gone(handle)) return {};
  const auto stored_result = tables.sessions.find_result(request.session());
  if (!stored_result || stored_result->has_value()) return {};
  return make_error(ErrorCode::kFileGone, "generation {} of inode_id={} has ended",
                    handle.generation, handle.inode_id);
}

PartitionId MutationHandler::choose_inode_partition(PartitionId partition_id,
                                                    const proto::MutationRequest& request) {
  const uint32_t mode = request.create_inode().mode();
  if (S_ISDIR(mode)) {
    return next_directory_index_++ % context_.cluster_view.get_map()->partition_count();
  }
  PartitionLeader* leader = context_.find_leader(partition_id);
  if (leader == nullptr || !S_ISREG(mode)) return partition_id;
  const PartitionId chosen_id = leader->get_spill_policy().choose_partition();
  if (chosen_id != partition_id) spill_counter_.Increment();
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
