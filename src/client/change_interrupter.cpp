#include "client/change_interrupter.h"

#include <absl/cleanup/cleanup.h>

#include "client/overload_retry.h"
#include "client/transient_error.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

Task<Result<proto::MutationResponse>> ChangeInterrupter::run_change(Attempt attempt,
                                                                    Deadline deadline) {
  ++running_count_;
  const absl::Cleanup end_change = [this] {
    if (--running_count_ == 0) is_interrupted_ = false;
    state_changed_.notify_all();
  };
  const auto run_attempt = [&]() -> Task<Result<proto::MutationResponse>> {
    const Deadline attempt_deadline = std::min(deadline, runtime_.get_time() + attempt_timeout_);
    std::optional<Result<proto::MutationResponse>> result;
    const auto store_result = [&]() -> Task<void> {
      result = co_await attempt(attempt_deadline);
      state_changed_.notify_all();
    };
    TaskScope scope(runtime_);
    scope.spawn(store_result());
    co_await state_changed_.wait_until([&] { return result || is_interrupted_; });
    co_await scope.join(attempt_deadline);
    if (result) co_return std::move(*result);
    co_return make_error(ErrorCode::kOutcomeUnknown, "the mutation was unanswered for {} ms",
                         attempt_timeout_ / 1ms);
  };
  const auto should_retry = [&](const Error& error) {
    return is_definite_refusal(error) && !is_interrupted_ && runtime_.get_time() < deadline;
  };
  Result<proto::MutationResponse> result =
      co_await retry_operation(runtime_, run_attempt, should_retry);
  if (!result && is_interrupted_ && is_transient_error(result.error())) ++failure_count_;
  co_return result;
}

Task<bool> ChangeInterrupter::interrupt_changes() {
  const uint64_t initial_count = failure_count_;
  is_interrupted_ = running_count_ > 0;
  state_changed_.notify_all();
  co_await state_changed_.wait_until([this] { return !is_interrupted_; });
  co_return failure_count_ > initial_count;
}

}  // namespace quorumfs
