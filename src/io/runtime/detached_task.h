#pragma once

#include <memory>
#include <optional>

#include "io/runtime/sync.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// Runs `task` in `scope` and returns its result, or nullopt at `deadline`. Neither that nor the
// cancellation of the caller cancels `task`, so it must own its arguments. Cancelling a Disk::run()
// would block the event loop until the disk responds.
template <typename T>
Task<std::optional<T>> run_in_scope(TaskScope& scope, Task<T> task,
                                    Deadline deadline = kNoDeadline) {
  struct Outcome {
    std::optional<T> result;
    Event finished;
  };
  const auto complete_task = +[](Task<T> operation, std::shared_ptr<Outcome> state) -> Task<void> {
    state->result = co_await operation;
    state->finished.set();
  };
  const auto outcome = std::make_shared<Outcome>();
  scope.spawn(complete_task(std::move(task), outcome));
  if (!co_await outcome->finished.wait(deadline)) co_return std::nullopt;
  co_return std::move(outcome->result);
}

}  // namespace quorumfs
