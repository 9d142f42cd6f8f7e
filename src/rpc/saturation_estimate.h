#pragma once

#include <algorithm>
#include <vector>

#include "io/runtime.h"

namespace quorumfs {

// Tells from the flags of recent responses whether a client's peers have more input than they can
// handle. See journal/overload.md.
class SaturationEstimate {
 public:
  // Up to `masked_peer_count` saturated peers do not count. Their share of the recent responses
  // cannot show that, because a saturated peer responds in batches.
  explicit SaturationEstimate(const Runtime& runtime, size_t masked_peer_count = 0)
      : runtime_(runtime), reports_(masked_peer_count + 1) {}

  // False without a recent flag, so that the estimate cannot outlast its cause.
  bool is_saturated() const {
    return saturated_share_ > kMinSaturatedShare &&
           runtime_.get_time() < reports_.back().expiry_time;
  }

  void record_response(uint64_t peer_id, bool is_peer_saturated) {
    if (is_peer_saturated) {
      record_report(peer_id);
    } else if (saturated_share_ < kNegligibleShare) {
      return;
    }
    saturated_share_ += (is_peer_saturated - saturated_share_) * kSampleWeight;
  }

 private:
  struct Report {
    uint64_t peer_id = 0;
    TimePoint expiry_time;
  };

  static constexpr double kSampleWeight = 1.0 / 8;
  static constexpr double kMinSaturatedShare = 0.3;
  // The decay ends here, above the subnormal numbers.
  static constexpr double kNegligibleShare = 0.01;
  static constexpr Duration kLifetime = 5s;

  void record_report(uint64_t peer_id) {
    const TimePoint now = runtime_.get_time();
    if (now >= reports_.front().expiry_time) saturated_share_ = 0;
    const auto replaced =
        std::ranges::find(reports_.begin(), reports_.end() - 1, peer_id, &Report::peer_id);
    std::rotate(reports_.begin(), replaced, replaced + 1);
    reports_.front() = {peer_id, now + kLifetime};
  }

  const Runtime& runtime_;
  double saturated_share_ = 0;
  // The last flags of distinct peers, newest first.
  std::vector<Report> reports_;
};

}  // namespace quorumfs
