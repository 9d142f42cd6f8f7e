#include "fuse/kernel/busy_poller.h"

#include <sched.h>

#include <fstream>

namespace quorumfs {
namespace {

constexpr Duration kCheckInterval = 100ms;

}  // namespace

bool has_idle_cores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return false;
  // The fourth field begins with the number of threads that are runnable now.
  std::ifstream fields("/proc/loadavg");
  std::string load_average;
  int runnable_count = 0;
  return fields >> load_average >> load_average >> load_average >> runnable_count &&
         2 * runnable_count <= CPU_COUNT(&cores);
}

void BusyPoller::start_polling() {
  if (period_ == 0s) return;
  const TimePoint now = runtime_.get_time();
  if (now >= next_check_time_) {
    next_check_time_ = now + kCheckInterval;
    has_idle_cores_ = check_idle_cores_();
  }
  if (!has_idle_cores_) return;
  end_time_ = now + period_;
  continue_polling();
}

// While a timer is due, the loop checks for input without blocking.
void BusyPoller::continue_polling() {
  if (const TimePoint now = runtime_.get_time(); now < end_time_) {
    runtime_.schedule_at(poll_callback_, now);
  }
}

}  // namespace quorumfs
