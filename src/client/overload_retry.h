#pragma once

#include "common/result.h"
#include "io/runtime.h"
#include "io/task.h"

namespace quorumfs {

// Repeats `write()` for up to 10 s while `is_retryable(code)` holds for its error. For appends, it
// may hold only for writes that were not applied. For callers that are not bound to the deadline of
// one write.
template <typename Write, typename Predicate>
auto retry_write(Runtime& runtime, Write write, Predicate is_retryable) -> decltype(write()) {
  constexpr Duration kRetryTimeout = 10s;
  constexpr Duration kRetryDelay = 100ms;
  const Deadline deadline = runtime.get_time() + kRetryTimeout;
  while (true) {
    auto result = co_await write();
    if (result || !is_retryable(result.error().code) || runtime.get_time() >= deadline) {
      co_return result;
    }
    co_await runtime.sleep_for(runtime.add_jitter(kRetryDelay));
  }
}

template <typename Write>
auto retry_while_overloaded(Runtime& runtime, Write write) -> decltype(write()) {
  return retry_write(runtime, std::move(write),
                     [](ErrorCode code) { return code == ErrorCode::kOverloaded; });
}

}  // namespace quorumfs
