#include "io/process/cpu_load_monitor.h"

#include <ctime>

namespace quorumfs {
namespace {
constexpr Duration kMinSampleDuration = 100ms;
constexpr Duration kBusyPeriod = 1s;
}  // namespace

Duration get_process_cpu_time() {
  timespec cpu_time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu_time);
  return cpu_time.tv_sec * 1s + cpu_time.tv_nsec * 1ns;
}

bool CpuLoadMonitor::is_busy(TimePoint now) {
  if (const Duration duration = now - sample_start_time_; duration >= kMinSampleDuration) {
    const Duration cpu_time = get_cpu_time_();
    if (cpu_time - sample_start_cpu_time_ > duration / 4 * 3) busy_end_time_ = now + kBusyPeriod;
    sample_start_time_ = now;
    sample_start_cpu_time_ = cpu_time;
  }
  return now < busy_end_time_;
}

}  // namespace quorumfs
