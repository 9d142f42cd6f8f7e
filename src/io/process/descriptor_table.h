#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

namespace quorumfs {

// When a process with several threads doubles its descriptor table, the call waits for an RCU grace
// period, so an accept() would block the event loop for tens of milliseconds. With one thread it
// does not wait, and the table never shrinks.
inline void reserve_descriptor_table() {
  constexpr int64_t kMaxReservedCount = 16384;
  const int last_descriptor =
      static_cast<int>(std::min(kMaxReservedCount, ::sysconf(_SC_OPEN_MAX)) - 1);
  const int descriptor = ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_descriptor);
  if (descriptor >= 0) ::close(descriptor);
}

}  // namespace quorumfs
