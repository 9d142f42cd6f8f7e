#pragma once

#include "common/time.h"

namespace quorumfs {

// A moving average that follows a rise within two samples, and a fall slowly.
class PeakLatency {
 public:
  // Returns 0 without a recent sample, so that a high value cannot outlast its cause.
  Duration get_value(TimePoint now) const { return now < expiry_time_ ? value_ : Duration(0); }

  void record_sample(Duration latency, TimePoint now) {
    const Duration value = get_value(now);
    value_ = value + (latency - value) / (latency > value ? kRiseDivisor : kFallDivisor);
    expiry_time_ = now + kLifetime;
  }

 private:
  static constexpr int kRiseDivisor = 2;
  static constexpr int kFallDivisor = 8;
  static constexpr Duration kLifetime = 5s;

  Duration value_{0};
  TimePoint expiry_time_;
};

}  // namespace quorumfs
