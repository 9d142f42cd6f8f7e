#pragma once

#include <functional>
#include <optional>
#include <string>

#include "common/circuit_breaker.h"
#include "common/result.h"
#include "io/task_scope.h"

namespace quorumfs {

// Refuses writes to a target from a missed deadline until a background probe succeeds. The kernel
// queues the writers of an inode, so otherwise N writers would wait for N timeouts.
class ReachabilityMonitor {
 public:
  using Probe = std::function<Task<Result<void>>(Deadline)>;

  ReachabilityMonitor(Runtime& runtime, std::string target_name, Probe probe);

  bool is_unreachable() const { return cause_.has_value(); }
  // The first write after a quiet period waits briefly for the probe, so that
  // it succeeds if the target has just returned. Errors: kUnavailable.
  Task<Result<void>> admit_write();

  void record_response() { last_response_time_ = runtime_.get_time(); }
  // Makes the target unreachable, unless the target has answered in the second half of the time
  // since `start_time`, that time is too short to show anything, or the failure came so long after
  // `deadline` that this process must have been paused.
  void record_failure(const Error& error, TimePoint start_time, Deadline deadline);

 private:
  Task<void> run_probes();

  Runtime& runtime_;
  const std::string target_name_;
  const Probe probe_;
  std::optional<Error> cause_;
  TimePoint last_response_time_;
  CircuitBreaker breaker_;
  WaitQueue became_reachable_;
  TaskScope scope_;
};

}  // namespace quorumfs
