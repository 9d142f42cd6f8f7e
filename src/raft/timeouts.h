#pragma once

#include <algorithm>
#include <utility>

#include "raft/options.h"

namespace quorumfs::raft {

// The configured timeouts, scaled to the group's typical round trip, so that a network or machines
// that are slow for every leader cause no elections. The leader measures the round trip and sends
// it to its followers.
class Timeouts {
 public:
  explicit Timeouts(const Options& options) : options_(options) {}

  Duration get_typical_round_trip() const { return typical_round_trip_; }
  void set_typical_round_trip(Duration round_trip) { typical_round_trip_ = round_trip; }

  // Follows the samples sooner, and has none of an earlier leader.
  Duration get_recent_round_trip() const { return recent_round_trip_; }
  void reset_recent_round_trip() { recent_round_trip_ = 0s; }

  void record_round_trip(Duration round_trip, TimePoint now) {
    const Duration interval = std::min(now - std::exchange(sample_time_, now), kMaxSampleInterval);
    const Duration sample = std::min(round_trip, scale_duration(kMaxSample));
    typical_round_trip_ +=
        (sample - typical_round_trip_) * (interval / 1us) / (kAveragingPeriod / 1us);
    recent_round_trip_ += (sample - recent_round_trip_) * (interval / 1us) / (kRecentPeriod / 1us);
  }

  // How long a voter ignores its leader's appends after a takeover request.
  Duration get_freeze_duration() const {
    return options_.takeover_timeout + 4 * typical_round_trip_;
  }
  Duration get_slow_leader_threshold() const {
    return scale_duration(options_.slow_leader_threshold);
  }

 private:
  // The configured values apply up to this round trip.
  static constexpr Duration kBaseRoundTrip = 5ms;
  static constexpr int kMaxScale = 8;
  static constexpr Duration kAveragingPeriod = 4s;
  static constexpr Duration kRecentPeriod = 1s;
  static constexpr Duration kMaxSample = 50ms;
  static constexpr Duration kMaxSampleInterval = 200ms;

  Duration scale_duration(Duration duration) const {
    const Duration round_trip =
        std::clamp(typical_round_trip_, kBaseRoundTrip, kMaxScale * kBaseRoundTrip);
    return duration * (round_trip / 1us) / (kBaseRoundTrip / 1us);
  }

  Options options_;
  Duration typical_round_trip_{0};
  Duration recent_round_trip_{0};
  TimePoint sample_time_;
};

}  // namespace quorumfs::raft
