#include "io/runtime/batch_scheduler.h"

namespace quorumfs {
namespace {

// With fewer requests in flight, a batch would save too little to be worth any latency.
constexpr size_t kMinInFlightCount = 4;

}  // namespace

BatchScheduler::Request::~Request() {
  if (expiry_time_ != kNoDeadline) {
    // The limit keeps one slow request from delaying later ones.
    scheduler_.latency_.record_sample(
        std::min(scheduler_.runtime_.get_time() - start_time_, 4 * (expiry_time_ - start_time_)));
  }
  if (!is_linked()) return;
  --(expiry_time_ == kNoDeadline ? scheduler_.waiting_count_ : scheduler_.in_flight_count_);
  if (scheduler_.waiting_count_ > 0)
    scheduler_.runtime_.schedule_when_idle(scheduler_.idle_callback_);
}

Task<void> BatchScheduler::Request::wait_until_sendable() {
  if (scheduler_.max_delay_ == 0s) co_return;
  scheduler_.waiting_requests_.push_back(*this);
  ++scheduler_.waiting_count_;
  scheduler_.runtime_.schedule_when_idle(scheduler_.idle_callback_);
  co_await scheduler_.batch_started_.wait();
}

void BatchScheduler::start_batch_if_due() {
  const TimePoint now = runtime_.get_time();
  for (; in_flight_count_ > 0 && in_flight_requests_.front().expiry_time_ <= now;
       --in_flight_count_) {
    in_flight_requests_.pop_front();
  }
  if (in_flight_count_ >= kMinInFlightCount && waiting_count_ < in_flight_count_) {
    return runtime_.schedule_at(expiry_timer_, in_flight_requests_.front().expiry_time_);
  }
  expiry_timer_.cancel();
  for (Request& request : waiting_requests_) {
    request.start_time_ = now;
    request.expiry_time_ = now + std::max(max_delay_, latency_.get_mean() / 2);
  }
  in_flight_requests_.splice(in_flight_requests_.end(), waiting_requests_);
  in_flight_count_ += std::exchange(waiting_count_, 0);
  batch_started_.notify_all();
}

}  // namespace quorumfs
