#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "client/data/data_path_context.h"
#include "client/data/pause_detector.h"
#include "common/stripe_geometry.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

enum class NodeCondition {
  kHealthy,
  // Its requests have recently been overdue for long.
  kSlow,
  // A request failed, or was unanswered when a write reached its deadline.
  kUnreachable,
  // Refused a shard with kNoSpace.
  kFull,
};

// What one client knows about one storage node.
struct NodeHealth {
  // The address is empty if the cluster map does not have the node.
  Peer peer;
  bool is_up_in_map = false;
  NodeCondition condition = NodeCondition::kHealthy;
  // Bytes of unanswered shards that no write waits for any more.
  uint64_t late_bytes = 0;
  // Per Lane.
  std::array<TimePoint, kLaneCount> last_response_times{};
  // Per Lane: the highest send time of a read request that has returned data.
  std::array<TimePoint, kLaneCount> answered_read_times{};
  // Until then it counts as busy, because it has deferred a read.
  TimePoint read_busy_end_time;
  // It has answered no read since one stalled.
  bool has_stalled_read = false;
  Duration last_shard_latency{0};
  // When the latest probe that passed through one of the node's journals was sent.
  TimePoint successful_probe_start_time;
  // The most by which a recent shard was later than its stripe's median, and when that was.
  Duration peak_lag{0};
  TimePoint peak_lag_time;
  TimePoint last_use_time;
  // Each interval with an overdue request postpones it, and kSlow ends with it.
  TimePoint penalty_end_time;
  TimePoint last_overdue_time;
  // Only while kSlow: a request has been overdue for OverdueSchedule::kStallDuration.
  bool has_stalled = false;
  bool is_being_probed = false;
  bool has_latency_probe = false;
};

// The times at which an unanswered request counts against its node.
struct OverdueSchedule {
  // A node or a quorum is slow once it has been overdue for more check intervals.
  static constexpr int kToleratedCheckCount = 3;
  // About a third of the time that a stripe has. Beyond it, slowness threatens to fail writes.
  static constexpr Duration kStallDuration = 350ms;

  // `peer_latency` is what the same request takes on most nodes. `peer_lag` is the additional
  // latency that most nodes have had recently.
  OverdueSchedule(TimePoint start_time, Duration peer_latency, Duration peer_lag = 0s);

  TimePoint get_next_check_time(TimePoint now) const {
    return std::max(now, due_time) + check_interval;
  }

  TimePoint due_time;
  // Between `due_time` and the first check, and between checks.
  Duration check_interval;
};

// Collects evidence about nodes from reads and writes. Slowness expires. An unreachable or full
// node is probed until it recovers or the client has not needed it for a minute.
class NodeHealthTable {
 public:
  // More than the brief pauses of a healthy node add up to.
  static constexpr Duration kLongOverdueDuration = 150ms;

  explicit NodeHealthTable(DataPathContext& context);

  // The reference is valid for the table's lifetime.
  NodeHealth& get_node(NodeId node_id);

  void record_response(NodeHealth& node, Lane lane);
  // `lag` is the latency of a shard, less the median of its stripe.
  void record_lag(NodeHealth& node, Duration lag);
  // Returns the lag that more than half of `nodes` have reached recently.
  Duration compute_peer_lag(const std::array<NodeHealth*, kShardCount>& nodes) const;
  void record_failure(NodeHealth& node, const Error& error);
  // Call at each check at which a request to `node` is unanswered. A pause of this process delays
  // the checks, and so does not count. Does nothing if avoidance is off.
  void record_overdue_request(NodeHealth& node, const OverdueSchedule& schedule);
  // Returns the time with an overdue request, less a tenth of the time that has passed meanwhile.
  Duration get_overdue_duration(const NodeHealth& node) const;
  // Sends one probe in the background, to find out whether `node` is slower than `peer_latency`.
  void start_latency_probe(NodeHealth& node, Lane lane, Duration peer_latency);

  // Ends the pause between probes, because a write needs the nodes now.
  void expedite_probes() { probe_requested_.notify_all(); }

  // Adds the slow, unreachable and full nodes to `request`.
  void add_exclusions(PlacementRequest& request) const;
  std::vector<NodeId> get_slow_nodes() const;
  PauseDetector& get_pause_detector() { return pause_detector_; }
  // Notified when a node's condition or the cluster map changes, and when a node's overdue duration
  // passes kLongOverdueDuration.
  WaitQueue& get_change_queue() { return changed_; }

 private:
  Duration get_peak_lag(const NodeHealth& node) const;
  void set_condition(NodeHealth& node, NodeCondition condition);
  void limit_slow_node_count(bool counts_stalled_nodes);
  Task<void> expire_slowness(NodeHealth& node);
  void copy_map_record(NodeHealth& node);
  Task<void> follow_cluster_map();
  Task<void> run_latency_probe(NodeHealth& node, Lane lane, Duration peer_latency);
  Task<void> probe_until_reachable(NodeHealth& node);
  Task<void> probe_node(NodeHealth& node, Lane lane);

  DataPathContext& context_;
  std::map<NodeId, NodeHealth> nodes_;
  PauseDetector pause_detector_{context_.runtime};
  WaitQueue changed_;
  WaitQueue probe_requested_;
  prometheus::Counter& slow_mark_counter_;
  prometheus::Counter& unreachable_mark_counter_;
  TaskScope tasks_;
};

}  // namespace quorumfs
