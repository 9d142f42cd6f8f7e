#pragma once

#include <absl/container/inlined_vector.h>

#include "io/sync.h"

namespace quorumfs {

// Keeps the reads of many clients from delaying the other work of a node.
class ReadScheduler {
 public:
  // A `max_replies_per_iteration` of 0 is unlimited.
  ReadScheduler(Runtime& runtime, uint32_t max_replies_per_iteration)
      : runtime_(runtime), max_replies_per_iteration_(max_replies_per_iteration) {}

  // Witnessed reads share no messages, so only a few connections at a time may send them.
  bool try_admit_witnessed_reader(uint64_t connection_id);

  // One barrier can release hundreds of reads, and each reply costs a system call. This passes
  // them in arrival order, a few per iteration of the event loop, so that input is handled in
  // between. Consecutive replies on one connection count as one. After a long iteration it passes
  // proportionally more, so that reads do not starve on a saturated node.
  Task<void> wait_for_reply_slot(uint64_t connection_id);

 private:
  struct Waiter : ListHook {
    uint64_t connection_id = 0;
    WaitQueue released;
  };
  static constexpr size_t kMaxWitnessedReaderCount = 4;

  bool try_take_reply_slot(uint64_t connection_id);
  void start_iteration();

  Runtime& runtime_;
  const uint32_t max_replies_per_iteration_;
  absl::InlinedVector<uint64_t, kMaxWitnessedReaderCount> witnessed_connection_ids_;
  TimePoint admission_end_time_;
  uint64_t free_slot_count_ = max_replies_per_iteration_;
  TimePoint exhaustion_time_;
  uint64_t last_connection_id_ = 0;
  IntrusiveList<Waiter> waiters_;
  Callback iteration_callback_{[this] { start_iteration(); }};
};

}  // namespace quorumfs
