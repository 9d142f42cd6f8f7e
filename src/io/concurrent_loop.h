#pragma once

#include <algorithm>
#include <cstddef>

#include "io/task_scope.h"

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

}  // namespace quorumfs
