#pragma once

#include "common/result.h"
#include "io/runtime.h"
#include "io/task.h"

namespace quorumfs {

// Repeats `write()` for up to 10 s while it fails with kOverloaded. Such a write was not applied,
// so this is safe for appends too. For callers that are not bound to the deadline of one write.
template <typename Write>
auto retry_while_overloaded(Runtime& runtime, Write write) -> decltype(write()) {
  constexpr Duration kRetryTimeout = 10s;
  constexpr Duration kRetryDelay = 100ms;
  const Deadline deadline = runtime.get_time() + kRetryTimeout;
  while (true) {
    auto result = co_await write();
    if (!has_error(result, ErrorCode::kOverloaded) || runtime.get_time() >= deadline) {
      co_return result;
    }
    co_await runtime.sleep_for(runtime.add_jitter(kRetryDelay));
  }
}

}  // namespace quorumfs
