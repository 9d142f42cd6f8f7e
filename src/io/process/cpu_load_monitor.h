#pragma once

#include <functional>

#include "common/time.h"

namespace quorumfs {

// Returns the processor time of all threads of this process.
Duration get_process_cpu_time();

// Reports whether a process needs more than one core. It measures processor time, which neither
// falls when work moves to other threads nor rises when other processes take the cores.
class CpuLoadMonitor {
 public:
  explicit CpuLoadMonitor(std::function<Duration()> get_cpu_time = get_process_cpu_time)
      : get_cpu_time_(std::move(get_cpu_time)) {}

  // Returns true for 1 s after a sample of 100 ms or more in which the process used over three
  // quarters of a core. Samples begin and end at calls, so an idle process needs no timer.
  bool is_busy(TimePoint now);

 private:
  std::function<Duration()> get_cpu_time_;
  TimePoint sample_start_time_;
  Duration sample_start_cpu_time_{0};
  TimePoint busy_end_time_;
};

}  // namespace quorumfs
