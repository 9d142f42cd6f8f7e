#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "raft/decaying_duration.h"

namespace quorumfs::raft {

// Averages how long one follower takes to acknowledge an append, with one sample at a time.
class ResponseTimer {
 public:
  // `last_index` is 0 for an append without entries.
  void record_append(uint64_t sequence, uint64_t last_index, TimePoint now) {
    if (!sample_) sample_ = {sequence, last_index, now};
  }

  void record_response(uint64_t sequence, uint64_t durable_index, TimePoint now) {
    if (!sample_ || sequence < sample_->sequence || durable_index < sample_->last_index) return;
    const Duration duration = now - sample_->start_time;
    average_ += (duration - average_) / kSampleWeightDivisor;
    peak_.record_delay(duration, now);
    sample_.reset();
  }

  // Returns the average, or the age of the running sample if that is higher.
  Duration get_response_time(TimePoint now) const {
    return sample_ ? std::max(average_, now - sample_->start_time) : average_;
  }

  Duration get_peak_time(TimePoint now) const { return peak_.get_value(now); }

 private:
  struct Sample {
    uint64_t sequence;
    uint64_t last_index;
    TimePoint start_time;
  };

  static constexpr int kSampleWeightDivisor = 8;

  Duration average_{0};
  PeakDelay peak_;
  std::optional<Sample> sample_;
};

}  // namespace quorumfs::raft
