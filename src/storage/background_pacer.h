#pragma once

#include <array>

#include "common/token_bucket.h"
#include "io/runtime/sync.h"
#include "protocol/storage_methods.h"

namespace quorumfs {

// Rebalancing counts as kRepair, and merging as kCompaction.
enum class BackgroundClass { kBackfill, kRepair, kCompaction, kScrub };

// Gives the background work that a storage node starts its low priority. Its rate is inversely
// proportional to the mean number of client writes in progress per disk, down to a floor. Busy
// classes share it by weight. Without client writes, nothing is delayed.
class BackgroundPacer {
 public:
  // Per disk. On a saturated node, it still lets backfill and compaction keep up with the writes.
  static constexpr double kMinBytesPerSecond = 8 << 20;

  BackgroundPacer(Runtime& runtime, size_t disk_count);

  // Call it when a client's shard write ends.
  void record_client_write(TimePoint start_time);

  // Waits until the caller may read, receive and send `byte_count` bytes in total. Returns false,
  // and reserves nothing, if it would have to wait beyond `deadline`.
  Task<bool> acquire_bytes(BackgroundClass work_class, uint64_t byte_count, double urgency = 0,
                           Deadline deadline = kNoDeadline);
  // Returns the `byte_count` that divisible work should not exceed at the present load.
  uint64_t get_burst_bytes();
  // True if each disk has a client write in progress on average. Optional work should then wait.
  bool is_node_busy();

 private:
  struct ClassState {
    // Only its holder has a reservation, so a change of the load soon takes effect.
    Semaphore mutex{1};
    // A token is a second.
    TokenBucket seconds{/*tokens_per_second=*/1, /*max_token_count=*/0};
  };

  void update_concurrency(TimePoint now);
  double get_seconds_per_byte();

  Runtime& runtime_;
  const double disk_count_;
  prometheus::Counter& write_seconds_counter_;
  prometheus::Counter& delay_seconds_counter_;
  TimePoint window_start_time_;
  Duration window_write_time_{0};
  // The mean number of client writes in progress per disk, in the previous window.
  double concurrency_ = 0;
  TimePoint backlog_limit_start_time_ = TimePoint::min();
  std::array<ClassState, 4> classes_;
};

}  // namespace quorumfs
