#pragma once

#include <coroutine>
#include <optional>
#include <utility>

#include "common/allocation_failure.h"

namespace quorumfs {

namespace detail {

template <typename T>
struct TaskResult {
  std::optional<T> value;

  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take_value() {}
};

}  // namespace detail

// A coroutine that starts when it is awaited. Destroying a suspended Task cancels it: its locals
// are destroyed and it never resumes. Every awaitable in this project allows that.
//
// A reference or view parameter must outlive the Task, so a Task that is spawned or stored takes
// its parameters by value. A coroutine lambda must not capture unless the lambda outlives the Task.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::TaskResult<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { rethrow_allocation_failure(); }

    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

}  // namespace quorumfs
