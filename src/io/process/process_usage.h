#pragma once

#include <sys/types.h>

#include <cstdint>

namespace quorumfs {

struct ProcessUsage {
  double cpu_seconds = 0;
  uint64_t resident_bytes = 0;
};

// Returns zeros if the process has ended.
ProcessUsage get_process_usage(pid_t process_id);

}  // namespace quorumfs
