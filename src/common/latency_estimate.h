#pragma once

#include "common/time.h"

namespace quorumfs {

// The smoothed mean and deviation of a latency, with the weights of TCP's retransmission timer
// (RFC 6298).
class LatencyEstimate {
 public:
  // `initial_mean` applies until the first sample.
  explicit LatencyEstimate(Duration initial_mean) : mean_(initial_mean) {}

  void record_sample(Duration latency) {
    if (!has_sample_) mean_ = latency;
    has_sample_ = true;
    deviation_ += (std::chrono::abs(latency - mean_) - deviation_) / 4;
    mean_ += (latency - mean_) / 8;
  }

  bool has_sample() const { return has_sample_; }
  Duration get_mean() const { return mean_; }
  // Few samples exceed it.
  Duration get_upper_bound() const { return mean_ + 4 * deviation_; }

 private:
  Duration mean_;
  Duration deviation_{0};
  bool has_sample_ = false;
};

}  // namespace quorumfs
