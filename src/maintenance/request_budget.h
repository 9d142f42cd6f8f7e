#pragma once

#include "common/token_bucket.h"
#include "io/runtime/runtime.h"
#include "io/runtime/task.h"

namespace quorumfs {

// Limits the rate of one kind of background request. It allows a burst of a quarter of a second.
class RequestBudget {
 public:
  explicit RequestBudget(double requests_per_second)
      : tokens_(requests_per_second, requests_per_second / 4) {}

  // Waits until one more request may be sent.
  Task<void> acquire_request() {
    Runtime& runtime = Runtime::get_current();
    const TimePoint now = runtime.get_time();
    const TimePoint start_time = tokens_.reserve_tokens(now);
    if (start_time > now) co_await runtime.sleep_until(start_time);
  }

 private:
  TokenBucket tokens_;
};

}  // namespace quorumfs
