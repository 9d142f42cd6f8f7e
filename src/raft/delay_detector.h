#pragma once

#include <cstdint>
#include <optional>

#include "common/time.h"

namespace quorumfs::raft {

// Samples how long a counter takes to reach a target, one sample at a time.
class DelayDetector {
 public:
  // Does nothing while a sample is in progress.
  void start_sample(uint64_t target, TimePoint now) {
    if (target_ != 0) return;
    target_ = target;
    start_time_ = now;
  }

  // Returns the delay if `value` ends a sample.
  std::optional<Duration> report_progress(uint64_t value, TimePoint now, Duration threshold) {
    if (target_ == 0 || value < target_) return std::nullopt;
    slow_sample_count_ = now - start_time_ > threshold ? slow_sample_count_ + 1 : 0;
    target_ = 0;
    return now - start_time_;
  }

  // True after consecutive samples above the threshold, or during one that is far above it.
  bool is_slow(TimePoint now, Duration threshold) const {
    return slow_sample_count_ >= kSlowSampleLimit ||
           (target_ != 0 && now - start_time_ > kStallFactor * threshold);
  }

 private:
  static constexpr int kSlowSampleLimit = 2;
  static constexpr int kStallFactor = 10;

  uint64_t target_ = 0;
  TimePoint start_time_;
  int slow_sample_count_ = 0;
};

}  // namespace quorumfs::raft
