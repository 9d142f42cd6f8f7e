#pragma once

#include <algorithm>
#include <cstdint>

#include "common/latency_estimate.h"

namespace quorumfs {

// Spaces the writes of a busy journal on a machine with few cores. Back to back, their fixed cost
// takes most of a core, and lengthens every other queue. Counting a write as occupying one core, it
// limits them to an eighth of the machine. See journal/decisions/journal-pacing.md.
class WritePacer {
 public:
  explicit WritePacer(int core_count) : core_count_(core_count) {}

  // Call it once per write. Returns the minimum time from its start to that of the next.
  Duration choose_interval(uint64_t record_count, size_t batch_bytes) {
    small_batch_count_ = record_count < kMinRecordCount ? small_batch_count_ + 1 : 0;
    if (core_count_ >= kShareDivisor || small_batch_count_ >= kMaxSmallBatchCount ||
        batch_bytes > kMaxBatchBytes) {
      return 0s;
    }
    return std::min(write_duration_.get_mean() * kShareDivisor / core_count_, kMaxInterval);
  }

  // Call it once per write that has no interval. Returns the maximum time for which input should
  // stay unread during the write. It could only join the next one, and each arrival would wake a
  // thread.
  Duration choose_input_delay(uint64_t record_count, size_t batch_bytes) {
    single_record_batch_count_ = record_count == 1 ? single_record_batch_count_ + 1 : 0;
    const Duration write_duration = write_duration_.get_mean();
    if (single_record_batch_count_ >= kMaxSmallBatchCount || write_duration < kMinDeferredWrite ||
        batch_bytes + record_count * kDatagramOverheadBytes > kMaxDeferredBytes) {
      return 0s;
    }
    return std::max(4 * write_duration, kMaxInterval);
  }

  void record_write(Duration duration) {
    write_duration_.record_sample(std::min(duration, kMaxInterval));
  }

 private:
  static constexpr int kShareDivisor = 8;
  // A few writers that wait for their records would only be delayed.
  static constexpr uint64_t kMinRecordCount = 8;
  // Unpaced batches are small, so one small batch must not end the pacing.
  static constexpr uint64_t kMaxSmallBatchCount = 8;
  // The fixed cost is a small part of a longer write.
  static constexpr size_t kMaxBatchBytes = 512 << 10;
  static constexpr Duration kMaxInterval = 3ms;
  // Too little input arrives during a shorter write.
  static constexpr Duration kMinDeferredWrite = 100us;
  // The unread input of several writes must fit in a default socket buffer.
  static constexpr size_t kMaxDeferredBytes = 64 << 10;
  static constexpr size_t kDatagramOverheadBytes = 1 << 10;

  int core_count_;
  // Since the last batch of at least kMinRecordCount records.
  uint64_t small_batch_count_ = kMaxSmallBatchCount;
  uint64_t single_record_batch_count_ = kMaxSmallBatchCount;
  LatencyEstimate write_duration_{0s};
};

}  // namespace quorumfs
