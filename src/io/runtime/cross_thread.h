// Awaiting work that another thread performs.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "io/runtime/event_loop.h"

namespace quorumfs {

// Delivers one result to a waiting task. It may be called from any thread.
template <typename T>
using Completion = std::function<void(T)>;

// Calls `start` with a Completion<T>, and returns the value passed to it. After a cancellation the
// value is dropped. `loop`, which runs the caller, must outlive the call of the completion.
template <typename T, typename Start>
Task<T> wait_for_completion(EventLoop& loop, Start start) {
  struct State {
    std::optional<T> result;
    Event is_complete;
  };
  const auto state = std::make_shared<State>();
  start(Completion<T>([&loop, state](T result) {
    state->result.emplace(std::move(result));
    loop.post([state] { state->is_complete.set(); });
  }));
  co_await state->is_complete.wait();
  co_return std::move(*state->result);
}

}  // namespace quorumfs
