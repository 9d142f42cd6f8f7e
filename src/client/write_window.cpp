#include "client/write_window.h"

#include <algorithm>
#include <cmath>

namespace quorumfs {
namespace {

// Small writes overtake the waiting ones while they hold less than this fraction of the limit.
constexpr uint64_t kSmallShareDivisor = 4;
// Applies below the target latency. After a step of the load, the queue exceeds the target by as
// much.
constexpr double kSlowStartGain = 1.7;
// The allowance starts to shrink at this multiple of the target latency, and settles at half its
// size for each further step. Clients that share a queue therefore get equal allowances.
constexpr double kBackoffLatencyRatio = 1.1;
constexpr double kBackoffLatencyRatioStep = 0.1;
constexpr double kMaxBackoffExponent = 6;
// The most that the exponent rises in one round trip.
constexpr double kMaxBackoffIncrement = 2;

}  // namespace

WriteWindow::WriteWindow(Runtime& runtime, Duration target_latency, uint64_t max_bytes)
    : runtime_(runtime),
      target_latency_(target_latency),
      max_bytes_(max_bytes),
      wait_counter_(runtime.get_metrics().get_counter("client_congestion_waits_total",
                                                      "Writes that waited for the write window")) {}

// It falls once nothing has been acknowledged for the target latency.
double WriteWindow::compute_bytes_per_second() const {
  const Duration sample_age = runtime_.get_time() - sample_time_;
  if (sample_age <= target_latency_) return sample_bytes_per_second_;
  return sample_bytes_per_second_ * to_seconds(target_latency_) / to_seconds(sample_age);
}

uint64_t WriteWindow::compute_limit() const {
  if (target_latency_ == 0s) return max_bytes_;
  const double target_bytes = compute_bytes_per_second() * to_seconds(target_latency_);
  const double allowance = kAllowanceBytes * std::exp2(-backoff_exponent_);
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
  const Duration drain_time = from_seconds(static_cast<double>(waiting_bytes_ + in_flight_bytes_) /
                                           (compute_bytes_per_second() + kAllowanceBytes));
  const auto is_late = [&](const Permit& write) {
    const Duration timeout = write.get_timeout();
    const Duration max_wait =
        drain_time <= timeout ? timeout - latency_ / 2 : (timeout - latency_) / 3;
    return now - write.arrival_time_ > max_wait;
  };
  for (const uint64_t limit = compute_limit(); in_flight_bytes_ <= limit;) {
    if (waiting_writes_.empty()) {
      if (late_writes_.empty()) return;
      Permit& write = late_writes_.back();
      if (write.deadline_ - now <
          std::min(latency_, write.get_timeout()) / (write.is_small_ ? 2 : 1))
        return;
      write.start_write();
    } else if (Permit& write = waiting_writes_.front(); is_late(write)) {
      late_writes_.splice(late_writes_.end(), waiting_writes_, waiting_writes_.begin());
    } else {
      write.start_write();
    }
  }
}

void WriteWindow::record_sample(const Permit& write, Duration latency, bool has_succeeded) {
  const uint64_t round_trip_bytes = acknowledged_bytes_ - write.initial_acknowledged_bytes_;
  latency_ = has_succeeded ? std::min(latency, sample_latency_) : std::max(latency, latency_);
  sample_time_ = write.start_time_ + latency;
  sample_latency_ = latency;
  sample_bytes_per_second_ = static_cast<double>(round_trip_bytes) / to_seconds(latency + 1us);
  adjust_allowance(static_cast<double>(write.byte_count_) /
                   static_cast<double>(std::max(write.byte_count_, round_trip_bytes)));
  if (latency_ <= target_latency_) return;

  slow_start_time_ = sample_time_ + write.get_timeout();
  pace_next_write(write, has_succeeded);
}

// `weight` is the sample's fraction of one round trip.
void WriteWindow::adjust_allowance(double weight) {
  const double excess_ratio = to_seconds(latency_) / to_seconds(target_latency_) -
                              kBackoffLatencyRatio - kBackoffLatencyRatioStep * backoff_exponent_;
  backoff_exponent_ =
      std::clamp(backoff_exponent_ + weight * std::min(2 * excess_ratio, kMaxBackoffIncrement), 0.0,
                 kMaxBackoffExponent);
}

// Where even one write per client is too much, all would miss their deadlines. A limit below one
// write therefore becomes a pause.
void WriteWindow::pace_next_write(const Permit& write, bool has_succeeded) {
  // After a success, the next write can wait out the pause and still finish. One timeout of a small
  // write can be a failover, so only repeated ones cause a pause.
  const double timeout = to_seconds(write.get_timeout());
  const double failure_pause = timeout *
                               (backoff_exponent_ - (write.is_small_ ? kMaxBackoffIncrement : 0)) /
                               kMaxBackoffExponent;
  const double max_pause =
      has_succeeded ? (timeout - to_seconds(sample_latency_)) / 2 : failure_pause;
  is_pause_for_small_writes_ = write.is_small_;
  const double excess =
      static_cast<double>(write.byte_count_) / static_cast<double>(compute_limit() + 1) - 1;
  const Duration pause = from_seconds(std::min(to_seconds(latency_) * excess, max_pause));
  if (pause > 0s)
    runtime_.schedule_at(pacing_timer_, runtime_.get_time() + runtime_.add_jitter(pause));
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
