#include "cluster/capacity.h"

#include <algorithm>
#include <numeric>

#include "cluster/map_records.h"
#include "common/saturating_arithmetic.h"
#include "common/stripe_geometry.h"

namespace quorumfs {

uint64_t compute_shard_capacity(std::vector<uint64_t> node_bytes) {
  if (node_bytes.size() < kWriteQuorum) return 0;
  std::ranges::sort(node_bytes, std::greater());
  uint64_t total_bytes = std::reduce(node_bytes.begin(), node_bytes.end());
  uint64_t shard_count = std::min<uint64_t>(node_bytes.size(), kShardCount);
  // A node with more than an equal share holds one shard of every stripe, and no more.
  for (const uint64_t bytes : node_bytes) {
    if (shard_count == 1 || bytes <= total_bytes / shard_count) break;
    total_bytes -= bytes;
    --shard_count;
  }
  return total_bytes / shard_count;
}

uint64_t compute_protected_capacity(std::vector<uint64_t> node_bytes) {
  if (node_bytes.size() < kShardCount) return compute_shard_capacity(std::move(node_bytes));
  std::ranges::sort(node_bytes, std::greater());
  const uint64_t min_bytes = node_bytes[kShardCount - 1];
  if (node_bytes.size() < kShardCount + kReservedNodeCount) return min_bytes;
  node_bytes.erase(node_bytes.begin(), node_bytes.begin() + kReservedNodeCount);
  return std::max(min_bytes, compute_shard_capacity(std::move(node_bytes)));
}

uint64_t get_client_byte_limit(const proto::SpaceLimits& limits, uint64_t usable_bytes) {
  const uint64_t byte_limit = subtract_saturating(
      usable_bytes, (usable_bytes + 999) / 1000 * limits.repair_reserve_permille());
  return limits.max_node_bytes() == 0 ? byte_limit : std::min(byte_limit, limits.max_node_bytes());
}

bool is_capacity_counted(const proto::NodeRecord& node) {
  return node.has_storage_role() && node.state() != proto::NODE_STATE_DEAD && !node.is_draining();
}

uint64_t get_usable_bytes(const proto::NodeRecord& node) {
  // A record that was stored before version 0.6.0 lacks the field.
  return node.usable_bytes() != 0 ? node.usable_bytes() : node.capacity_bytes();
}

uint64_t include_failed_disks(const proto::NodeRecord& node, uint64_t working_bytes) {
  if (node.working_disk_count() == 0) return working_bytes;
  return working_bytes + working_bytes / node.working_disk_count() * node.failed_disk_count();
}

uint64_t estimate_used_bytes(const proto::NodeRecord& node) {
  return get_usable_bytes(node) / 100 * std::min(node.used_percent(), 100U);
}

uint64_t estimate_available_bytes(const proto::ClusterMap& map, const proto::NodeRecord& node) {
  if (node.is_full()) return 0;
  return subtract_saturating(get_client_byte_limit(map.space_limits(), get_usable_bytes(node)),
                             estimate_used_bytes(node));
}

std::vector<NodeId> list_overcommitted_nodes(const proto::ClusterMap& map,
                                             const std::function<bool(NodeId)>& is_unreachable) {
  // Exceeds the error of `used_percent`. Both together fit into the default reserve of 5%.
  constexpr uint64_t kTolerancePercent = 3;
  std::vector<uint64_t> present_bytes;
  std::vector<const proto::NodeRecord*> absent_nodes;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (!node.has_storage_role()) continue;
    if (node.state() != proto::NODE_STATE_UP || is_unreachable(node.node_id())) {
      absent_nodes.push_back(&node);
    } else {
      present_bytes.push_back(estimate_available_bytes(map, node));
    }
  }
  std::vector<NodeId> node_ids;
  if (absent_nodes.empty() || present_bytes.size() < kWriteQuorum) return node_ids;
  // Absent nodes join the stripes that remain after those on 14 present nodes, while 12 have space.
  const uint64_t complete_bytes =
      present_bytes.size() < kShardCount ? 0 : compute_shard_capacity(present_bytes);
  const auto quorum_bytes = present_bytes.begin() + kWriteQuorum - 1;
  std::ranges::nth_element(present_bytes, quorum_bytes, std::greater());
  for (const proto::NodeRecord* node : absent_nodes) {
    if (estimate_available_bytes(map, *node) + node->capacity_bytes() / 100 * kTolerancePercent <
        subtract_saturating(*quorum_bytes, complete_bytes)) {
      node_ids.push_back(node->node_id());
    }
  }
  return node_ids;
}

ClusterSpace estimate_cluster_space(const proto::ClusterMap& map, const UsageLookup& find_usage) {
  std::vector<uint64_t> member_capacities;
  std::vector<uint64_t> live_capacities;
  std::vector<uint64_t> available_bytes;
  std::vector<size_t> overcommitted_indexes;
  const std::vector<NodeId> overcommitted_ids =
      list_overcommitted_nodes(map, [](NodeId) { return false; });
  for (const proto::NodeRecord& node : map.nodes()) {
    if (node.has_storage_role() && !node.is_draining())
      member_capacities.push_back(include_failed_disks(node, node.capacity_bytes()));
    if (!is_capacity_counted(node)) continue;
    if (std::ranges::count(overcommitted_ids, node.node_id()) > 0)
      overcommitted_indexes.push_back(available_bytes.size());
    live_capacities.push_back(node.capacity_bytes());
    // Clients use a node only once the map shows that it is not full.
    const proto::StorageUsage* usage =
        find_usage && !node.is_full() ? find_usage(node.node_id()) : nullptr;
    available_bytes.push_back(
        usage == nullptr
            ? estimate_available_bytes(map, node)
            : subtract_saturating(get_client_byte_limit(map.space_limits(), usage->usable_bytes()),
                                  usage->used_bytes()));
  }
  // As in choose_segment_nodes(), such nodes complete a stripe only while no node is full.
  if (available_bytes.size() - overcommitted_indexes.size() >= kShardCount ||
      std::ranges::count(available_bytes, 0) > 0) {
    for (const size_t index : overcommitted_indexes) available_bytes[index] = 0;
  }
  const uint64_t capacity_bytes = std::min(compute_protected_capacity(std::move(member_capacities)),
                                           compute_shard_capacity(std::move(live_capacities)));
  return {capacity_bytes * kDataShardCount,
          std::min(capacity_bytes, compute_shard_capacity(std::move(available_bytes))) *
              kDataShardCount};
}

bool lacks_metadata_space(const proto::ClusterMap& map, uint32_t partition_id) {
  // A cold start needs 7 of the 9 voters.
  constexpr int kMaxFullVoterCount = 2;
  const auto is_nearly_full = [&](NodeId node_id) {
    const proto::NodeRecord* node = find_node_record(map, node_id);
    return node != nullptr && node->is_metadata_space_low();
  };
  return std::ranges::count_if(map.groups(static_cast<int>(partition_id)).member_ids(),
                               is_nearly_full) > kMaxFullVoterCount;
}

}  // namespace quorumfs
