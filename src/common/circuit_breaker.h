#pragma once

#include "common/time.h"

namespace quorumfs {

// Open for a fixed time after each failure. Requests that were queued behind a failed one arrive in
// that time, and failing them at once keeps N of them from waiting for N timeouts.
class CircuitBreaker {
 public:
  explicit CircuitBreaker(Duration open_duration = 100ms) : open_duration_(open_duration) {}

  bool is_open(TimePoint now) const { return now < failure_time_ + open_duration_; }
  void record_failure(TimePoint now) { failure_time_ = now; }
  TimePoint get_failure_time() const { return failure_time_; }

 private:
  Duration open_duration_;
  TimePoint failure_time_ = TimePoint::min();
};

}  // namespace quorumfs
