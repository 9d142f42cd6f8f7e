#pragma once

#include <array>

#include "common/metrics.h"
#include "common/time.h"
#include "io/runtime/work_source.h"

namespace quorumfs {

// Exports the durations of an event loop's iterations, each labelled with the WorkSource that took
// most of it. One iteration runs on one thread.
class LoopProfiler {
 public:
  explicit LoopProfiler(Metrics& metrics);

  // Does nothing during an iteration.
  void begin_iteration();
  void end_iteration();

 private:
  friend void set_work_source(WorkSource source);

  struct Source {
    // In the current iteration.
    Duration busy_time{0};
    prometheus::Histogram* duration_histogram = nullptr;
    prometheus::Histogram* cpu_time_histogram = nullptr;
    prometheus::Counter* busy_seconds_counter = nullptr;
  };

  // Adds the time since the previous call to the thread's current source.
  void charge_current_source();

  std::array<Source, kWorkSourceCount> sources_;
  TimePoint charge_time_;
};

}  // namespace quorumfs
