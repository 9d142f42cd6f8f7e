#include "client/data/congestion_window.h"

#include <algorithm>
#include <cmath>

namespace quorumfs {
namespace {

// Limits the pause between two writes to seven times the latency.
constexpr double kMinSize = 1.0 / 8;
// Divides the latency target while the nodes are saturated. Their queue must stay so short that a
// failover, or a leader that loses most of its processor time, still fits in the commit reserve.
constexpr int kSaturatedTargetDivisor = 4;
// A latency counts for a pause up to this multiple of a saturated target.
constexpr int kMaxBusyTimeFactor = 2;
// When saturation begins, a window loses its unused part beyond this.
constexpr double kMinInitialSaturatedSize = 2;
// Saturation begins anew only after an interruption of this length. The estimate alternates with
// every few responses while only some of the nodes are saturated.
constexpr Duration kMinSaturationGap = 1s;
// A window that saturation has limited is unlimited again after this long without congestion.
constexpr Duration kResetDelay = 10s;
// The latency target is the minimum times 1 + kTargetScale / sqrt(size), up to kMaxTargetFactor.
constexpr double kTargetScale = 0.6;
constexpr double kMaxTargetFactor = 1.8;
// A write stops waiting when this multiple of the latency target is left until its deadline.
constexpr double kReserveFactor = 1.6;
// It is then admitted beyond the window if no latency during its wait, nor the last one before,
// reached this multiple of the target.
constexpr double kCongestedLatencyRatio = 0.75;
// A timeout or a refusal counts as this multiple of the latency target.
constexpr double kFailureLatencyRatio = 20;
// An error after this multiple of the target is a timeout. A deadline can be shorter than the
// target.
constexpr double kMinTimeoutLatencyRatio = 0.5;
// This many consecutive late writes show a queue, not a few slow nodes. Only then does a window
// lose its unused part.
constexpr uint64_t kStandingQueueWriteCount = 3;
// The share of the difference from the target that one round trip corrects. A latency shows the
// effect of a change one round trip late, so a gain of 1 would oscillate.
constexpr double kGain = 0.5;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

CongestionWindow::Permit::~Permit() {
  if (window_ == nullptr) return;
  --window_->write_count_;
  window_->grant_permits();
}

CongestionWindow::CongestionWindow(Runtime& runtime, std::string resource_name,
                                   Duration latency_target, const SaturationEstimate* saturation)
    : runtime_(runtime),
      resource_name_(std::move(resource_name)),
      min_latency_target_(latency_target),
      saturation_(saturation),
      delayed_write_counter_(runtime.get_metrics().get_counter(
          "client_congestion_waits_total", "Times that a write waited for a congestion window")) {}

Task<Result<CongestionWindow::Permit>> CongestionWindow::acquire_permit(Deadline deadline) {
  update_saturation();
  if (waiters_.empty() && has_capacity()) co_return Permit(*this);
  delayed_write_counter_.Increment();
  const TimePoint now = runtime_.get_time();
  const Duration timeout =
      std::max(deadline - now - scale_duration(get_regular_target(size_), kReserveFactor),
               (deadline - now) / 4);
  Waiter waiter;
  waiters_.push_back(waiter);
  co_await waiter.granted.wait(now + timeout);
  if (waiter.permit) co_return std::move(*waiter.permit);
  // A duty cycle has too few samples for this: all clients would resume together.
  if (size_ >= 1 && congestion_end_time_ <= now) co_return Permit(*this);
  co_return make_error(ErrorCode::kOverloaded,
                       "the queue for {} did not admit the write in {} ms; its window is {:.1f}",
                       resource_name_, timeout / 1ms, size_);
}

void CongestionWindow::update_saturation() {
  const bool was_saturated = std::exchange(was_saturated_, is_saturated());
  if (min_latency_target_ == 0s || (!was_saturated_ && !reset_time_)) return;
  const TimePoint now = runtime_.get_time();
  if (!was_saturated_) {
    // Only writes enlarge a window, so that of an idle client would refuse its next burst.
    if (now < *reset_time_) return;
    size_ = std::numeric_limits<double>::infinity();
    return reset_time_.reset();
  }
  // The first late response would come only after all clients have filled the queue.
  if (!was_saturated && now >= saturation_end_time_) {
    size_ = std::min(size_, std::max(static_cast<double>(write_count_), kMinInitialSaturatedSize));
    congestion_end_time_ = kNoDeadline;
  }
  saturation_end_time_ = now + kMinSaturationGap;
  reset_time_ = now + kResetDelay;
}

bool CongestionWindow::is_saturated() const {
  return saturation_ != nullptr && saturation_->is_saturated();
}

bool CongestionWindow::has_capacity() const {
  return static_cast<double>(write_count_) < size_ && !pause_timer_.is_scheduled();
}

Duration CongestionWindow::get_regular_target(double size) const {
  const double factor = std::min(1 + kTargetScale / std::sqrt(size), kMaxTargetFactor);
  return scale_duration(min_latency_target_, factor);
}

Duration CongestionWindow::get_current_target(double size) const {
  return get_regular_target(size) / (is_saturated() ? kSaturatedTargetDivisor : 1);
}

void CongestionWindow::grant_permits() {
  while (!waiters_.empty() && has_capacity()) {
    Waiter& waiter = waiters_.front();
    waiters_.pop_front();
    waiter.permit.emplace(*this);
    waiter.granted.notify_one();
  }
}

void CongestionWindow::adjust_size(InitialState initial, Duration latency,
                                   std::optional<ErrorCode> error, bool is_retrying_refusals) {
  if (min_latency_target_ == 0s) return;
  const double initial_size = std::min(initial.size, static_cast<double>(initial.write_count));
  // The part of the window that is in use. Responses arrive in batches, so the current count alone
  // would understate it.
  const double used_size =
      std::min(size_, std::max(initial_size, static_cast<double>(write_count_)));
  double ratio = to_seconds(latency) / to_seconds(get_current_target(used_size));
  const bool is_timeout =
      error && latency > scale_duration(get_regular_target(used_size), kMinTimeoutLatencyRatio);
  if (error == ErrorCode::kOverloaded || is_timeout) ratio = kFailureLatencyRatio;
  // A new request overtakes those that wait for a retry, so its low latency shows no free capacity.
  if (is_retrying_refusals) ratio = std::max(ratio, 1.0);
  congestion_end_time_ = ratio >= kCongestedLatencyRatio
                             ? kNoDeadline
                             : std::min(congestion_end_time_, runtime_.get_time());
  if (ratio >= kCongestedLatencyRatio && (reset_time_ || is_saturated())) {
    reset_time_ = runtime_.get_time() + kResetDelay;
  }
  // Linear in the latency, so that the mean reaches the target whatever the distribution.
  const double change = kGain * (1 - ratio) * std::min(used_size, 1.0);
  late_write_count_ = change < 0 ? late_write_count_ + 1 : 0;
  if (change < 0) {
    const bool is_queue_standing = error || late_write_count_ >= kStandingQueueWriteCount;
    // One round trip at most halves the window. One late round trip can be a failover or a pause
    // of this process, so it starts no duty cycle. A duty cycle has few samples, and falls faster.
    const double min_size =
        initial.size > 1 ? std::max(initial_size / 2, 1.0) : std::max(initial_size / 4, kMinSize);
    size_ = std::min(size_, std::max((is_queue_standing ? used_size : size_) + change, min_size));
  } else if (!error) {
    size_ += change;
  }
  if (size_ >= 1) return pause_timer_.cancel();
  const Duration busy_time = std::min(
      {latency, get_regular_target(size_), kMaxBusyTimeFactor * get_current_target(size_)});
  runtime_.schedule_at(pause_timer_,
                       runtime_.get_time() + scale_duration(busy_time, 1 / size_ - 1));
}

}  // namespace quorumfs
