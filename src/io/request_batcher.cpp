#include "io/request_batcher.h"

namespace quorumfs {
namespace {

// With fewer requests in flight, a batch would save too little to be worth any latency.
constexpr size_t kMinInFlightCount = 4;

}  // namespace

RequestBatcher::Request::~Request() {
  if (!is_linked()) return;
  --(expiry_time_ == kNoDeadline ? batcher_.waiting_count_ : batcher_.in_flight_count_);
  if (batcher_.waiting_count_ > 0) batcher_.runtime_.schedule_when_idle(batcher_.idle_callback_);
}

Task<void> RequestBatcher::Request::wait_until_sendable() {
  if (batcher_.max_delay_ == 0s) co_return;
  batcher_.waiting_requests_.push_back(*this);
  ++batcher_.waiting_count_;
  batcher_.runtime_.schedule_when_idle(batcher_.idle_callback_);
  co_await batcher_.batch_started_.wait();
}

void RequestBatcher::start_batch_if_due() {
  const TimePoint now = runtime_.get_time();
  for (; in_flight_count_ > 0 && in_flight_requests_.front().expiry_time_ <= now;
       --in_flight_count_) {
    in_flight_requests_.pop_front();
  }
  if (in_flight_count_ >= kMinInFlightCount && waiting_count_ < in_flight_count_) {
    return runtime_.schedule_at(expiry_timer_, in_flight_requests_.front().expiry_time_);
  }
  expiry_timer_.cancel();
  for (Request& request : waiting_requests_) request.expiry_time_ = now + max_delay_;
  in_flight_requests_.splice(in_flight_requests_.end(), waiting_requests_);
  in_flight_count_ += std::exchange(waiting_count_, 0);
  batch_started_.notify_all();
}

}  // namespace quorumfs
