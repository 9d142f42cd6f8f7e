#pragma once

#include <memory>

#include "controller/clone_detector.h"
#include "controller/controller.h"
#include "protocol/routing/group_client.h"
#include "replication/group_host.h"

namespace quorumfs {

// Serves protocol/controller_methods.h and runs the leader's tasks: node states, epochs and replica
// moves. It and its arguments must outlive the GroupHost.
class ControllerService {
 public:
  ControllerService(Runtime& runtime, GroupClient& group_client, ClusterView& view,
                    ControllerOptions options);

  // For the GroupHost's factory.
  std::unique_ptr<StateMachine> create_controller(Replica& replica);
  // Call it before GroupHost::start().
  void register_with(GroupHost& group_host, CloneDetector& clone_detector);

 private:
  Task<void> run_leader_tasks(Controller& controller, RpcClient& rpc_client);
  Task<void> monitor_nodes(Controller& controller);

  Runtime& runtime_;
  GroupClient& group_client_;
  ClusterView& view_;
  const ControllerOptions options_;
};

}  // namespace quorumfs
