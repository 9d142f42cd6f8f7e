#pragma once

#include <algorithm>
#include <cmath>

#include "common/time.h"

namespace quorumfs::raft {

// A measurement that halves every `half_life`, so it stays a lower bound without being repeated.
class DecayingDuration {
 public:
  explicit DecayingDuration(Duration half_life = 4s)
      : steps_per_half_life_(static_cast<double>(half_life / kStepDuration)) {}

  // Changes in steps, so that deadlines derived from it are stable.
  Duration get_value(TimePoint now) const {
    const int64_t step_count = (now - update_time_) / kStepDuration;
    if (step_count == 0) return value_;
    return from_seconds(to_seconds(value_) * std::exp2(-step_count / steps_per_half_life_));
  }

  void set_value(Duration value, TimePoint now) {
    value_ = value;
    update_time_ = now;
  }

  void raise_value(Duration value, TimePoint now) {
    if (value > get_value(now)) set_value(value, now);
  }

 private:
  static constexpr Duration kStepDuration = 250ms;

  double steps_per_half_life_;
  Duration value_{0};
  TimePoint update_time_;
};

// The longest recent delay. Short ones are remembered for longer, because a virtual machine has
// them again and again, at intervals of seconds.
class PeakDelay {
 public:
  Duration get_value(TimePoint now) const {
    return std::max(recent_peak_.get_value(now), recurring_peak_.get_value(now));
  }

  void record_delay(Duration delay, TimePoint now) {
    recent_peak_.raise_value(std::min(delay, kMaxRecentPeak), now);
    recurring_peak_.raise_value(std::min(delay, kMaxRecurringPeak), now);
  }

 private:
  // A longer stall says little about the next ones.
  static constexpr Duration kMaxRecentPeak = 200ms;
  static constexpr Duration kMaxRecurringPeak = 40ms;

  DecayingDuration recent_peak_;
  DecayingDuration recurring_peak_{/*half_life=*/30s};
};

}  // namespace quorumfs::raft
