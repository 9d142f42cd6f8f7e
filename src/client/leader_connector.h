#pragma once

#include <memory>
#include <vector>

#include "io/runtime/task_scope.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

// Connects to the leader of each partition in the background, one at a time. Otherwise the clients
// of a job that starts on thousands of machines would all wait for handshakes with the same few
// nodes. See journal/decisions/connection-bursts.md.
class LeaderConnector {
 public:
  enum class IdleConnections { kClose, kKeepOpen };

  // Starts once `cluster_view` has a map, and makes one attempt per partition.
  LeaderConnector(GroupClient& group_client, ClusterView& cluster_view,
                  IdleConnections idle_connections);

 private:
  Task<void> connect_to_leaders(IdleConnections idle_connections);

  GroupClient& group_client_;
  ClusterView& cluster_view_;
  std::vector<std::shared_ptr<void>> held_connections_;
  TaskScope scope_;
};

}  // namespace quorumfs
