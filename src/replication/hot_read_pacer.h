#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>

#include "common/token_bucket.h"
#include "io/runtime.h"

namespace quorumfs {

// Limits the rate at which a node serves reads of one object that many clients read, while the node
// also replicates writes. Closed-loop readers would otherwise take all of its event loop's idle
// time.
class HotReadPacer {
 public:
  // An object is hot once this many connections have read it in this period or the previous one.
  static constexpr size_t kMinHotConnectionCount = 32;
  static constexpr Duration kPeriod = 100ms;
  // Takes precedence over the rate, which bounds the queue.
  static constexpr Duration kMaxDelay = 100ms;

  // `max_reads_per_second` is per object, and 0 is unlimited. `get_write_count` is called once per
  // period; nothing is delayed in a period if its result is that of the previous call.
  HotReadPacer(Runtime& runtime, uint32_t max_reads_per_second,
               std::function<uint64_t()> get_write_count);

  // Counts a read, and returns how long it must wait. An `object_id` of 0 is never hot.
  Duration reserve_slot(uint64_t object_id, uint64_t connection_id);

 private:
  struct Object {
    TokenBucket rate_limiter;
    // The readers in this period, at most kMinHotConnectionCount.
    absl::InlinedVector<uint64_t, 2> connection_ids;
    bool is_hot = false;
  };

  void start_period(TimePoint now);

  Runtime& runtime_;
  const uint32_t max_reads_per_second_;
  const std::function<uint64_t()> get_write_count_;
  uint64_t write_count_ = 0;
  bool has_writes_ = false;
  TimePoint period_end_time_;
  // The objects that were read in this period, and those that were hot in the previous one.
  absl::flat_hash_map<uint64_t, Object> objects_;
};

}  // namespace quorumfs
