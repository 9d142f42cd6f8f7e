#pragma once

#include "common/circuit_breaker.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// Knows whether a hard mount has just kept a request waiting for so long that an SMB client may
// have abandoned it. smbd continues such a request by path, even if the client has reported its
// failure.
class StallMonitor {
 public:
  // With the timeout of a mutation, it is the 20 s after which libsmbclient abandons a request.
  static constexpr Duration kStallTimeout = 10s;

  explicit StallMonitor(Runtime& runtime) : runtime_(runtime), scope_(runtime) {}

  // From now on, a pause of this process is a stall too. Its requests wait in the kernel, which
  // does not report their age.
  void start_pause_detection();
  // Call it at the end of a request or wait.
  void record_wait(TimePoint start_time);
  // Returns whether the request of `start_time` has stalled, or can have waited behind a stall.
  bool follows_stall(TimePoint start_time) const;

 private:
  Task<void> detect_pauses();

  Runtime& runtime_;
  // Open after a stall, for the requests that waited behind it in the kernel or in smbd.
  CircuitBreaker breaker_{5s};
  // When detect_pauses() last ran.
  TimePoint check_time_ = TimePoint::max();
  TaskScope scope_;
};

}  // namespace quorumfs
