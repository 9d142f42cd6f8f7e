#include "io/runtime/task_scope.h"

namespace quorumfs {

// The outermost coroutine of a spawned task. It frees itself when it finishes.
struct TaskScope::RootTask {
  struct promise_type final : WorkItem {
    promise_type(TaskScope& owner, Task<void>&) : scope(owner) {
      membership.handle = std::coroutine_handle<promise_type>::from_promise(*this);
      scope.members_.push_back(membership);
      ++scope.task_count_;
      scope.runtime_.schedule(*this);
    }
    ~promise_type() override {
      if (--scope.task_count_ == 0) scope.became_empty_.notify_all();
    }

    RootTask get_return_object() { return {*this}; }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { rethrow_allocation_failure(); }
    void run() override { membership.handle.resume(); }

    TaskScope& scope;
    Membership membership;
  };

  WorkItem& start_item;
};

TaskScope::RootTask TaskScope::run_root_task(Task<void> task) { co_await task; }

void TaskScope::spawn(Task<void> task) { run_root_task(std::move(task)); }

void TaskScope::spawn_immediately(Task<void> task) {
  WorkItem& start_item = run_root_task(std::move(task)).start_item;
  start_item.cancel();
  runtime_.run_work_item(start_item);
}

void TaskScope::cancel_all() {
  while (!members_.empty()) members_.back().handle.destroy();
}

Task<bool> TaskScope::join(Deadline deadline) {
  return became_empty_.wait_until([this] { return task_count_ == 0; }, deadline);
}

}  // namespace quorumfs
