#pragma once

#include <cstdint>
#include <utility>

#include "common/time.h"

namespace quorumfs {

// Tells whether the rate of some events has risen in about the last 2 s.
class RateTrend {
 public:
  void record_events(uint64_t event_count, TimePoint now) {
    const double seconds = to_seconds(now - std::exchange(update_time_, now));
    recent_rate_ = (recent_rate_ * kRecentSeconds + event_count) / (kRecentSeconds + seconds);
    usual_rate_ = (usual_rate_ * kUsualSeconds + event_count) / (kUsualSeconds + seconds);
  }

  // True after a rise by half, plus `margin` events per second.
  bool is_rising(double margin = 0) const { return recent_rate_ > 1.5 * usual_rate_ + margin; }

 private:
  // The periods that the two rates average.
  static constexpr double kRecentSeconds = 0.2;
  static constexpr double kUsualSeconds = 2;

  TimePoint update_time_;
  double recent_rate_ = 0;
  double usual_rate_ = 0;
};

}  // namespace quorumfs
