#include "io/process/process_usage.h"

#include <fmt/core.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

namespace quorumfs {

ProcessUsage get_process_usage(pid_t process_id) {
  clockid_t clock = 0;
  timespec cpu_time{};
  if (clock_getcpuclockid(process_id, &clock) != 0 || clock_gettime(clock, &cpu_time) != 0) {
    return {};
  }
  uint64_t virtual_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process_id)) >> virtual_pages >> resident_pages;
  return {static_cast<double>(cpu_time.tv_sec) + static_cast<double>(cpu_time.tv_nsec) / 1e9,
          resident_pages * sysconf(_SC_PAGESIZE)};
}

}  // namespace quorumfs
