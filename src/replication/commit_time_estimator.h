#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "common/time.h"

namespace quorumfs {

// The round that would commit a new entry. Both fields are 0 if rounds are not slow.
struct RoundPrediction {
  // The remaining time of the running round.
  Duration start_delay{0};
  Duration round_duration{0};
};

// Predicts when a slow group would commit a new entry. A round lasts until the commit index
// advances. A follower syncs one batch at a time, so a new entry first waits for the running round.
class CommitTimeEstimator {
 public:
  // Call it after each change of the leader's indexes.
  void record_indexes(uint64_t commit_index, uint64_t last_index, TimePoint now) {
    if (std::exchange(commit_index_, commit_index) != commit_index && round_start_time_) {
      const Duration duration = now - *round_start_time_;
      const bool is_slow = duration >= kMinSlowRoundDuration;
      if (is_slow) overlapping_index_ = last_index;
      if (is_slow || commit_index > overlapping_index_)
        round_duration_ = std::min(duration, std::exchange(last_round_duration_, duration));
      round_start_time_.reset();
      round_end_time_ = now;
    }
    if (last_index > commit_index && !round_start_time_) round_start_time_ = now;
  }

  // Predicts a delay only if the last two rounds were slow and the last one is recent.
  RoundPrediction predict_round(TimePoint now) const {
    if (round_duration_ < kMinSlowRoundDuration) return {};
    if (round_start_time_)
      return {std::max(*round_start_time_ + round_duration_, now) - now, round_duration_};
    if (now >= round_end_time_ + kMaxIdleDuration) return {};
    return {.round_duration = round_duration_};
  }

  TimePoint estimate_commit_time(TimePoint now) const {
    const RoundPrediction prediction = predict_round(now);
    return now + prediction.start_delay + prediction.round_duration;
  }

 private:
  // Shorter rounds also occur in an overload, where they vary too much for a prediction.
  static constexpr Duration kMinSlowRoundDuration = 500ms;
  // Covers the retries of a refused commit. Only a new entry shows that the group is fast again.
  static constexpr Duration kMaxIdleDuration = 1s;

  uint64_t commit_index_ = 0;
  // The last index at the end of the last slow round. Some followers may have been syncing those
  // entries already, so their quick commit does not show that the group is fast.
  uint64_t overlapping_index_ = 0;
  // Set while an entry is uncommitted.
  std::optional<TimePoint> round_start_time_;
  TimePoint round_end_time_;
  Duration last_round_duration_{0};
  // The shorter one of the last two rounds, because a single stall predicts nothing.
  Duration round_duration_{0};
};

}  // namespace quorumfs
