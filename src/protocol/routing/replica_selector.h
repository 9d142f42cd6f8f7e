#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "cluster/cluster_view.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Chooses the member of a group that a client asks next.
class ReplicaSelector {
 public:
  // Returns a member's rank, in which lower is better, or nullopt to exclude it.
  using RankFunction = absl::FunctionRef<std::optional<int>(const Peer&)>;

  ReplicaSelector(Runtime& runtime, ClusterView& cluster_view);

  // Prefers the members that are not suspected, then the lowest rank. Ties are broken differently
  // by each client. Returns nullopt if there is no candidate.
  std::optional<Peer> select_member(GroupId group_id, RankFunction get_rank) const;

  // For a node that failed a request or left it unanswered. The suspicion ends after a short time.
  void suspect_node(NodeId node_id);
  // For each read that went to a leader. Only a leader grants leases, so it is suspected only
  // after several late responses in a row.
  void record_leader_read(NodeId node_id, bool is_late);
  bool is_suspected(NodeId node_id) const;
  // Random, and different for each client.
  uint64_t get_selector_id() const { return member_offset_; }

 private:
  Runtime& runtime_;
  ClusterView& cluster_view_;
  const uint64_t member_offset_;
  absl::flat_hash_map<NodeId, TimePoint> suspicion_end_times_;
  absl::flat_hash_map<NodeId, int> late_read_counts_;
};

}  // namespace quorumfs
