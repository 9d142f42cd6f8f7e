#include "io/runtime/blocking_pool.h"

#include <utility>

#include "common/allocation_failure.h"
#include "common/memory_headroom.h"

namespace quorumfs {

BlockingPool::~BlockingPool() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  call_added_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void BlockingPool::submit(std::function<void()> call) {
  MutexLock lock(mutex_);
  calls_.push_back(std::move(call));
  const bool has_idle_thread = idle_thread_count_ >= calls_.size();
  lock.unlock();
  if (has_idle_thread || threads_.size() == max_thread_count_) {
    call_added_.notify_one();
    return;
  }
  try {
    check_thread_headroom();
    threads_.emplace_back([this] { run_until_allocation_failure([this] { run_calls(); }); });
  } catch (const std::system_error&) {
    // At the process's limit of threads, the call waits for an existing one or runs on this one.
    if (!threads_.empty()) return;
    lock.lock();
    const auto calls = std::exchange(calls_, {});
    lock.unlock();
    calls.front()();
  }
}

bool BlockingPool::is_idle() {
  const MutexLock lock(mutex_);
  return calls_.empty() && idle_thread_count_ == threads_.size();
}

void BlockingPool::run_calls() {
  while (true) {
    MutexLock lock(mutex_);
    ++idle_thread_count_;
    while (!is_stopping_ && calls_.empty()) call_added_.wait(lock);
    --idle_thread_count_;
    if (calls_.empty()) return;
    const std::function<void()> call = std::move(calls_.front());
    calls_.pop_front();
    lock.unlock();
    call();
  }
}

}  // namespace quorumfs
