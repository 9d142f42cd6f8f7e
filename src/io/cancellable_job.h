// Runs a function that refers to its caller's memory on another thread.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <functional>
#include <memory>
#include <mutex>

#include "io/event_loop.h"

namespace quorumfs {

// Passes `function` to another thread with submit(callable), and waits for its end. Cancellation
// withdraws it, or blocks until it has returned. `loop` must outlive the submitted callable.
template <typename Submit>
Task<void> run_cancellable_job(EventLoop& loop, Submit submit, std::function<void()> function) {
  struct Job {
    // Held while `function` runs.
    std::mutex mutex;
    std::function<void()> function;
    Event finished;
  };
  const auto job = std::make_shared<Job>();
  job->function = std::move(function);
  const absl::Cleanup cancel_job = [&] {
    const std::lock_guard lock(job->mutex);
    job->function = nullptr;
  };
  submit([&loop, job] {
    if (const std::lock_guard lock(job->mutex); job->function) job->function();
    loop.post([job] { job->finished.set(); });
  });
  co_await job->finished.wait();
}

}  // namespace quorumfs
