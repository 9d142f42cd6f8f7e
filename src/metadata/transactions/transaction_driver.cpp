#include "metadata/transactions/transaction_driver.h"

#include <algorithm>
#include <map>

#include "io/runtime/task_scope.h"
#include "metadata/format_version.h"
#include "metadata/proposal.h"
#include "metadata/transactions/transaction_steps.h"
#include "protocol/transaction_methods.h"

namespace quorumfs {
namespace {

using Record = proto::CoordinatorRecord;

// Covers a participant's failover. After it the transaction aborts and releases its locks.
constexpr Duration kPrepareTimeout = 1500ms;
constexpr Duration kAttemptTimeout = 2s;
constexpr Duration kRetryDelay = 50ms;

using Steps = google::protobuf::RepeatedPtrField<proto::TransactionStep>;

// Removes the steps from `transaction`, and returns them by branch id.
std::map<uint64_t, Steps> take_branch_steps(proto::Transaction& transaction) {
  std::map<uint64_t, Steps> branch_steps;
  for (proto::TransactionStep& step : *transaction.mutable_steps()) {
    branch_steps[step.branch_id()].Add(std::move(step));
  }
  transaction.clear_steps();
  return branch_steps;
}

// The transaction of `record` has no steps.
proto::FinishBranchRequest make_finish_request(const Record& record, proto::BranchHeader header,
                                               Steps steps) {
  proto::FinishBranchRequest request;
  request.set_is_committed(record.state() == Record::COMMITTING);
  if (request.is_committed()) {
    *request.mutable_transaction() = record.transaction();
    *request.mutable_transaction()->mutable_steps() = std::move(steps);
  }
  *request.mutable_header() = std::move(header);
  return request;
}

}  // namespace

TransactionDriver::TransactionDriver(PartitionService& partition)
    : replica_(partition.get_replica()),
      runtime_(partition.get_runtime()),
      partition_(partition),
      group_client_(partition.get_context().group_client) {}

Task<void> TransactionDriver::drive_transactions() {
  TaskScope tasks(runtime_);
  uint64_t last_started_id = 0;
  while (true) {
    const TransactionCoordinator::Records& records = partition_.get_coordinator().get_records();
    for (auto record = records.upper_bound(last_started_id); record != records.end(); ++record) {
      last_started_id = record->first;
      tasks.spawn(drive_transaction(last_started_id));
    }
    co_await partition_.get_new_transaction_queue().wait();
  }
}

Task<void> TransactionDriver::drive_transaction(uint64_t transaction_id) {
  while (true) {
    const TransactionCoordinator::Records& records = partition_.get_coordinator().get_records();
    const auto found = records.find(transaction_id);
    if (found == records.end()) co_return;
    const Record& record = found->second;
    proto::SessionHeader session = record.transaction().request().session();
    proto::PartitionCommand command;
    DirectoryMoveQueue::Turn turn;
    if (record.state() == Record::PREPARING) {
      command = co_await prepare_last_branch(record);
      turn = co_await partition_.get_directory_move_queue().wait_for_move_lock(
          partition_, command, runtime_.get_time() + kPrepareTimeout);
      co_await partition_.recall_read_leases(command, kNoDeadline);
    } else if (record.state() == Record::AWAITING_LEASES) {
      command.set_commit_transaction_id(transaction_id);
    } else {
      command = co_await finish_branches(record);
    }
    co_await propose_outcome(std::move(session), std::move(command));
  }
}

Task<void> TransactionDriver::propose_outcome(proto::SessionHeader session,
                                              proto::PartitionCommand command) {
  while (true) {
    const TimePoint now = runtime_.get_time();
    Deadline deadline = now + kAttemptTimeout;
    if (command.has_advance_transaction() && !command.advance_transaction().has_error()) {
      const Deadline caller_deadline =
          partition_.get_mutation_handler().get_latest_deadline(session);
      if (caller_deadline > now) {
        deadline = std::min(deadline, caller_deadline);
      } else {
        // After kConflict, a caller that repeats the mutation on this leader starts it again.
        *command.mutable_advance_transaction()->mutable_error() =
            make_error_record({ErrorCode::kConflict, "no caller waits for the transaction"});
      }
    }
    if (co_await propose_command(replica_, command, deadline)) co_return;
    co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
  }
}

Task<proto::PartitionCommand> TransactionDriver::prepare_last_branch(Record record) {
  const proto::Branch& branch = *record.branches().rbegin();
  proto::PrepareBranchRequest request;
  *request.mutable_header() = partition_.get_coordinator().make_branch_header(branch);
  *request.mutable_transaction() = std::move(*record.mutable_transaction());
  Result<proto::BranchResponse> response =
      co_await group_client_.call(branch.partition_id(), kPrepareBranch, std::move(request),
                                  runtime_.get_time() + kPrepareTimeout);
  if (response) {
    const Result<void> raised = co_await raise_format_version(
        replica_, partition_, response->format_version(), runtime_.get_time() + kAttemptTimeout);
    if (!raised) response = Failure(Error{ErrorCode::kUnavailable, raised.error().message});
  }

  proto::PartitionCommand command;
  proto::AdvanceTransaction& advance = *command.mutable_advance_transaction();
  advance.set_transaction_id(record.transaction_id());
  advance.set_branch_id(branch.branch_id());
  if (response) {
    command.set_cut_id(response->cut_id());
    *advance.mutable_steps() = std::move(*response->mutable_steps());
    co_return command;
  }
  Error error = std::move(response.error());
  if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kOverloaded ||
      error.code == ErrorCode::kOutcomeUnknown) {
    error = {ErrorCode::kConflict,
             fmt::format("partition {}: {}", branch.partition_id(), format_error(error))};
  }
  *advance.mutable_error() = make_error_record(error);
  co_return command;
}

