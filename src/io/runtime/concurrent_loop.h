#pragma once

#include <algorithm>
#include <cstddef>

#include "common/result.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// Runs the Task<void> `body(index)` for each index below `count` concurrently, and waits for all.
template <typename Body>
Task<void> run_concurrently(size_t count, Body body) {
  TaskScope scope(Runtime::get_current());
  for (size_t index = 0; index < count; ++index) scope.spawn(body(index));
  co_await scope.join();
}

// As run_concurrently(), in index order, with at most `concurrency` tasks in progress.
template <typename Body>
Task<void> run_with_concurrency(size_t count, size_t concurrency, Body body) {
  size_t next_index = 0;
  co_await run_concurrently(std::min(count, concurrency), [&](size_t) -> Task<void> {
    while (next_index < count) co_await body(next_index++);
  });
}

// As run_with_concurrency(), for a `body` that returns Task<Result<void>>. Starts no task after an
// error, and returns the last error.
template <typename Body>
Task<Result<void>> run_until_error(size_t count, size_t concurrency, Body body) {
  Result<void> outcome;
  co_await run_with_concurrency(count, concurrency, [&](size_t index) -> Task<void> {
    if (!outcome) co_return;
    if (Result<void> result = co_await body(index); !result) outcome = std::move(result);
  });
  co_return outcome;
}

}  // namespace quorumfs
