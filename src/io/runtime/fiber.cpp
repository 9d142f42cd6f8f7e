#include "io/runtime/fiber.h"

#include <sanitizer/common_interface_defs.h>
#include <sanitizer/tsan_interface.h>

#include <boost/context/protected_fixedsize_stack.hpp>

#include "common/check.h"

namespace quorumfs {
namespace {

// Below the size of a huge page, so that only the used pages become resident.
constexpr size_t kStackBytes = 1 << 20;
constexpr bool kHasThreadSanitizer = __has_feature(thread_sanitizer);
// It keeps local variables on a fake stack, which ends with its thread unless a fiber owns it.
constexpr bool kHasAddressSanitizer = __has_feature(address_sanitizer);

}  // namespace

Fiber::Fiber(std::function<void()> function)
    : own_sanitizer_fiber_(kHasThreadSanitizer ? __tsan_create_fiber(0) : nullptr) {
  boost::context::protected_fixedsize_stack allocator(kStackBytes);
  const boost::context::stack_context stack = allocator.allocate();
  own_stack_ = {static_cast<char*>(stack.sp) - stack.size, stack.size};
  own_context_ = boost::context::fiber(
      std::allocator_arg, boost::context::preallocated(stack.sp, stack.size, stack), allocator,
      [this, function = std::move(function)](boost::context::fiber&& caller) {
        finish_switch_from_caller(/*fake_stack=*/nullptr);
        caller_context_ = std::move(caller);
        function();
        start_switch_to_caller(/*fake_stack=*/nullptr);
        return std::move(caller_context_);
      });
}

Fiber::~Fiber() {
  QFS_CHECK(!own_context_);
  if constexpr (kHasThreadSanitizer) __tsan_destroy_fiber(own_sanitizer_fiber_);
}

void Fiber::resume_execution() {
  if constexpr (kHasThreadSanitizer) {
    caller_sanitizer_fiber_ = __tsan_get_current_fiber();
    __tsan_switch_to_fiber(own_sanitizer_fiber_, 0);
  }
  void* fake_stack = nullptr;
  if constexpr (kHasAddressSanitizer) {
    __sanitizer_start_switch_fiber(&fake_stack, own_stack_.bottom, own_stack_.size);
  }
  own_context_ = std::move(own_context_).resume();
  if constexpr (kHasAddressSanitizer) __sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr);
  if constexpr (kHasThreadSanitizer) __tsan_switch_to_fiber(caller_sanitizer_fiber_, 0);
}

void Fiber::suspend_execution() {
  void* fake_stack = nullptr;
  start_switch_to_caller(&fake_stack);
  caller_context_ = std::move(caller_context_).resume();
  finish_switch_from_caller(fake_stack);
}

void Fiber::start_switch_to_caller(void** fake_stack) const {
  if constexpr (kHasAddressSanitizer) {
    __sanitizer_start_switch_fiber(fake_stack, caller_stack_.bottom, caller_stack_.size);
  }
}

void Fiber::finish_switch_from_caller(void* fake_stack) {
  if constexpr (kHasAddressSanitizer) {
    __sanitizer_finish_switch_fiber(fake_stack, &caller_stack_.bottom, &caller_stack_.size);
  }
}

}  // namespace quorumfs
