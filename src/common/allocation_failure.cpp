#include "common/allocation_failure.h"

#include <atomic>
#include <exception>
#include <new>

namespace quorumfs {
namespace {

std::atomic<bool> is_handling_enabled = false;
std::atomic<uint64_t> failed_thread_count = 0;

}  // namespace

void enable_allocation_failure_handling() { is_handling_enabled = true; }

uint64_t get_failed_thread_count() { return failed_thread_count; }

void rethrow_allocation_failure() {
  try {
    throw;
  } catch (const std::bad_alloc&) {
    if (is_handling_enabled) throw;
    std::terminate();
  } catch (...) {
    std::terminate();
  }
}

void run_until_allocation_failure(const std::function<void()>& function) {
  // After dlopen(), the first use of the exception state allocates it, and aborts if that fails.
  [[maybe_unused]] const volatile int exception_count = std::uncaught_exceptions();
  // The same holds for this library's own thread-local variables.
  [[maybe_unused]] thread_local volatile bool has_local_storage = false;
  has_local_storage = true;
  try {
    function();
  } catch (const std::bad_alloc&) {
    if (!is_handling_enabled) std::terminate();
    ++failed_thread_count;
  }
}

}  // namespace quorumfs
