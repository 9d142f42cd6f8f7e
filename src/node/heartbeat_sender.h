#pragma once

#include <functional>

#include "controller/options.h"
#include "io/runtime/task_scope.h"
#include "proto/controller.pb.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

// Reports a node to the controller periodically, from the first cluster map on.
class HeartbeatSender {
 public:
  // Fills in `node`, `usage`, `start_id` and the disk's part of `latency_ms`.
  using ReportFunction = std::function<proto::HeartbeatRequest()>;

  // `stop_roles` is called once if this process is a clone. Later heartbeats only report that.
  HeartbeatSender(RpcClient& rpc_client, ClusterView& view, const ControllerOptions& options,
                  ReportFunction create_report, std::function<void()> stop_roles);

  // Ends the periodic heartbeats and asks the controller to mark the node down now.
  Task<void> announce_stop(Deadline deadline);
  // Why the controller refused the latest heartbeat that it answered. Empty if it did not.
  const std::string& get_refusal() const { return refusal_; }
  // True if the controller has accepted a heartbeat within the down timeout.
  bool is_confirmed() const { return runtime_.get_time() < confirmation_expiry_; }

 private:
  Task<void> send_heartbeats();
  Task<void> send_heartbeat(proto::HeartbeatRequest request, Deadline deadline);
  // Finds out whether this node reaches the controller but few other nodes.
  Task<void> monitor_isolation();
  // Returns the same nodes each time, so that a lucky sample does not restart the dead timeout.
  std::vector<NodeId> select_probed_nodes() const;
  // Returns false if most of those that are still up afterwards have not answered.
  Task<bool> probe_nodes(std::vector<NodeId> node_ids);

  Runtime& runtime_;
  ClusterView& view_;
  const Duration interval_;
  const ReportFunction create_report_;
  const std::function<void()> stop_roles_;
  const Duration down_timeout_;
  const Duration probe_interval_;
  GroupClient group_client_;
  std::string refusal_;
  std::string clone_process_;
  TimePoint confirmation_expiry_;
  Duration last_duration_{0};
  // Heartbeats then report the node as down, so that its fragments and replicas are rebuilt.
  bool is_isolated_ = false;
  TaskScope scope_;
};

}  // namespace quorumfs
