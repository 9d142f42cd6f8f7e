#include "client/write_window.h"

#include <algorithm>
#include <cmath>

#include "common/stripe_geometry.h"

namespace quorumfs {
namespace {

// Small writes overtake the waiting ones while they hold less than this fraction of the limit.
constexpr uint64_t kSmallShareDivisor = 4;
// Applies below the target latency. After a step of the load, the queue exceeds the target by as
// much.
constexpr double kSlowStartGain = 1.7;
// The allowance starts to shrink at this multiple of the target latency, and settles at half its
// size for each further step. Clients that share a queue therefore get equal allowances.
constexpr double kShrinkLatencyRatio = 1.1;
constexpr double kShrinkLatencyRatioStep = 0.1;
constexpr double kMaxAllowanceExponent = 6;
// The most that the exponent rises in one round trip.
constexpr double kMaxExponentIncrement = 2;
// A burst may fill this multiple of the limit plus one write, while the
// latency is within this multiple of its target.
constexpr int kMaxBurstFactor = 2;

}  // namespace

WriteWindow::WriteWindow(Runtime& runtime, Duration target_latency, uint64_t max_bytes,
                         Duration max_backoff)
    : runtime_(runtime),
      target_latency_(target_latency),
      max_bytes_(max_bytes),
      backoff_(max_backoff),
      wait_counter_(runtime.get_metrics().get_counter("client_congestion_waits_total",
                                                      "Writes that waited for the write window")) {}

// A rate falls once nothing has been acknowledged for the target latency.
double WriteWindow::decay_rate(double bytes_per_second) const {
  const Duration sample_age = runtime_.get_time() - sample_time_;
  if (sample_age <= target_latency_) return bytes_per_second;
  return bytes_per_second * to_seconds(target_latency_) / to_seconds(sample_age);
}

uint64_t WriteWindow::compute_limit() const {
  if (target_latency_ == 0s) return max_bytes_;
  if (backoff_.is_active()) return 0;
  const double target_bytes = decay_rate(mean_bytes_per_second_) * to_seconds(target_latency_);
  const double allowance = kAllowanceBytes * std::exp2(-allowance_exponent_);
  // The last term makes large windows converge as quickly as small ones.
  double limit = target_bytes + allowance + std::sqrt(allowance * target_bytes);
  if (runtime_.get_time() >= slow_start_time_) limit *= kSlowStartGain;
  return std::min(static_cast<uint64_t>(limit), max_bytes_);
}

// Writes go in arrival order while all of them can finish. Otherwise only recent ones go, which
// have a wide margin, and a late write is sent only if the window would stay unused.
void WriteWindow::admit_waiting_writes() {
  if (pacing_timer_.is_scheduled() || (waiting_writes_.empty() && late_writes_.empty())) return;
  const TimePoint now = runtime_.get_time();
  const uint64_t limit = compute_limit();
  const auto is_late = [&](const Permit& write) {
    // A late write lowers the limit, so a short backlog must not cause one by a mere prediction.
    const bool is_backlog_short =
        can_drain_backlog(write) || waiting_bytes_ <= kMaxBurstFactor * limit;
    return now > (is_backlog_short ? write.deadline_ - latency_ / 2 : get_latest_safe_start(write));
  };
  if (!backoff_.is_active()) admit_burst(limit);
  while (in_flight_bytes_ <= limit) {
    if (waiting_writes_.empty()) {
      if (late_writes_.empty()) return;
      Permit& write = late_writes_.back();
      if (write.deadline_ - now < get_min_remaining_time(write)) return;
      write.start_write();
    } else if (Permit& write = waiting_writes_.front(); is_late(write)) {
      late_writes_.splice(late_writes_.end(), waiting_writes_, waiting_writes_.begin());
    } else {
      write.start_write();
    }
  }
}

bool WriteWindow::can_drain_backlog(const Permit& write) const {
  const double bytes_per_second = decay_rate(sample_bytes_per_second_) + kAllowanceBytes;
  return !backoff_.is_active() && static_cast<double>(waiting_bytes_ + in_flight_bytes_) <=
                                      bytes_per_second * to_seconds(write.get_timeout());
}

TimePoint WriteWindow::get_latest_safe_start(const Permit& write) const {
  return write.arrival_time_ + (write.get_timeout() - latency_) / 3;
}

// The latency may be outdated, and a small write wastes little if it times out.
Duration WriteWindow::get_min_remaining_time(const Permit& write) const {
  if (backoff_.is_active()) return 2 * latency_;
  return std::min(latency_, write.get_timeout()) / (write.is_small_ ? 2 : 1);
}

// The limit follows this client's past rate, so a random burst exceeds it even below the target's
// capacity. Unlike an overload, a burst leaves a short backlog, which is sent while it can finish.
void WriteWindow::admit_burst(uint64_t limit) {
  while (!waiting_writes_.empty() && late_writes_.empty()) {
    Permit& write = waiting_writes_.front();
    const uint64_t other_bytes =
        in_flight_bytes_ + (can_drain_backlog(write) ? 0 : waiting_bytes_ - write.byte_count_);
    if (other_bytes > std::min(kMaxBurstFactor * (limit + write.byte_count_), max_bytes_) ||
        latency_ >
            std::min(kMaxBurstFactor * target_latency_, write.deadline_ - runtime_.get_time()))
      return;
    const TimePoint start_time = get_latest_safe_start(write);
    if (runtime_.get_time() < start_time) return runtime_.schedule_at(burst_timer_, start_time);
    write.start_write();
  }
}

void WriteWindow::record_sample(const Permit& write, Duration latency, bool has_succeeded) {
  const uint64_t round_trip_bytes = acknowledged_bytes_ - write.initial_acknowledged_bytes_;
  if (has_succeeded) {
    backoff_.record_success(write.get_timeout(), latency, write.start_time_ - sample_time_);
  } else if (in_flight_bytes_ == 0 && round_trip_bytes == 0 &&
             (write.follows_timeout_ || backoff_.is_active())) {
    backoff_.record_timeout(write.get_timeout());
  }
  latency_ = has_succeeded ? std::min(latency, sample_latency_) : std::max(latency, latency_);
  sample_time_ = write.start_time_ + latency;
  sample_latency_ = latency;
  is_sample_timeout_ = !has_succeeded;
  sample_bytes_per_second_ = static_cast<double>(round_trip_bytes) / to_seconds(latency + 1us);
  const double weight = static_cast<double>(write.byte_count_) /
                        static_cast<double>(std::max(write.byte_count_, round_trip_bytes));
  // A full window is refilled at every peak of its limit, so noise would lengthen the queue.
  mean_bytes_per_second_ = std::lerp(mean_bytes_per_second_, sample_bytes_per_second_,
                                     sample_time_ < slow_start_time_ ? weight : 1);
  adjust_allowance(weight);
  if (latency_ > target_latency_) slow_start_time_ = sample_time_ + write.get_timeout();

  const Duration pause = compute_pause(write, has_succeeded);
  if (pause <= 0s) return;
  is_pause_for_small_writes_ = write.is_small_;
  runtime_.schedule_at(pacing_timer_, sample_time_ + runtime_.add_jitter(pause));
}

// `weight` is the sample's fraction of one round trip.
void WriteWindow::adjust_allowance(double weight) {
  const double excess_ratio = to_seconds(latency_) / to_seconds(target_latency_) -
                              kShrinkLatencyRatio - kShrinkLatencyRatioStep * allowance_exponent_;
  allowance_exponent_ =
      std::clamp(allowance_exponent_ + weight * std::min(2 * excess_ratio, kMaxExponentIncrement),
                 0.0, kMaxAllowanceExponent);
}

// A limit below one write becomes a pause. The latency of a write with several stripes is mostly
// their own transfer.
Duration WriteWindow::compute_pause(const Permit& write, bool has_succeeded) const {
  if (backoff_.is_active()) return backoff_.get_pause();
  if (!has_succeeded || latency_ <= target_latency_ || write.byte_count_ > 2 * kMaxStripeLength)
    return 0s;
  const double excess =
      static_cast<double>(write.byte_count_) / static_cast<double>(compute_limit() + 1) - 1;
  // The next write can wait out the pause and still finish.
  return std::min(from_seconds(to_seconds(latency_) * excess),
                  (write.get_timeout() - sample_latency_) / 2);
}

WriteWindow::Permit::~Permit() {
  if (state_ == State::kWaiting) window_.waiting_bytes_ -= byte_count_;
  if (state_ == State::kInFlight) end_write(/*has_succeeded=*/false);
}

Task<Result<void>> WriteWindow::Permit::wait_for_admission(Deadline deadline) {
  if (state_ == State::kInFlight) {
    if (!is_measured_) start_measurement();
    co_return Result<void>{};
  }
  arrival_time_ = window_.runtime_.get_time();
  deadline_ = deadline;
  const uint64_t limit = window_.compute_limit();
  const bool is_paused =
      window_.pacing_timer_.is_scheduled() && (!is_small_ || window_.is_pause_for_small_writes_);
  const bool has_room =
      (window_.in_flight_bytes_ <= limit && !window_.admission_callback_.is_scheduled()) ||
      (is_small_ && window_.small_in_flight_bytes_ <= limit / kSmallShareDivisor);
  if (has_room && !is_paused) {
    start_write();
  } else {
    window_.wait_counter_.Increment();
    state_ = State::kWaiting;
    window_.waiting_bytes_ += byte_count_;
    window_.waiting_writes_.push_back(*this);
    if (window_.waiting_bytes_ == byte_count_)
      window_.runtime_.schedule_at(window_.burst_timer_, window_.get_latest_safe_start(*this));
    co_await admitted_.wait(deadline);
  }
  if (state_ == State::kInFlight) co_return Result<void>{};
  co_return make_error(ErrorCode::kOverloaded,
                       "the write was not sent before its deadline, because the earlier writes of "
                       "this client take {} ms",
                       window_.latency_ / 1ms);
}

void WriteWindow::Permit::start_write() {
  unlink();
  if (state_ == State::kWaiting) window_.waiting_bytes_ -= byte_count_;
  state_ = State::kInFlight;
  start_measurement();
  follows_timeout_ = window_.is_sample_timeout_;
  window_.in_flight_bytes_ += byte_count_;
  if (is_small_) window_.small_in_flight_bytes_ += byte_count_;
  admitted_.notify_one();
}

void WriteWindow::Permit::start_measurement() {
  is_measured_ = true;
  start_time_ = window_.runtime_.get_time();
  initial_acknowledged_bytes_ = window_.acknowledged_bytes_;
}

void WriteWindow::Permit::end_write(bool has_succeeded) {
  state_ = State::kIdle;
  window_.in_flight_bytes_ -= byte_count_;
  if (is_small_) window_.small_in_flight_bytes_ -= byte_count_;
  if (has_succeeded) window_.acknowledged_bytes_ += byte_count_;
  const Duration latency = window_.runtime_.get_time() - start_time_;
  // A quick failure says nothing about the queue.
  if (is_measured_ && window_.target_latency_ > 0s &&
      (has_succeeded || latency > window_.target_latency_)) {
    window_.record_sample(*this, latency, has_succeeded);
  }
  // The rate is known only once all writes of a batch have ended.
  if (window_.waiting_bytes_ > 0) window_.runtime_.schedule_when_idle(window_.admission_callback_);
}

}  // namespace quorumfs
