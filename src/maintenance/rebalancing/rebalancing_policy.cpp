#include "maintenance/rebalancing/rebalancing_policy.h"

#include <algorithm>

#include "cluster/capacity.h"

namespace quorumfs {

namespace {
// Well above the map's resolution of 2 points, and the moves that other partitions have in flight.
constexpr uint32_t kMinUsageGapPercent = 10;
// Below this, placement by free space evens out the nodes without copying anything.
constexpr uint32_t kMinSourceUsedPercent = 50;

double get_used_fraction(const proto::StorageUsage& usage, double added_bytes) {
  return (static_cast<double>(usage.used_bytes()) + added_bytes) /
         static_cast<double>(std::max<uint64_t>(usage.usable_bytes(), 1));
}
}  // namespace

UnbalancedNodes find_unbalanced_nodes(const proto::ClusterMap& map) {
  std::vector<const proto::NodeRecord*> nodes;
  double total_capacity = 0;
  double weighted_percent = 0;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (!is_capacity_counted(node) || node.state() != proto::NODE_STATE_UP) continue;
    nodes.push_back(&node);
    total_capacity += static_cast<double>(node.capacity_bytes());
    weighted_percent += static_cast<double>(node.capacity_bytes()) * node.used_percent();
  }
  if (total_capacity == 0) return {};
  const auto [emptiest, fullest] = std::ranges::minmax(nodes, {}, [](const auto* node) {
    return std::pair(node->is_repair_space_exhausted(), node->used_percent());
  });
  UnbalancedNodes result;
  for (const proto::NodeRecord* node : nodes) {
    const bool is_below_mean = node->used_percent() < weighted_percent / total_capacity;
    // The nodes below the mean may be a few large ones that are members of every segment.
    if ((is_below_mean || fullest->is_repair_space_exhausted()) && has_usage_gap(*fullest, *node)) {
      result.targets.push_back(node);
    }
    if (!is_below_mean && node->used_percent() >= kMinSourceUsedPercent &&
        has_usage_gap(*node, *emptiest)) {
      result.sources.push_back(node);
    }
  }
  if (result.sources.empty() || result.targets.empty()) return {};
  return result;
}

bool has_usage_gap(const proto::NodeRecord& source, const proto::NodeRecord& target) {
  // The nodes with space may all be members of the segments that await repair.
  if (source.is_repair_space_exhausted() && target.used_percent() < 100) return true;
  return source.used_percent() >= target.used_percent() + kMinUsageGapPercent;
}

bool is_move_beneficial(const proto::NodeStatus& source, const proto::NodeStatus& target,
                        uint64_t fragment_bytes) {
  const auto bytes = static_cast<double>(fragment_bytes);
  const bool blocks_repair = source.node().is_repair_space_exhausted();
  double max_fraction = get_used_fraction(source.usage(), blocks_repair ? 0 : -bytes);
  // A node that is not quite full can refuse a repair too. Its fragment need only fit the target.
  if (blocks_repair && !target.node().is_repair_space_exhausted())
    max_fraction = std::max(max_fraction, 1.0);
  return has_usage_gap(source.node(), target.node()) &&
         max_fraction >= get_used_fraction(target.usage(), bytes);
}

}  // namespace quorumfs
