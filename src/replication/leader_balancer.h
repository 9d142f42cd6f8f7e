#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "common/rate_trend.h"
#include "replication/replica_set.h"
#include "replication/slow_route_detector.h"

namespace quorumfs {

// Hands leaderships of this node over if another node would serve their clients better. It covers
// what the followers cannot observe, for which raft::LeaderMonitor starts no takeover.
class LeaderBalancer {
 public:
  LeaderBalancer(ReplicaEnvironment& environment, ReplicaSet& replicas);

  // Call it for each request to a group that this node leads, after it has left the queue.
  void record_request(GroupId group_id, uint64_t connection_id);
  void record_peer_load(const proto::RaftBatch& batch);
  // See kCompareRoutes.
  void handle_slow_route_report(uint64_t reporter_id);
  // Makes later batches report the load of the groups that this node leads now.
  void publish_load();
  // Updates the groups' request rates, and moves at most one leadership. Call it about once per
  // second.
  void balance_leaders();

 private:
  struct GroupLoad {
    // Since the last calls of update_request_rates() and of relieve_request_queue().
    uint64_t sample_request_count = 0;
    uint64_t window_request_count = 0;
    // At the last sample, or 0 if the replica was not current.
    uint64_t commit_index = 0;
    int sample_count = 0;
    // The samples since this node last started to lead the group.
    int leader_sample_count = 0;
    double requests_per_second = 0;
  };

  struct PeerLoad {
    uint32_t group_count = 0;
    // The result of compute_cost().
    double cost = 0;
  };

  // Returns null unless this node leads the group, and another leader could be faster.
  RaftReplica* find_movable_replica(GroupId group_id) const;
  bool is_in_maintenance(NodeId node_id) const;
  void transfer_leaders_out_of_rack();
  void update_request_rates();
  void update_led_group_counts();
  void relieve_request_queue();
  bool is_slower_than_other_leaders();
  void hand_over_if_slow();

  ReplicaEnvironment& environment_;
  Runtime& runtime_;
  ReplicaSet& replicas_;
  // Of all replicas. A follower counts commits, so that the rate of a group covers the same period
  // on its old and its new leader.
  absl::btree_map<GroupId, GroupLoad> group_loads_;
  // From the last report of each peer.
  absl::flat_hash_map<NodeId, PeerLoad> peer_loads_;
  SlowRouteDetector slow_route_detector_;
  // Of the requests to partitions.
  RateTrend request_trend_;
  // The end of the last window with a backlog.
  TimePoint last_backlog_time_;
  // From then on, groups that wait for other work move.
  TimePoint relief_time_ = kNoDeadline;
  TimePoint sample_start_time_;
  TimePoint window_start_time_;
  // AdmissionQueue::get_turn_count() at `window_start_time_`.
  uint64_t window_start_turn_count_ = 0;
  int slow_sample_count_ = 0;
  // Of the other leaders, at the first of those samples.
  Duration initial_median_round_trip_{0};
  prometheus::Counter& transfer_counter_ = runtime_.get_metrics().get_counter(
      "raft_balancing_transfers_total",
      "Transfers to a node with less load that this node started");
};

}  // namespace quorumfs
