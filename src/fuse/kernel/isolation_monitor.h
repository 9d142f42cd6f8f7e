#pragma once

#include "client/client.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// Detects that a gateway reaches no member of the controller. Another gateway may then replace it,
// and apply the workstations' repetitions of the changes that wait here.
class IsolationMonitor {
 public:
  explicit IsolationMonitor(Client& client);

  // Call it before each attempt of a change. Errors: kUnavailable during a silence that is too
  // short for a failover; kWouldBlock during and just after a longer one.
  Result<void> check_contact() const;

 private:
  Task<void> send_probes();
  Task<void> probe_node(Peer node);

  Client& client_;
  Runtime& runtime_;
  // When the last answered probe was sent.
  TimePoint contact_time_;
  TimePoint refusal_end_time_;
  TaskScope scope_;
};

}  // namespace quorumfs
