#pragma once

#include <algorithm>

#include "io/runtime/runtime.h"

namespace quorumfs {

// Detects that this process has not been running, from a timer that fires late. A timeout that
// includes such a pause is no evidence against the peer.
class PauseDetector {
 public:
  explicit PauseDetector(Runtime& runtime) : runtime_(runtime) {}

  // Keeps the timer running until at least `end_time`.
  void monitor_until(TimePoint end_time) {
    end_time_ = std::max(end_time_, end_time);
    if (!timer_.is_scheduled()) start_timer();
  }

  // Covers only monitored time. It detects every pause of over twice kInterval.
  bool was_paused_since(TimePoint start_time) const {
    return resume_time_ > start_time || (timer_.is_scheduled() && is_timer_late());
  }

 private:
  static constexpr Duration kInterval = 200ms;

  bool is_timer_late() const { return runtime_.get_time() > due_time_ + kInterval; }

  void start_timer() {
    due_time_ = runtime_.get_time() + kInterval;
    runtime_.schedule_at(timer_, due_time_);
  }

  void handle_timer() {
    if (is_timer_late()) resume_time_ = runtime_.get_time();
    if (runtime_.get_time() < end_time_) start_timer();
  }

  Runtime& runtime_;
  TimePoint due_time_;
  TimePoint end_time_;
  TimePoint resume_time_;
  Callback timer_{[this] { handle_timer(); }};
};

}  // namespace quorumfs
