#pragma once

#include <functional>
#include <optional>
#include <string>

#include "common/circuit_breaker.h"
#include "common/result.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// Refuses writes to a target from a missed deadline until a background probe or an earlier write
// succeeds. The kernel queues the writers of an inode, so otherwise N writers would wait for N
// timeouts.
class ReachabilityMonitor {
 public:
  using Probe = std::function<Task<Result<void>>(Deadline)>;

  // `probe_timeout` must be at least the time that a write has for this target.
  ReachabilityMonitor(Runtime& runtime, std::string target_name, Probe probe,
                      Duration probe_timeout);

  bool is_unreachable() const { return cause_.has_value(); }
  bool has_recent_refusal() const { return breaker_.is_open(runtime_.get_time()); }
  // The first write after a quiet period waits briefly for the probe, so that
  // it succeeds if the target has just returned. Errors: kUnavailable.
  Task<Result<void>> admit_write();

  void record_response();
  // Makes the target unreachable, unless the target has answered in the second half of the time
  // since `start_time`, that time is too short to show anything, or the failure came so long after
  // `deadline` that this process must have been paused.
  void record_failure(const Error& error, TimePoint start_time, Deadline deadline);

 private:
  Task<void> run_probes();

  Runtime& runtime_;
  const std::string target_name_;
  const Probe probe_;
  const Duration probe_timeout_;
  std::optional<Error> cause_;
  TimePoint last_response_time_;
  CircuitBreaker breaker_;
  WaitQueue became_reachable_;
  TaskScope scope_;
};

}  // namespace quorumfs
