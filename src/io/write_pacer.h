#pragma once

#include <algorithm>
#include <cstdint>

#include "common/latency_estimate.h"

namespace quorumfs {

// Spaces the writes of a busy journal. Back to back, their fixed cost takes all the disk and
// processor time that it can get, and lengthens every other queue of the machine. A journal with
// few concurrent records or with long batches is not paced. See journal/journal-pacing.md.
class WritePacer {
 public:
  // Returns the minimum time from the start of this write to that of the next.
  Duration get_interval(uint64_t record_count, size_t batch_bytes) const {
    if (record_count < kMinRecordCount || batch_bytes > kMaxBatchBytes) return 0s;
    return std::min(kIntervalFactor * write_duration_.get_mean(), kMaxInterval);
  }

  void record_write(Duration duration) {
    write_duration_.record_sample(std::min(duration, kMaxInterval));
  }

 private:
  static constexpr uint64_t kMinRecordCount = 4;
  static constexpr size_t kMaxBatchBytes = 512 << 10;
  static constexpr int kIntervalFactor = 4;
  static constexpr Duration kMaxInterval = 8ms;

  LatencyEstimate write_duration_{0s};
};

}  // namespace quorumfs
