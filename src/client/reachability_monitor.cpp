#include "client/reachability_monitor.h"

#include "common/log.h"

namespace quorumfs {
namespace {

constexpr Duration kProbeInterval = 50ms;
constexpr Duration kProbeWaitTimeout = 150ms;
constexpr Duration kMinSilence = 500ms;

}  // namespace

ReachabilityMonitor::ReachabilityMonitor(Runtime& runtime, std::string target_name, Probe probe,
                                         Duration probe_timeout)
    : runtime_(runtime),
      target_name_(std::move(target_name)),
      probe_(std::move(probe)),
      probe_timeout_(probe_timeout),
      scope_(runtime) {}

Task<Result<void>> ReachabilityMonitor::admit_write() {
  if (cause_ && !has_recent_refusal()) {
    co_await became_reachable_.wait(runtime_.get_time() + kProbeWaitTimeout);
  }
  if (!cause_) co_return Result<void>{};
  breaker_.record_failure(runtime_.get_time());
  co_return make_error(ErrorCode::kUnavailable, "writes are refused until {} answers again: {}",
                       target_name_, cause_->message);
}

void ReachabilityMonitor::record_failure(const Error& error, TimePoint start_time,
                                         Deadline deadline) {
  const TimePoint now = runtime_.get_time();
  if (last_response_time_ > start_time + (now - start_time) / 2) return;
  if (now < start_time + kMinSilence || now > deadline + kMinSilence) return;
  breaker_.record_failure(now);
  if (cause_) return;
  cause_ = error;
  QFS_LOG_WARNING("refusing writes until {} answers again: {}", target_name_, format_error(error));
  scope_.cancel_all();
  scope_.spawn(run_probes());
}

Task<void> ReachabilityMonitor::run_probes() {
  while (cause_) {
    const Result<void> result = co_await probe_(runtime_.get_time() + probe_timeout_);
    // A full or busy target answers, and its writes must get those errors.
    if (result || has_error(result, ErrorCode::kNoSpace) ||
        has_error(result, ErrorCode::kOverloaded))
      co_return record_response();
    co_await runtime_.sleep_for(runtime_.add_jitter(kProbeInterval));
  }
}

void ReachabilityMonitor::record_response() {
  last_response_time_ = runtime_.get_time();
  if (!cause_) return;
  QFS_LOG_INFO("{} answers again", target_name_);
  cause_.reset();
  became_reachable_.notify_all();
}

}  // namespace quorumfs
