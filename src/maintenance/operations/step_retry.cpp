#include "maintenance/operations/step_retry.h"

#include <utility>

#include "client/transient_error.h"
#include "io/runtime/runtime.h"

namespace quorumfs {

namespace {

constexpr Duration kStepRetryTimeout = 30s;
constexpr Duration kStepRetryDelay = 500ms;
// Writers create new work, so under load every attempt may make progress and none may succeed.
constexpr int kMaxTimeoutCount = 10;
// A new leader continues from the replicated hints and mark requests. The progress of a deposed one
// is not reported.
constexpr int kMaxLeaderChangeCount = 10;

bool should_repeat_step(const Error& error) {
  return is_transient_error(error) || error.code == ErrorCode::kSegmentClosed ||
         error.code == ErrorCode::kNoSpace || error.code == ErrorCode::kBusy;
}

}  // namespace

Task<Result<void>> retry_step(std::function<Task<Result<void>>()> attempt_step,
                              std::function<uint64_t()> get_progress_count,
                              std::function<uint64_t()> get_leader_term) {
  Runtime& runtime = Runtime::get_current();
  Deadline deadline = kNoDeadline;
  int timeout_count = 0;
  int leader_change_count = 0;
  uint64_t leader_term = get_leader_term();
  while (true) {
    const uint64_t earlier_count = get_progress_count();
    const Result<void> result = co_await attempt_step();
    const bool has_progressed = get_progress_count() > earlier_count;
    if (timeout_count == 0 || (has_progressed && timeout_count < kMaxTimeoutCount)) {
      ++timeout_count;
      deadline = runtime.get_time() + kStepRetryTimeout;
    }
    if (std::exchange(leader_term, get_leader_term()) != get_leader_term() &&
        ++leader_change_count <= kMaxLeaderChangeCount) {
      deadline = runtime.get_time() + kStepRetryTimeout;
    }
    if (result || !should_repeat_step(result.error()) || runtime.get_time() >= deadline)
      co_return result;
    co_await runtime.sleep_for(runtime.add_jitter(kStepRetryDelay));
  }
}

}  // namespace quorumfs
