#pragma once

#include "client/client.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// Detects that this mount is cut off, before a leader stops waiting for it after the default
// metadata.watch_timeout_ms. It asks one voter at a time, because a request from every mount to
// every leader would overload the leaders.
class ConnectivityProbe {
 public:
  static constexpr Duration kInterval = 60ms;

  explicit ConnectivityProbe(Client& client) : client_(client), requests_(client.get_runtime()) {}

  // Call it once per kInterval. Returns false if no voter of the partition answers.
  bool check_connectivity(PartitionId partition_id);
  // Call it instead while no check is needed.
  void reset_checks() { unanswered_count_ = 0; }

 private:
  Task<void> send_request(NodeId node_id);

  Client& client_;
  // The last one that has answered.
  NodeId node_id_ = 0;
  // Intervals are counted, so that a pause of this process is not taken for a network fault.
  uint64_t unanswered_count_ = 0;
  TaskScope requests_;
};

}  // namespace quorumfs
