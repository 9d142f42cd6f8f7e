#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

#include "bench/cluster_sampler.h"
#include "bench/report.h"
#include "io/runtime/task_scope.h"

namespace quorumfs::bench {

// The measured part of a run: divides it into phases, and each second adds the workers'
// measurements and the resource usage to the report.
class Timeline {
 public:
  struct Options {
    // Second 0.
    TimePoint start_time;
    // The processes whose CPU time and memory count as the client's.
    std::vector<pid_t> client_process_ids;
    bool show_progress = false;
  };

  // `collect_measurements` moves the workers' measurements into `report`. `sampler` may be null.
  Timeline(Runtime& runtime, Report& report, Options options, ClusterSampler* sampler,
           std::function<Task<void>()> collect_measurements);

  // Waits for the first whole second after the previous phase.
  Task<void> begin_phase(std::string name);
  // A phase has the operations of its whole last second. If load continues after it, pass
  // `round_up` to include that second in its duration too.
  void end_phase(bool round_up = false);
  // Leaves the time until now out of the next phase.
  void skip_to_next_second();
  // Waits for `seconds` from the end of the previous phase, or until `interrupted` is set.
  // An empty `name` leaves the time out of the summaries.
  Task<void> run_timed_phase(std::string name, uint64_t seconds, Event& interrupted);
  // Completes the report. It must be awaited before destruction.
  Task<void> finish();

 private:
  double get_current_second() const;
  TimePoint get_time_of_second(uint64_t second) const;
  void request_sample();
  Task<void> sample_cluster();
  Task<void> record_seconds();
  void print_progress(uint64_t second) const;

  Runtime& runtime_;
  Report& report_;
  const Options options_;
  std::function<Task<void>()> collect_measurements_;
  ClusterSampler* sampler_;
  uint64_t next_phase_second_ = 0;
  bool is_sample_requested_ = false;
  WaitQueue sample_requested_;
  Event finished_;
  TaskScope scope_;
};

}  // namespace quorumfs::bench
