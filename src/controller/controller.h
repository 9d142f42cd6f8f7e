#pragma once

#include <functional>
#include <set>

#include "cluster/cluster_view.h"
#include "controller/node_monitor.h"
#include "replication/replica.h"

namespace quorumfs {

// The state machine of the controller group: the cluster map, which changes by compare-and-swap on
// its version. All policy runs on the leader, before a change is proposed. Every version that is
// applied is installed in the node's ClusterView.
class Controller final : public StateMachine {
 public:
  // Fills in the change to make to `map`, or leaves it empty.
  using ChangePlanner =
      std::function<Result<void>(const proto::ClusterMap& map, proto::MapChange& change)>;

  Controller(Replica& replica, ClusterView& view, const ControllerOptions& options);

  std::string apply_command(std::string_view command, const ApplyContext& context) override;
  void handle_snapshot_installed() override { load_map(); }
  void handle_leadership_gained() override;

  // Plans a change against the newest map and commits it. Calls run one at a time.
  // Errors: the planner's; kNotLeader; those of Replica::propose().
  Task<Result<void>> change_map(ChangePlanner planner, Deadline deadline);

  // Valid until the caller next suspends.
  const proto::ClusterMap& get_map() const { return map_; }
  bool is_node_banned(NodeId node_id) const;
  // When the current epoch began. Below feature version 3, when this replica applied it or started.
  TimePoint get_epoch_start_time() const { return epoch_start_time_; }
  NodeMonitor& get_monitor() { return monitor_; }
  // On the leader: the nodes that send heartbeats but accept no connections, as far as they are
  // known.
  std::set<NodeId>& get_unreachable_node_ids() { return unreachable_node_ids_; }
  // Notified when a heartbeat requires a new map version.
  WaitQueue& get_heartbeat_queue() { return heartbeat_queue_; }

 private:
  void load_map();
  void load_epoch_start_time();
  void plan_epoch_start_time(proto::MapChange& change) const;
  bool apply_change(proto::MapChange& change);
  void publish_map();
  void log_change(const proto::MapChange& change) const;

  Replica& replica_;
  ClusterView& view_;
  proto::ClusterMap map_;
  TimePoint epoch_start_time_;
  NodeMonitor monitor_;
  std::set<NodeId> unreachable_node_ids_;
  WaitQueue heartbeat_queue_;
  Semaphore change_mutex_{1};
};

// Returns the first command of a new or rebuilt controller group.
std::string encode_initial_command(const proto::ClusterMap& map);

}  // namespace quorumfs
