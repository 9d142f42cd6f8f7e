#pragma once

#include "common/result.h"
#include "io/runtime/runtime.h"
#include "io/runtime/task.h"

namespace quorumfs {

// For how long a caller that is not bound to the deadline of one write repeats it.
inline constexpr Duration kWriteRetryTimeout = 10s;

// Repeats `operation()`, with a short delay, while `should_retry(error)` holds for its error both
// before and after that delay.
template <typename Operation, typename Predicate>
auto retry_operation(Runtime& runtime, Operation operation, Predicate should_retry)
    -> decltype(operation()) {
  constexpr Duration kRetryDelay = 100ms;
  while (true) {
    auto result = co_await operation();
    if (result || !should_retry(result.error())) co_return result;
    co_await runtime.sleep_for(runtime.add_jitter(kRetryDelay));
    if (!should_retry(result.error())) co_return result;
  }
}

template <typename Write>
auto retry_while_overloaded(Runtime& runtime, Write write) -> decltype(write()) {
  const Deadline deadline = runtime.get_time() + kWriteRetryTimeout;
  return retry_operation(runtime, std::move(write), [&runtime, deadline](const Error& error) {
    return error.code == ErrorCode::kOverloaded && runtime.get_time() < deadline;
  });
}

}  // namespace quorumfs
