#pragma once

#include <boost/context/fiber.hpp>
#include <functional>

namespace quorumfs {

// Runs a function on a stack of its own, so that it can be suspended at any depth of calls. It may
// continue on another thread, so it must hold no mutex and no address of a thread_local variable
// while it is suspended.
class Fiber {
 public:
  // `function` starts at the first resume_execution(), and must have returned before destruction.
  explicit Fiber(std::function<void()> function);
  Fiber(const Fiber&) = delete;
  ~Fiber();

  // Returns once the function has called suspend_execution() or returned.
  void resume_execution();
  // Only the function may call it.
  void suspend_execution();

 private:
  struct StackRange {
    const void* bottom = nullptr;
    size_t size = 0;
  };

  // These notify AddressSanitizer. A null `fake_stack` means the last or the first switch.
  void start_switch_to_caller(void** fake_stack) const;
  void finish_switch_from_caller(void* fake_stack);

  boost::context::fiber own_context_;
  boost::context::fiber caller_context_;
  StackRange own_stack_;
  StackRange caller_stack_;
  // ThreadSanitizer's state for each of the two.
  void* own_sanitizer_fiber_;
  void* caller_sanitizer_fiber_ = nullptr;
};

}  // namespace quorumfs
