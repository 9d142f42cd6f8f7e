#pragma once

#include <cmath>

#include "common/time.h"

namespace quorumfs::raft {

// A measurement that halves every 4 s, so it stays a lower bound without being repeated.
class DecayingDuration {
 public:
  // Changes in steps, so that deadlines derived from it are stable.
  Duration get_value(TimePoint now) const {
    const int64_t step_count = (now - update_time_) / kStepDuration;
    if (step_count == 0) return value_;
    return from_seconds(to_seconds(value_) * std::exp2(-step_count / kStepsPerHalfLife));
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
  static constexpr double kStepsPerHalfLife = 16;

  Duration value_{0};
  TimePoint update_time_;
};

}  // namespace quorumfs::raft
