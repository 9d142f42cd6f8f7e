#pragma once

#include "common/token_bucket.h"
#include "io/runtime/runtime.h"
#include "io/runtime/task.h"

namespace quorumfs {

// Spaces transfers so that their mean rate stays within a limit. A limit of 0 is unlimited.
class RateLimiter {
 public:
  RateLimiter(Runtime& runtime, uint64_t bytes_per_second)
      : runtime_(runtime), bytes_(static_cast<double>(bytes_per_second), /*max_token_count=*/0) {}

  // Waits until `length` bytes may be transferred. Returns false at once, and reserves nothing, if
  // it would have to wait beyond `deadline`.
  Task<bool> acquire_bytes(uint64_t length, Deadline deadline = kNoDeadline) {
    const TimePoint now = runtime_.get_time();
    if (bytes_.get_available_time(now) > std::max(now, deadline)) co_return false;
    co_await runtime_.sleep_until(bytes_.reserve_tokens(now, static_cast<double>(length)));
    co_return true;
  }

 private:
  Runtime& runtime_;
  TokenBucket bytes_;
};

}  // namespace quorumfs
