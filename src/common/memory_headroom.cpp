#include "common/memory_headroom.h"

#include <pthread.h>
#include <sys/mman.h>

#include <cerrno>
#include <new>
#include <system_error>

namespace quorumfs {
namespace {

// A thread for which glibc could not map an arena needs a whole page for each allocation.
constexpr size_t kHeadroomBytes = 4 << 20;

bool are_checks_enabled = false;

}  // namespace

void enable_headroom_checks() { are_checks_enabled = true; }

void check_heap_headroom() {
  if (!are_checks_enabled) return;
  void* const volatile memory = ::operator new(kHeadroomBytes);
  ::operator delete(memory);
}

void check_thread_headroom() {
  if (!are_checks_enabled) return;
  pthread_attr_t attributes;
  size_t stack_bytes = 0;
  pthread_attr_init(&attributes);
  pthread_attr_getstacksize(&attributes, &stack_bytes);
  pthread_attr_destroy(&attributes);
  const size_t length = stack_bytes + kHeadroomBytes;
  void* const memory =
      mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "new thread");
  munmap(memory, length);
}

}  // namespace quorumfs
