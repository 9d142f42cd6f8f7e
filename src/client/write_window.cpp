#include "client/write_window.h"

#include <algorithm>

namespace quorumfs {
namespace {

// Small writes overtake the waiting ones while they hold less than this fraction of the limit.
constexpr uint64_t kSmallShareDivisor = 4;

}  // namespace

WriteWindow::WriteWindow(Runtime& runtime, Duration target_latency, uint64_t max_bytes)
    : runtime_(runtime),
      target_latency_(target_latency),
      max_bytes_(max_bytes),
      wait_counter_(runtime.get_metrics().get_counter("client_congestion_waits_total",
                                                      "Writes that waited for the write window")) {}

// It falls while nothing is acknowledged.
double WriteWindow::compute_bytes_per_second() const {
  return static_cast<double>(sample_bytes_) /
         to_seconds(runtime_.get_time() - sample_start_time_ + 1us);
}

uint64_t WriteWindow::compute_limit() const {
  if (target_latency_ == 0s) return max_bytes_;
  double limit = compute_bytes_per_second() * to_seconds(target_latency_) + kAllowanceBytes;
  if (sample_latency_ > target_latency_) {
    // A queue then grows only with the square root of the number of clients.
    limit *= to_seconds(target_latency_) / to_seconds(sample_latency_);
  } else if (late_writes_.empty()) {
    limit *= 2;  // Slow start.
  }
  return std::min(static_cast<uint64_t>(limit), max_bytes_);
}

// A late write is sent only if the window would otherwise stay unused, and the newest goes first.
// The time that the late writes no longer need becomes a margin for the others.
void WriteWindow::admit_waiting_writes() {
  if (waiting_writes_.empty() && late_writes_.empty()) return;
  const Duration margin = from_seconds(static_cast<double>(late_bytes_) /
                                       (compute_bytes_per_second() + kAllowanceBytes));
  const auto is_late = [&, now = runtime_.get_time()](const Permit& write) {
    const Duration max_wait = write.deadline_ - write.start_time_ - sample_latency_;
    return now - write.start_time_ > std::max(max_wait - margin, max_wait / 3);
  };
  for (const uint64_t limit = compute_limit(); in_flight_bytes_ <= limit;) {
    if (waiting_writes_.empty()) {
      if (late_writes_.empty()) return;
      late_writes_.back().start_write();
    } else if (Permit& write = waiting_writes_.front(); is_late(write)) {
      write.state_ = Permit::State::kLate;
      late_bytes_ += write.byte_count_;
      late_writes_.splice(late_writes_.end(), waiting_writes_, waiting_writes_.begin());
    } else {
      write.start_write();
    }
  }
}

WriteWindow::Permit::~Permit() {
  if (state_ == State::kLate) window_.late_bytes_ -= byte_count_;
  if (state_ == State::kInFlight) end_write(/*has_succeeded=*/false);
}

Task<Result<void>> WriteWindow::Permit::wait_for_admission(Deadline deadline) {
  if (state_ == State::kInFlight) co_return Result<void>{};
  const uint64_t limit = window_.compute_limit();
  const bool has_room = window_.in_flight_bytes_ <= limit ||
                        (is_small_ && window_.small_in_flight_bytes_ <= limit / kSmallShareDivisor);
  if (has_room && window_.runtime_.get_time() >= window_.backoff_end_time_) {
    start_write();
  } else {
    window_.wait_counter_.Increment();
    start_time_ = window_.runtime_.get_time();
    deadline_ = deadline;
    window_.waiting_writes_.push_back(*this);
    co_await admitted_.wait(deadline);
  }
  if (state_ == State::kInFlight) co_return Result<void>{};
  co_return make_error(ErrorCode::kOverloaded,
                       "the write was not sent before its deadline, because the earlier writes of "
                       "this client take {} ms",
                       window_.sample_latency_ / 1ms);
}

// If nothing was acknowledged during a whole write, even one write per client is too much. Some
// clients must then stay out, or all writes would miss their deadlines.
void WriteWindow::Permit::start_backoff_if_stalled() {
  const TimePoint now = window_.runtime_.get_time();
  if (window_.acknowledged_bytes_ > initial_acknowledged_bytes_ || window_.target_latency_ == 0s ||
      now - start_time_ < window_.target_latency_)
    return;
  window_.backoff_end_time_ = now + window_.runtime_.add_jitter(2 * (now - start_time_));
}

void WriteWindow::Permit::start_write() {
  unlink();
  if (state_ == State::kLate) window_.late_bytes_ -= byte_count_;
  state_ = State::kInFlight;
  start_time_ = window_.runtime_.get_time();
  initial_acknowledged_bytes_ = window_.acknowledged_bytes_;
  window_.in_flight_bytes_ += byte_count_;
  if (is_small_) window_.small_in_flight_bytes_ += byte_count_;
  admitted_.notify_one();
}

void WriteWindow::Permit::end_write(bool has_succeeded) {
  state_ = State::kIdle;
  window_.in_flight_bytes_ -= byte_count_;
  if (is_small_) window_.small_in_flight_bytes_ -= byte_count_;
  if (has_succeeded) window_.acknowledged_bytes_ += byte_count_;
  // A failure shows only that the latency is at least this.
  const Duration latency = window_.runtime_.get_time() - start_time_;
  if (has_succeeded || latency > window_.sample_latency_) {
    window_.sample_start_time_ = start_time_;
    window_.sample_latency_ = latency;
    window_.sample_bytes_ = window_.acknowledged_bytes_ - initial_acknowledged_bytes_;
  }
  window_.admit_waiting_writes();
}

}  // namespace quorumfs
