#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>
#include <vector>

#include "common/mutex.h"
#include "io/runtime/cross_thread.h"

namespace quorumfs {

// Runs blocking calls. It adds a thread whenever none is idle, up to `max_thread_count`, so that a
// slow call does not delay the start of the next. Destruction waits for the submitted calls.
class BlockingPool {
 public:
  // Only the thread of `loop` may use the pool.
  BlockingPool(EventLoop& loop, size_t max_thread_count)
      : loop_(loop), max_thread_count_(max_thread_count) {}
  ~BlockingPool();

  // Returns the result of `call`, which still runs if the task is cancelled.
  template <typename Call, typename T = std::invoke_result_t<Call>>
  Task<T> run_call(Call call) {
    return wait_for_completion<T>(loop_, [this, call = std::move(call)](Completion<T> complete) {
      submit([call, complete = std::move(complete)] { complete(call()); });
    });
  }
  void submit(std::function<void()> call);
  // A pool that cannot create its first thread runs a call on the loop. Use this early if its calls
  // can wait for the loop.
  void start_first_thread() {
    submit([] {});
  }
  bool is_idle();

 private:
  void run_calls();

  EventLoop& loop_;
  const size_t max_thread_count_;
  std::vector<std::thread> threads_;
  std::condition_variable call_added_;
  Mutex mutex_;
  std::deque<std::function<void()>> calls_ ABSL_GUARDED_BY(mutex_);
  size_t idle_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace quorumfs
