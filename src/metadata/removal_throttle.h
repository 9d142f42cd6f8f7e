#pragma once

#include <optional>

#include "common/token_bucket.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// Keeps the bulk removals of one partition from delaying its commits. Applying a removal reads
// several cold records on the event loop of every replica.
class RemovalThrottle {
 public:
  // `removals_per_second` applies while the partition has commits; 0 is unlimited.
  RemovalThrottle(Runtime& runtime, uint64_t removals_per_second);

  void record_commit() { last_commit_time_ = runtime_.get_time(); }
  // Each creation allows one more removal, so that short-lived files never accumulate.
  void record_creation() { rate_limiter_.add_tokens(1); }
  // Waits until the removal of `entry_count` entries may be proposed. Returns nullopt if `deadline`
  // passed first.
  Task<std::optional<Semaphore::Permit>> admit_removal(int entry_count, Deadline deadline);

 private:
  Runtime& runtime_;
  TokenBucket rate_limiter_;
  Semaphore slots_;
  TimePoint last_commit_time_;
};

}  // namespace quorumfs
