#include "protocol/relay_selection.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <tuple>

namespace quorumfs {

std::vector<NodeId> select_relays(const proto::ClusterMap& map) {
  absl::flat_hash_set<NodeId> member_ids;
  for (const proto::GroupRecord& group : map.groups()) {
    member_ids.insert(group.member_ids().begin(), group.member_ids().end());
  }
  // Lower is better.
  using Rank = std::tuple<proto::NodeState, bool, bool>;
  std::vector<std::pair<Rank, NodeId>> candidates;
  for (const proto::NodeRecord& node : map.nodes()) {
    const Rank rank{node.state(), node.is_slow() || node.is_in_maintenance(),
                    member_ids.contains(node.node_id())};
    candidates.emplace_back(rank, node.node_id());
  }
  std::ranges::sort(candidates);
  std::vector<NodeId> relay_ids;
  for (const auto& [rank, node_id] : candidates) {
    if (relay_ids.size() >= (rank == candidates.front().first ? kMaxRelayCount : kMinRelayCount))
      break;
    relay_ids.push_back(node_id);
  }
  std::ranges::sort(relay_ids);
  return relay_ids;
}

}  // namespace quorumfs
