#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "client/data/data_path_context.h"
#include "io/task_scope.h"

namespace quorumfs {

enum class NodeCondition {
  kHealthy,
  // Answers much later than its peers, or has not answered yet.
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
  Duration last_shard_latency{0};
  TimePoint last_use_time;
  bool is_being_probed = false;
};

// Collects evidence about nodes from reads and writes, and probes every node that is not healthy
// until it recovers or the client has not needed it for a minute.
class NodeHealthTable {
 public:
  explicit NodeHealthTable(DataPathContext& context);

  // The reference is valid for the table's lifetime.
  NodeHealth& get_node(NodeId node_id);

  // Returns the latency above which a node is slow, if its peers answered in `peer_latency`. It
  // rises with the load of the cluster, in which avoidance only moves the queues to other nodes.
  Duration get_slow_threshold(Duration peer_latency) const;
  // A node is slow after this time without a response even if its connection is new.
  static constexpr Duration kConnectionAllowance = 300ms;
  // A request on a new connection includes the handshake, and is not compared.
  // Datagrams count as a connection for a shard of `shard_length` bytes that fits in one.
  bool has_open_connection(const NodeHealth& node, Lane lane, size_t shard_length = 0) const;

  void record_response(NodeHealth& node, Lane lane);
  void record_failure(NodeHealth& node, const Error& error);
  // Does nothing if avoidance is off or the share of slow nodes is at its limit.
  void record_slowness(NodeHealth& node);
  // Adds a stripe's median shard `latency` to the moving average that raises the slow threshold.
  void record_peer_latency(Duration latency);

  // Probes `node` in the background, which also opens its connection.
  void start_probing(NodeHealth& node, Lane lane = Lane::kSmallData);
  // Ends the pause between probes, because a write needs the nodes now.
  void expedite_probes() { probe_requested_.notify_all(); }

  // Adds the slow, unreachable and full nodes to `request`.
  void add_exclusions(PlacementRequest& request) const;
  std::vector<NodeId> get_slow_nodes() const;
  // Notified when a node's condition or the cluster map changes.
  WaitQueue& get_change_queue() { return changed_; }

 private:
  void set_condition(NodeHealth& node, NodeCondition condition);
  void raise_slow_margin();
  void copy_map_record(NodeHealth& node);
  Task<void> follow_cluster_map();
  Task<void> probe_until_healthy(NodeHealth& node, Lane lane);
  // Returns true if the node answered in time and without an error.
  Task<bool> probe_node(NodeHealth& node, Lane lane);

  DataPathContext& context_;
  std::map<NodeId, NodeHealth> nodes_;
  size_t slow_node_count_ = 0;
  // The mean over the median shard latencies of recent small stripes.
  Duration typical_latency_{0};
  // The margin of the slow threshold falls linearly, and is 0 from this time.
  TimePoint margin_end_time_;
  WaitQueue changed_;
  WaitQueue probe_requested_;
  prometheus::Counter& slow_mark_counter_;
  prometheus::Counter& unreachable_mark_counter_;
  TaskScope tasks_;
};

}  // namespace quorumfs
