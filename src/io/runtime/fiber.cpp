#include "io/runtime/fiber.h"

#include <sanitizer/tsan_interface.h>

#include <boost/context/protected_fixedsize_stack.hpp>

#include "common/check.h"

namespace quorumfs {
namespace {

// Below the size of a huge page, so that only the used pages become resident.
constexpr size_t kStackBytes = 1 << 20;
constexpr bool kHasThreadSanitizer = __has_feature(thread_sanitizer);

}  // namespace

Fiber::Fiber(std::function<void()> function)
    : own_context_(std::allocator_arg, boost::context::protected_fixedsize_stack(kStackBytes),
                   [this, function = std::move(function)](boost::context::fiber&& caller) {
                     caller_context_ = std::move(caller);
                     function();
                     return std::move(caller_context_);
                   }),
      own_sanitizer_fiber_(kHasThreadSanitizer ? __tsan_create_fiber(0) : nullptr) {}

Fiber::~Fiber() {
  QFS_CHECK(!own_context_);
  if constexpr (kHasThreadSanitizer) __tsan_destroy_fiber(own_sanitizer_fiber_);
}

void Fiber::resume_execution() {
  if constexpr (kHasThreadSanitizer) {
    caller_sanitizer_fiber_ = __tsan_get_current_fiber();
    __tsan_switch_to_fiber(own_sanitizer_fiber_, 0);
  }
  own_context_ = std::move(own_context_).resume();
  if constexpr (kHasThreadSanitizer) __tsan_switch_to_fiber(caller_sanitizer_fiber_, 0);
}

void Fiber::suspend_execution() { caller_context_ = std::move(caller_context_).resume(); }

}  // namespace quorumfs
