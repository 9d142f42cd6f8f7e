#include "client/overlapped_commit.h"

namespace quorumfs {
namespace {

// Long enough for the next write of a closed loop to carry the confirmation. Readers wait for it.
constexpr Duration kConfirmationDelay = 300us;
constexpr Duration kConfirmationTimeout = 2s;
// The end of the write timeout that is left for the abort of a commit that found no result.
constexpr Duration kAbortReserve = 100ms;

bool is_final_result(const Result<proto::MutationResponse>& result) {
  if (result) return !result->is_tentative();
  return !is_transient_failure(result) && !has_error(result, ErrorCode::kSessionExpired) &&
         !has_error(result, ErrorCode::kWouldBlock);
}

}  // namespace

ConfirmationQueue::ConfirmationQueue(Runtime& runtime, MetadataSession& session)
    : runtime_(runtime), session_(session), scope_(runtime) {}

void ConfirmationQueue::add_confirmation(proto::IntentConfirmation confirmation) {
  const PartitionId partition_id = get_inode_partition(confirmation.inode_id());
  PartitionQueue& queue = queues_[partition_id];
  if (queue.confirmations.empty()) queue.flush_time = runtime_.get_time() + kConfirmationDelay;
  queue.confirmations.push_back(std::move(confirmation));
  if (!std::exchange(queue.has_flush_task, true)) scope_.spawn(flush_after_delay(partition_id));
}

void ConfirmationQueue::take_confirmations(PartitionId partition_id,
                                           proto::MutationRequest& request) {
  std::vector<proto::IntentConfirmation>& confirmations = queues_[partition_id].confirmations;
  while (!confirmations.empty() && std::cmp_less(request.confirmations_size(), kMaxPageLength)) {
    *request.add_confirmations() = std::move(confirmations.back());
    confirmations.pop_back();
  }
}

Task<void> ConfirmationQueue::flush_after_delay(PartitionId partition_id) {
  PartitionQueue& queue = queues_[partition_id];
  while (!queue.confirmations.empty()) {
    if (runtime_.get_time() < queue.flush_time) {
      co_await runtime_.sleep_until(queue.flush_time);
      continue;
    }
    proto::MutationRequest request;
    request.mutable_abort_mutation();
    take_confirmations(partition_id, request);
    scope_.spawn(send_confirmations(partition_id, std::move(request)));
  }
  queue.has_flush_task = false;
}

// The operation is the abort of an unused sequence, which changes nothing.
Task<void> ConfirmationQueue::send_confirmations(PartitionId partition_id,
                                                 proto::MutationRequest request) {
  MetadataSession::Sequence sequence(session_, partition_id);
  sequence.mark_resolved();
  std::ignore = co_await sequence.send_request(std::move(request),
                                               runtime_.get_time() + kConfirmationTimeout);
}

OverlappedCommit::OverlappedCommit(Runtime& runtime, MetadataSession& session,
                                   ConfirmationQueue& confirmations, proto::CommitWrite write,
                                   Deadline deadline)
    : session_(session),
      confirmations_(confirmations),
      write_(std::move(write)),
      partition_id_(get_inode_partition(write_.inode_id())),
      deadline_(deadline),
      scope_(runtime) {
  observer_.handle_first_copy = [this](const proto::Extent& extent) {
    sequence_.emplace(session_, partition_id_);
    scope_.spawn(send_intent(extent));
  };
}

proto::MutationRequest OverlappedCommit::make_request(const proto::Extent& extent) const {
  proto::MutationRequest request;
  *request.mutable_commit_write() = write_;
  *request.mutable_commit_write()->add_extents() = extent;
  return request;
}

Task<void> OverlappedCommit::send_intent(proto::Extent extent) {
  proto::MutationRequest request = make_request(extent);
  request.mutable_commit_write()->set_is_intent(true);
  confirmations_.take_confirmations(partition_id_, request);
  const auto carried_confirmations = request.confirmations();
  intent_result_ = co_await sequence_->send_request(std::move(request), deadline_ - kAbortReserve);
  if (*intent_result_ || has_error(*intent_result_, ErrorCode::kWouldBlock)) co_return;
  // The request may have been refused without a log entry.
  for (const auto& confirmation : carried_confirmations) {
    confirmations_.add_confirmation(confirmation);
  }
}

Task<Result<proto::MutationResponse>> OverlappedCommit::finish_write(
    const Result<std::vector<proto::Extent>>& extents) {
  if (!sequence_) co_return Failure(extents.error());
  if (!extents && !intent_result_) co_return co_await abort_write(extents.error());
  if (!intent_result_) co_await scope_.join();

  Result<proto::MutationResponse> result = std::move(*intent_result_);
  if (result && result->is_tentative() && observer_.has_unfenced_quorum) {
    proto::IntentConfirmation confirmation;
    confirmation.set_inode_id(write_.inode_id());
    confirmation.set_sequence(sequence_->get_number());
    confirmations_.add_confirmation(std::move(confirmation));
    sequence_->mark_resolved();
    co_return result;
  }
  // GroupClient reports these errors only if no attempt had or will have an effect.
  const bool is_never_applied = has_error(result, ErrorCode::kUnavailable) ||
                                has_error(result, ErrorCode::kOverloaded) ||
                                has_error(result, ErrorCode::kSessionExpired);
  if (is_never_applied || is_final_result(result)) {
    sequence_->mark_resolved();
    if (!extents && !result && !has_error(result, ErrorCode::kFileGone)) {
      co_return Failure(extents.error());
    }
    if (has_error(result, ErrorCode::kSessionExpired)) result.error().code = ErrorCode::kAborted;
    co_return result;
  }
  if (!extents) co_return co_await abort_write(extents.error());

  // The commit resolves the intent, with the copy that is durable.
  if (!has_error(result, ErrorCode::kOutcomeUnknown)) {
    result =
        co_await sequence_->send_request(make_request(extents->front()), deadline_ - kAbortReserve);
  }
  if (!is_final_result(result)) {
    co_return co_await abort_write({ErrorCode::kUnavailable, result.error().message});
  }
  sequence_->mark_resolved();
  co_return result;
}

Task<Result<proto::MutationResponse>> OverlappedCommit::abort_write(Error cause) {
  proto::MutationRequest request;
  request.mutable_abort_mutation();
  Result<proto::MutationResponse> result =
      co_await sequence_->send_request(std::move(request), deadline_);
  if (!is_final_result(result)) {
    co_return make_error(ErrorCode::kOutcomeUnknown, "the intent was not aborted ({}) after: {}",
                         result.error().message, cause.message);
  }
  sequence_->mark_resolved();
  if (result || has_error(result, ErrorCode::kFileGone)) co_return result;
  co_return Failure(std::move(cause));
}

}  // namespace quorumfs
