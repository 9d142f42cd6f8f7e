#include "client/circuit_breaker.h"

#include "common/log.h"

namespace quorumfs {
namespace {

constexpr Duration kProbeTimeout = 1s;
constexpr Duration kProbeInterval = 50ms;
// Writes that follow a refusal within this period may have been queued behind it.
constexpr Duration kQuietPeriod = 100ms;
constexpr Duration kProbeWaitTimeout = 150ms;
constexpr Duration kMinSilence = 500ms;

}  // namespace

CircuitBreaker::CircuitBreaker(Runtime& runtime, std::string target_name, Probe probe)
    : runtime_(runtime),
      target_name_(std::move(target_name)),
      probe_(std::move(probe)),
      scope_(runtime) {}

Task<Result<void>> CircuitBreaker::admit_write() {
  if (cause_ && runtime_.get_time() - last_refusal_time_ > kQuietPeriod) {
    co_await closed_.wait(runtime_.get_time() + kProbeWaitTimeout);
  }
  if (!cause_) co_return Result<void>{};
  last_refusal_time_ = runtime_.get_time();
  co_return make_error(ErrorCode::kUnavailable, "writes are refused until {} answers again: {}",
                       target_name_, cause_->message);
}

void CircuitBreaker::record_failure(const Error& error, TimePoint start_time, Deadline deadline) {
  const TimePoint now = runtime_.get_time();
  if (last_response_time_ > start_time + (now - start_time) / 2) return;
  if (now < start_time + kMinSilence || now > deadline + kMinSilence) return;
  last_refusal_time_ = now;
  if (cause_) return;
  cause_ = error;
  QFS_LOG_WARNING("refusing writes until {} answers again: {}", target_name_, format_error(error));
  scope_.spawn(run_probes());
}

Task<void> CircuitBreaker::run_probes() {
  while (true) {
    const Result<void> result = co_await probe_(runtime_.get_time() + kProbeTimeout);
    // A full cluster answers, and its writes must fail with kNoSpace.
    if (result || has_error(result, ErrorCode::kNoSpace)) break;
    co_await runtime_.sleep_for(runtime_.add_jitter(kProbeInterval));
  }
  QFS_LOG_INFO("{} answers again", target_name_);
  cause_.reset();
  record_response();
  closed_.notify_all();
}

}  // namespace quorumfs
