#include "protocol/routing/replica_selector.h"

namespace quorumfs {
namespace {
constexpr Duration kSuspicionPeriod = 2s;
constexpr int kMaxLateReadCount = 3;
}  // namespace

ReplicaSelector::ReplicaSelector(Runtime& runtime, ClusterView& cluster_view)
    : runtime_(runtime), cluster_view_(cluster_view), member_offset_(runtime.get_random() >> 1) {}

std::optional<Peer> ReplicaSelector::select_member(GroupId group_id, RankFunction get_rank) const {
  const proto::GroupRecord* group = cluster_view_.find_group(group_id);
  std::optional<Peer> best_peer;
  std::pair<bool, int> best_cost;
  for (int i = 0; group != nullptr && i < group->member_ids_size(); ++i) {
    const NodeId node_id = group->member_ids((member_offset_ + i) % group->member_ids_size());
    std::optional<Peer> peer = cluster_view_.find_peer(node_id);
    const std::optional<int> rank = peer ? get_rank(*peer) : std::nullopt;
    if (!rank) continue;
    const std::pair cost(is_suspected(node_id), *rank);
    if (best_peer && cost >= best_cost) continue;
    best_peer = std::move(peer);
    best_cost = cost;
  }
  // The members may have changed.
  if (group == nullptr ||
      std::ranges::all_of(group->member_ids(),
                          std::bind_front(&ReplicaSelector::is_suspected, this)))
    cluster_view_.request_refresh();
  return best_peer;
}

void ReplicaSelector::suspect_node(NodeId node_id) {
  suspicion_end_times_[node_id] = runtime_.get_time() + kSuspicionPeriod;
}

void ReplicaSelector::record_leader_read(NodeId node_id, bool is_late) {
  if (!is_late) {
    late_read_counts_.erase(node_id);
  } else if (++late_read_counts_[node_id] > kMaxLateReadCount) {
    suspect_node(node_id);
  }
}

bool ReplicaSelector::is_suspected(NodeId node_id) const {
  const proto::NodeRecord* node = cluster_view_.find_node(node_id);
  const auto found = suspicion_end_times_.find(node_id);
  return node == nullptr || node->state() != proto::NODE_STATE_UP ||
         (found != suspicion_end_times_.end() && found->second > runtime_.get_time());
}

}  // namespace quorumfs