Task<proto::PartitionCommand> TransactionDriver::finish_branches(Record record) {
  std::vector<Task<proto::BranchResponse>> calls;
  std::optional<size_t> first_call_index;
  std::map<uint64_t, Steps> branch_steps = take_branch_steps(*record.mutable_transaction());
  for (const proto::Branch& branch : record.branches()) {
    proto::FinishBranchRequest request =
        make_finish_request(record, partition_.get_coordinator().make_branch_header(branch),
                            std::move(branch_steps[branch.branch_id()]));
    if (std::ranges::any_of(request.transaction().steps(), changes_link_count)) {
      first_call_index = calls.size();
    }
    calls.push_back(finish_branch(branch.partition_id(), std::move(request)));
  }

  proto::BranchResponse first_response;
  if (first_call_index) {
    first_response = co_await calls[*first_call_index];
    calls.erase(calls.begin() + *first_call_index);
  }
  std::vector<proto::BranchResponse> responses = co_await run_all(std::move(calls));
  if (first_call_index) {
    responses.insert(responses.begin() + *first_call_index, std::move(first_response));
  }

  proto::PartitionCommand command;
  proto::CompleteTransaction& complete = *command.mutable_complete_transaction();
  complete.set_transaction_id(record.transaction_id());
  if (!record.is_result_published()) {
    for (const auto& response : responses) complete.mutable_steps()->MergeFrom(response.steps());
  }
  co_return command;
}

Task<proto::BranchResponse> TransactionDriver::finish_branch(PartitionId partition_id,
                                                             proto::FinishBranchRequest request) {
  for (Duration delay = kRetryDelay;; delay = std::min(2 * delay, kAttemptTimeout)) {
    Result<proto::BranchResponse> response = co_await group_client_.call(
        partition_id, kFinishBranch, request, runtime_.get_time() + kAttemptTimeout);
    if (response) co_return std::move(*response);
    co_await runtime_.sleep_for(runtime_.add_jitter(delay));
  }
}

}  // namespace quorumfs
