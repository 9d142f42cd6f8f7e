#include "io/process/high_descriptors.h"

#include <sys/resource.h>

#include <algorithm>
#include <atomic>

#include "common/mutex.h"

namespace quorumfs {
namespace {

// Four sockets for each of several thousand nodes. The kernel's table grows to the highest number.
constexpr rlim_t kMaxDescriptorCount = 16384;

std::atomic<bool> is_enabled = false;
// No fork() finds it locked, because only event loops take it (see ForkLock).
Mutex limit_mutex;

rlim_t get_raised_limit(const rlimit& limit) {
  return std::clamp(kMaxDescriptorCount, limit.rlim_cur, limit.rlim_max);
}

}  // namespace

size_t enable_high_descriptors() {
  is_enabled = true;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return get_raised_limit(limit) - limit.rlim_cur / 2;
}

Descriptor move_above_soft_limit(Descriptor descriptor) {
  if (!is_enabled || descriptor.get_number() < 0) return descriptor;
  const MutexLock lock(limit_mutex);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised_limit{get_raised_limit(limit), limit.rlim_max};
  if (raised_limit.rlim_cur == limit.rlim_cur ||
      prlimit(0, RLIMIT_NOFILE, &raised_limit, &limit) != 0) {
    return descriptor;
  }
  Descriptor moved(
      ::fcntl(descriptor.get_number(), F_DUPFD_CLOEXEC, static_cast<int>(limit.rlim_cur)));
  // A limit that the application has set meanwhile stays.
  rlimit replaced_limit{};
  if (prlimit(0, RLIMIT_NOFILE, &limit, &replaced_limit) == 0 &&
      replaced_limit.rlim_cur != raised_limit.rlim_cur) {
    setrlimit(RLIMIT_NOFILE, &replaced_limit);
  }
  return std::move(moved.get_number() >= 0 ? moved : descriptor);
}

}  // namespace quorumfs
