#pragma once

#include <absl/cleanup/cleanup.h>

#include <optional>

#include "io/runtime/fiber.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// A part of an event loop's work that can block without blocking the loop. While one of its work
// items blocks, its other items wait, so state that only the strand uses needs no lock. Any other
// state can change during block_on_task().
//
// A coroutine is in the strand if run_task() or a TaskScope of the strand started it. The clock,
// random numbers, metrics and order of execution are those of the parent.
class Strand final : public Runtime {
 public:
  // `unblock_handler` is called after each item that has blocked, before any other item runs.
  Strand(Runtime& parent, std::function<void()> unblock_handler);
  // Requires !is_blocked().
  ~Strand() override;

  // Starts `task` at once, unless the strand is busy. Cancellation calls finish_blocked_item().
  template <typename T>
  Task<T> run_task(Task<T> task) {
    if (is_current()) co_return co_await task;
    std::optional<T> result;
    TaskScope scope(*this);
    absl::Cleanup prepare_cancellation = [this] { finish_blocked_item(); };
    scope.spawn_immediately(detail::store_result(std::move(task), result));
    if (!result) co_await scope.join();
    std::move(prepare_cancellation).Cancel();
    co_return std::move(*result);
  }

  // Blocks the calling item while `task` runs in the parent. Returns false if that was cancelled,
  // or if the caller is not in the strand.
  bool block_on_task(Task<void> task);
  // Runs a blocked item to its end, during which block_on_task() returns false. Call it before
  // destroying a coroutine of the strand from outside it.
  void finish_blocked_item();

  // True if an item is suspended in block_on_task(), so that the strand's state is inconsistent.
  bool is_blocked() const { return block_start_time_.has_value(); }
  // True if items have queued while the strand was blocked, and have not run yet.
  bool has_waiting_items() const { return !waiting_items_.empty(); }
  Duration get_blocked_duration() const {
    return is_blocked() ? get_time() - *block_start_time_ : 0s;
  }

  void run_work_item(WorkItem& item) override;
  TimePoint get_time() const override { return parent_.get_time(); }
  int64_t get_wall_time_ns() const override { return parent_.get_wall_time_ns(); }

 private:
  // The parent receives all such requests.
  void request_wakeup(TimePoint) override {}
  void resume_fiber();
  void run_waiting_items();
  Task<void> unblock_after_task(Task<void> task);

  Runtime& parent_;
  std::function<void()> unblock_handler_;
  IntrusiveList<WorkItem> waiting_items_;
  // An item runs or is blocked.
  bool is_busy_ = false;
  bool has_item_blocked_ = false;
  bool is_finishing_item_ = false;
  bool is_stopping_ = false;
  std::optional<TimePoint> block_start_time_;
  Callback resume_callback_{[this] { resume_fiber(); }};
  TaskScope blocking_task_{parent_};
  Fiber fiber_;
};

}  // namespace quorumfs
