// Runs a function that refers to its caller's memory outside the event loop.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <functional>
#include <memory>
#include <mutex>

#include "io/runtime/event_loop.h"

namespace quorumfs {

// kLoopThreadIfIdle suits a function that mostly waits; see EventLoop::offer_blocking_call().
enum class JobThread { kOtherThread, kLoopThreadIfIdle };

// Runs `function` and waits for its end. submit(callable) passes it to another thread. Cancellation
// withdraws it, or blocks until it has returned. `loop` must outlive the submitted callable.
template <typename Submit>
Task<void> run_cancellable_job(EventLoop& loop, Submit submit, std::function<void()> function,
                               JobThread thread = JobThread::kOtherThread) {
  struct Job final : BlockingCall, std::enable_shared_from_this<Job> {
    Job(EventLoop& owner_loop, Submit& owner_submit) : loop(owner_loop), submit(owner_submit) {}

    void run_call() override {
      if (const std::lock_guard lock(mutex); function) function();
    }
    void complete_call() override { finished.set(); }
    void delegate_call() override {
      // After a cancellation, `submit` does not exist.
      if (!function) return;
      submit([job = this->shared_from_this()] {
        job->run_call();
        job->loop.post([job] { job->complete_call(); });
      });
    }

    EventLoop& loop;
    Submit& submit;
    // Held while `function` runs.
    std::mutex mutex;
    std::function<void()> function;
    Event finished;
  };
  const auto job = std::make_shared<Job>(loop, submit);
  job->function = std::move(function);
  const absl::Cleanup cancel_job = [&] {
    const std::lock_guard lock(job->mutex);
    job->function = nullptr;
  };
  if (thread == JobThread::kLoopThreadIfIdle) {
    loop.offer_blocking_call(job);
  } else {
    job->delegate_call();
  }
  co_await job->finished.wait();
}

}  // namespace quorumfs
