// Lets a failed allocation end its thread instead of the process, which a library does not own.
// No task is exception-safe, so the objects of that thread must not be used or destroyed
// afterwards.
#pragma once

#include <cstdint>
#include <functional>

namespace quorumfs {

// Until this is called, a failed allocation terminates the process like any other exception.
void enable_allocation_failure_handling();
// The number of threads that a failed allocation has ended.
uint64_t get_failed_thread_count();

// Terminates the process unless the current exception is a std::bad_alloc and handling is enabled.
[[noreturn]] void rethrow_allocation_failure();
// Runs the main function of a thread.
void run_until_allocation_failure(const std::function<void()>& function);

}  // namespace quorumfs
