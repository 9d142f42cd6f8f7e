#pragma once

#include <algorithm>

#include "io/runtime.h"

namespace quorumfs {

// Tells from the flags of recent responses whether a client's peers have more input than they can
// handle. One or two saturated nodes among a stripe's 14 do not count, because the quorum masks
// them. See journal/overload.md.
class SaturationEstimate {
 public:
  explicit SaturationEstimate(const Runtime& runtime) : runtime_(runtime) {}

  // False without a recent response, so that the estimate cannot outlast its cause.
  bool is_saturated() const {
    return saturated_share_ > kMinSaturatedShare && runtime_.get_time() < expiry_time_;
  }

  void record_response(bool is_responder_saturated) {
    // Until the first flag, a response costs no reading of the clock.
    if (!is_responder_saturated && saturated_share_ < kNegligibleShare) return;
    const TimePoint now = runtime_.get_time();
    if (now >= std::exchange(expiry_time_, now + kLifetime)) saturated_share_ = 0;
    saturated_share_ += (is_responder_saturated - saturated_share_) * kSampleWeight;
  }

 private:
  static constexpr double kSampleWeight = 1.0 / 8;
  static constexpr double kMinSaturatedShare = 0.3;
  static constexpr double kNegligibleShare = 0.01;
  static constexpr Duration kLifetime = 5s;

  const Runtime& runtime_;
  double saturated_share_ = 0;
  TimePoint expiry_time_;
};

}  // namespace quorumfs
