#pragma once

#include <functional>
#include <memory>

#include "io/runtime/runtime.h"
#include "io/runtime/task.h"

namespace quorumfs {

// Runs computations over large buffers on worker threads, which start on first use. In a
// simulation, which has no threads, it runs them in the caller. It must outlive its tasks.
class ComputePool {
 public:
  // With a `max_thread_count` of 0, every computation runs in the caller.
  ComputePool(Runtime& runtime, size_t max_thread_count);
  ~ComputePool();

  // Runs `computation`, which processes about `byte_count` bytes; in the caller if a hand-off would
  // cost more. Cancellation waits for it to return, so it may refer to the caller's memory.
  Task<void> run_computation(size_t byte_count, std::function<void()> computation);
  // The same for a computation that is always worth a hand-off. Requires has_threads().
  Task<void> run_on_thread(std::function<void()> computation);
  bool has_threads() const { return workers_ != nullptr; }

 private:
  struct Workers;

  // Null without threads.
  std::unique_ptr<Workers> workers_;
};

}  // namespace quorumfs
