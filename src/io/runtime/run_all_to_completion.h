#pragma once

#include <vector>

#include "common/result.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// Runs `tasks` concurrently until all have finished, and returns the first error in their order.
template <typename T>
Task<Result<void>> run_all_to_completion(std::vector<Task<Result<T>>> tasks) {
  for (Result<T>& result : co_await run_all(std::move(tasks))) {
    QFS_CO_RETURN_IF_ERROR(std::move(result));
  }
  co_return {};
}

}  // namespace quorumfs
