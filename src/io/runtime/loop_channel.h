#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "io/runtime/event_loop.h"

namespace quorumfs {

// Passes functions from one event loop to another, in order. Those of one iteration of the source
// loop share one wakeup. Only the source loop uses it. Destruction drops unflushed functions.
class LoopChannel {
 public:
  LoopChannel(EventLoop& source_loop, EventLoop& target_loop)
      : source_loop_(source_loop), target_loop_(target_loop) {}

  void post_function(std::function<void()> function) {
    functions_.push_back(std::move(function));
    source_loop_.schedule_when_idle(flush_callback_);
  }

  void flush_functions() {
    if (functions_.empty()) return;
    target_loop_.post([functions = std::exchange(functions_, {})]() mutable {
      for (auto& function : functions) std::exchange(function, nullptr)();
    });
  }

 private:
  EventLoop& source_loop_;
  EventLoop& target_loop_;
  std::vector<std::function<void()>> functions_;
  Callback flush_callback_{[this] { flush_functions(); }};
};

}  // namespace quorumfs
