#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "common/ids.h"
#include "common/result.h"
#include "controller/options.h"
#include "controller/slow_node_detector.h"
#include "controller/usage_tracker.h"
#include "proto/controller.pb.h"

namespace quorumfs {

// Derives node records from heartbeats, which only the leader receives and which are not
// replicated. It does no I/O.
class NodeMonitor {
 public:
  explicit NodeMonitor(const ControllerOptions& options) : options_(options) {}

  // Every replica calls this for each map version, so that a change of leader does not restart
  // the dead timeout.
  void observe_map(const proto::ClusterMap& map, TimePoint now);
  // Gives every node a full down timeout, when this replica becomes the leader.
  void reset(TimePoint now);

  // Returns true if the heartbeat differs from `map` by enough to require a new version.
  // Errors: those of kHeartbeat, but kNotPermitted.
  Result<bool> record_heartbeat(const proto::ClusterMap& map, proto::HeartbeatRequest heartbeat);
  // Returns the records that must change. Call it at least every get_check_interval(): longer gaps
  // mean that this process was paused, and do not count against the nodes.
  std::vector<proto::NodeRecord> check_nodes(const proto::ClusterMap& map, TimePoint now);
  Duration get_check_interval() const { return options_.heartbeat_interval / 4; }
  // Call it with the last `map` that has the node.
  void forget_node(const proto::ClusterMap& map, NodeId node_id);

  // Returns for how long this leader has listened without a heartbeat of `node_id`.
  Duration get_heartbeat_age(NodeId node_id) const;
  // Returns the space limits if they must change. Call it after check_nodes().
  std::optional<proto::SpaceLimits> check_space_limits(const proto::ClusterMap& map);
  const UsageTracker& get_usage_tracker() const { return usage_tracker_; }

 private:
  struct Report {
    proto::HeartbeatRequest heartbeat;
    Duration arrival_time{0};
  };

  bool needs_update(const proto::NodeRecord& current, const proto::NodeRecord& reported) const;
  void record_latencies(Duration duration);
  const Report* find_recent_report(NodeId node_id) const;
  proto::NodeRecord derive_record(const proto::ClusterMap& map, const proto::NodeRecord& current,
                                  TimePoint now) const;
  bool is_address_taken(const proto::ClusterMap& map, const proto::NodeRecord& node) const;

  const ControllerOptions options_;
  absl::btree_map<NodeId, Report> reports_;
  absl::btree_map<NodeId, TimePoint> down_times_;
  // Time for which this leader has been able to receive heartbeats.
  Duration listening_time_{0};
  TimePoint previous_check_time_;
  UsageTracker usage_tracker_;
  SlowNodeDetector slow_node_detector_{options_.slow_timeout};
  TimePoint next_space_check_time_;
  TimePoint next_usage_update_time_;
};

// Errors: kInvalidArgument if the id, name, address or rack cannot go into a cluster map.
Result<void> validate_node_record(const proto::NodeRecord& node);

}  // namespace quorumfs
