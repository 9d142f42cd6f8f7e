#pragma once

#include <algorithm>

#include "common/time.h"

namespace quorumfs {

// The pause between a client's writes, for a target at which one write per client is too much.
//
// N clients with one write in flight form a closed queue: latency = N / capacity - pause. Adding
// the latency's excess over half the timeout to the pause therefore converges in one round.
class TimeoutBackoff {
 public:
  // With a `max_pause` of 0, it is never active.
  explicit TimeoutBackoff(Duration max_pause) : max_pause_(max_pause) {}

  // While true, the client must have at most one write in flight.
  bool is_active() const { return is_active_; }
  Duration get_pause() const { return std::max<Duration>(pause_, 0s); }

  // For a round trip in which all writes timed out.
  void record_timeout(Duration timeout) {
    pause_ = std::min(get_pause() + timeout / 4, max_pause_);
    pause_limit_ = is_active_ ? std::max(pause_limit_, pause_) : pause_;
    is_active_ = max_pause_ > 0s;
  }

  // `gap` is the time from the end of the previous write to the start of this one.
  void record_success(Duration timeout, Duration latency, Duration gap) {
    if (!is_active_) return;
    // A client that was idle for longer than its pause needs a shorter one.
    const Duration idle_time = std::max<Duration>(gap - get_pause(), 0s);
    pause_limit_ -= std::min(pause_limit_, timeout / kLimitDecayDivisor);
    pause_ = std::min(pause_ + latency - timeout / 2 - idle_time / kIdleTimeDivisor, pause_limit_);
    is_active_ = pause_ > -timeout * 3 / 4;
  }

 private:
  static constexpr int kIdleTimeDivisor = 5;
  static constexpr int kLimitDecayDivisor = 32;

  const Duration max_pause_;
  bool is_active_ = false;
  // It becomes negative before the backoff ends, so one fast response does not end it.
  Duration pause_{0};
  // The longest pause that timeouts have caused. Each success lowers it, so the pause also
  // ends if the latency is a fixed delay.
  Duration pause_limit_{0};
};

}  // namespace quorumfs
