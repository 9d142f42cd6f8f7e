#pragma once

#include <optional>
#include <vector>

#include "io/runtime/runtime.h"
#include "io/runtime/sync.h"
#include "io/runtime/task.h"

namespace quorumfs {

// Owns concurrent tasks and cancels the unfinished ones when it is destroyed. Declare it after
// the members or locals that its tasks use. A task must not destroy or cancel its own scope.
class TaskScope {
 public:
  explicit TaskScope(Runtime& runtime) : runtime_(runtime) {}
  TaskScope(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Starts `task` from the runtime's queue, in spawn order.
  void spawn(Task<void> task);
  // Starts `task` with Runtime::run_work_item().
  void spawn_immediately(Task<void> task);
  void cancel_all();
  // Waits until no task is left. Returns false if `deadline` passed first.
  Task<bool> join(Deadline deadline = kNoDeadline);
  size_t get_task_count() const { return task_count_; }

 private:
  struct Membership : ListHook {
    std::coroutine_handle<> handle;
  };
  struct RootTask;

  RootTask run_root_task(Task<void> task);

  Runtime& runtime_;
  IntrusiveList<Membership> members_;
  size_t task_count_ = 0;
  WaitQueue became_empty_;
};

namespace detail {
template <typename T>
Task<void> store_result(Task<T> task, std::optional<T>& result) {
  result.emplace(co_await task);
}
}  // namespace detail

// Runs `tasks` concurrently and returns their results in order.
template <typename T>
Task<std::vector<T>> run_all(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  TaskScope scope(Runtime::get_current());
  for (size_t i = 0; i < tasks.size(); ++i) {
    scope.spawn(detail::store_result(std::move(tasks[i]), slots[i]));
  }
  co_await scope.join();
  std::vector<T> results;
  results.reserve(slots.size());
  for (std::optional<T>& slot : slots) results.push_back(std::move(*slot));
  co_return results;
}

// Returns the result of `task`, or cancels it and returns nullopt at `deadline`.
template <typename T>
Task<std::optional<T>> run_with_deadline(Task<T> task, Deadline deadline) {
  std::optional<T> result;
  TaskScope scope(Runtime::get_current());
  scope.spawn(detail::store_result(std::move(task), result));
  co_await scope.join(deadline);
  co_return std::move(result);
}

}  // namespace quorumfs
