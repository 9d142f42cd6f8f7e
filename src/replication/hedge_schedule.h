#pragma once

#include <algorithm>

#include "common/ids.h"
#include "common/time.h"

namespace quorumfs {

// The delays between the attempts of a call to a Raft group, for the client's current latencies.
struct HedgeSchedule {
  static constexpr Duration kMinDelay = 15ms;
  static constexpr int kMeanLatencyFactor = 4;
  // Applies unless the group's latency is more than half of it.
  static constexpr Duration kMaxDelay = 100ms;
  static constexpr Duration kMaxDeferredDelay = 3s;

  // Stays above the mean latency of a saturated group, whose calls would otherwise all be hedged.
  Duration get_max_delay() const {
    return std::max(kMaxDelay, std::min(2 * std::max(mean_latency, peak_latency), attempt_timeout));
  }

  // Returns the delay after a call's first attempt.
  Duration get_first_delay() const { return get_doubled_delay(0); }

  // Returns the delay after a later attempt, which `outstanding_count` unanswered ones precede.
  // With four failed voters only the fifth may get a response, so they share `remaining_time`.
  Duration get_later_delay(int outstanding_count, Duration remaining_time) const {
    const Duration delay = get_doubled_delay(outstanding_count);
    const int remaining_count = kVoterCount / 2 + 1 - outstanding_count;
    if (remaining_count <= 1) return delay;
    return std::min(delay, std::max(kMaxDelay, remaining_time / remaining_count));
  }

  // Returns the least delay after an attempt that a saturated node may have deferred.
  static Duration get_deferred_delay(Duration remaining_time) {
    return std::min<Duration>(remaining_time / (kVoterCount / 2), kMaxDeferredDelay);
  }

  Duration get_doubled_delay(int doubling_count) const {
    const Duration delay =
        std::max({kMinDelay, kMeanLatencyFactor * mean_latency, 2 * peak_latency});
    return std::min(delay * (1 << std::min(doubling_count, 4)), get_max_delay());
  }

  // Of the group.
  Duration mean_latency;
  // See GroupClient::get_peak_latency().
  Duration peak_latency;
  Duration attempt_timeout;
};

}  // namespace quorumfs
