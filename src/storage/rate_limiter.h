#pragma once

#include <algorithm>

#include "io/runtime.h"
#include "io/task.h"

namespace quorumfs {

// Spaces transfers so that their mean rate stays within a limit. A limit of 0 is unlimited.
class RateLimiter {
 public:
  RateLimiter(Runtime& runtime, uint64_t bytes_per_second)
      : runtime_(runtime), bytes_per_second_(static_cast<double>(bytes_per_second)) {}

  // Waits until `length` bytes may be transferred. Returns false at once, and reserves nothing, if
  // that is after `deadline`.
  Task<bool> acquire_bytes(uint64_t length, Deadline deadline = kNoDeadline) {
    if (bytes_per_second_ == 0) co_return true;
    const TimePoint start_time = std::max(next_start_time_, runtime_.get_time());
    if (start_time > deadline) co_return false;
    next_start_time_ = start_time + from_seconds(static_cast<double>(length) / bytes_per_second_);
    co_await runtime_.sleep_until(start_time);
    co_return true;
  }

 private:
  Runtime& runtime_;
  double bytes_per_second_;
  TimePoint next_start_time_;
};

}  // namespace quorumfs
