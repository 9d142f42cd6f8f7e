#pragma once

#include <algorithm>
#include <cstdint>

#include "common/time.h"

namespace quorumfs {

// Limits a client's read-ahead to what its link delivers in a short time. A longer queue would
// cause hedges and timeouts of the reads, which lengthen it further.
class ReadAheadLimit {
 public:
  explicit ReadAheadLimit(uint64_t max_bytes)
      : max_bytes_(max_bytes), limit_bytes_(std::min(max_bytes, kInitialBytes)) {}

  uint64_t get_limit_bytes() const { return limit_bytes_; }
  uint64_t get_delivered_bytes() const { return delivered_bytes_; }

  // `length` is 0 if the fetch has failed. `initial_bytes` is get_delivered_bytes() at its start.
  void record_fetch(uint64_t length, uint64_t initial_bytes, Duration latency) {
    delivered_bytes_ += length;
    limit_bytes_ += length;
    if (latency >= kMinSampleLatency) {
      const double round_trip_bytes = static_cast<double>(delivered_bytes_ - initial_bytes);
      limit_bytes_ = std::min(limit_bytes_,
                              static_cast<uint64_t>(round_trip_bytes * to_seconds(kTargetLatency) /
                                                    to_seconds(latency)));
    }
    limit_bytes_ = std::min(std::max(limit_bytes_, kMinBytes), max_bytes_);
  }

 private:
  // Below the time after which a read turns to parity.
  static constexpr Duration kTargetLatency = 250ms;
  // A faster fetch has waited in no long queue, and may be too short to show the link's rate.
  static constexpr Duration kMinSampleLatency = 50ms;
  static constexpr uint64_t kInitialBytes = 1 << 20;
  static constexpr uint64_t kMinBytes = 256 << 10;

  const uint64_t max_bytes_;
  uint64_t limit_bytes_;
  uint64_t delivered_bytes_ = 0;
};

}  // namespace quorumfs
