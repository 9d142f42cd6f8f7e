// Synchronization between the coroutines of one Runtime. Waiters resume from the runtime's queue,
// never inside the call that wakes them.
#pragma once

#include <cstdint>
#include <optional>

#include "io/runtime/runtime.h"
#include "io/runtime/task.h"

namespace quorumfs {

// A condition variable.
class WaitQueue {
 public:
  class Awaiter final : public WorkItem {
   public:
    Awaiter(WaitQueue& queue, Deadline deadline) : queue_(queue), deadline_(deadline) {}

    bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> handle);
    bool await_resume() const { return is_notified_; }
    void run() override { handle_.resume(); }

   private:
    friend class WaitQueue;
    WaitQueue& queue_;
    Deadline deadline_;
    Runtime* runtime_ = nullptr;
    std::coroutine_handle<> handle_;
    bool is_notified_ = false;
  };

  // Resumes with true when notified, or with false at `deadline`.
  Awaiter wait(Deadline deadline = kNoDeadline) { return {*this, deadline}; }

  // Resumes once `predicate`, evaluated now and after each notification, holds or `deadline`
  // passes. Returns the last value of `predicate`.
  template <typename Predicate>
  Task<bool> wait_until(Predicate predicate, Deadline deadline = kNoDeadline) {
    while (!predicate()) {
      if (!co_await wait(deadline)) co_return predicate();
    }
    co_return true;
  }

  void notify_one();
  void notify_all();
  bool has_waiters() const { return !waiters_.empty(); }

 private:
  IntrusiveList<WorkItem> waiters_;
};

// A flag that is set once.
class Event {
 public:
  void set() {
    is_set_ = true;
    waiters_.notify_all();
  }
  bool is_set() const { return is_set_; }
  // Returns false if `deadline` passed first.
  Task<bool> wait(Deadline deadline = kNoDeadline) {
    return waiters_.wait_until([this] { return is_set_; }, deadline);
  }

 private:
  bool is_set_ = false;
  WaitQueue waiters_;
};

// A counting semaphore that serves waiters in arrival order. With one unit it is a mutex.
class Semaphore {
 public:
  // Returns its units when destroyed. Must not outlive the semaphore.
  class Permit {
   public:
    Permit(Semaphore& semaphore, uint64_t units) : semaphore_(&semaphore), units_(units) {}
    Permit(Permit&& other) noexcept
        : semaphore_(other.semaphore_), units_(std::exchange(other.units_, 0)) {}
    Permit& operator=(Permit&& other) noexcept {
      std::swap(semaphore_, other.semaphore_);
      std::swap(units_, other.units_);
      return *this;
    }
    ~Permit() {
      if (units_ > 0) semaphore_->release(units_);
    }

   private:
    Semaphore* semaphore_;
    uint64_t units_;
  };

  explicit Semaphore(uint64_t units) : available_units_(units) {}

  std::optional<Permit> try_acquire(uint64_t units = 1);
  // Returns nullopt if `deadline` passed first. `units` must not exceed the initial count.
  Task<std::optional<Permit>> acquire(uint64_t units = 1, Deadline deadline = kNoDeadline);
  uint64_t get_available_units() const { return available_units_; }

 private:
  struct Request : ListHook {
    uint64_t units = 0;
    std::optional<Permit> permit;
    WaitQueue granted;
  };

  void release(uint64_t units);

  uint64_t available_units_;
  IntrusiveList<Request> requests_;
};

}  // namespace quorumfs
