#include "cluster/capacity.h"

#include <algorithm>
#include <numeric>

#include "cluster/map_records.h"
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

bool is_capacity_counted(const proto::NodeRecord& node) {
  return node.has_storage_role() && node.state() != proto::NODE_STATE_DEAD && !node.is_draining();
}

uint64_t estimate_available_bytes(const proto::NodeRecord& node) {
  if (node.is_full()) return 0;
  return node.capacity_bytes() - node.capacity_bytes() / 100 * std::min(node.used_percent(), 100U);
}

ClusterSpace estimate_cluster_space(const proto::ClusterMap& map) {
  std::vector<uint64_t> capacity_bytes;
  std::vector<uint64_t> available_bytes;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (!is_capacity_counted(node)) continue;
    capacity_bytes.push_back(node.capacity_bytes());
    available_bytes.push_back(estimate_available_bytes(node));
  }
  return {compute_shard_capacity(std::move(capacity_bytes)) * kDataShardCount,
          compute_shard_capacity(std::move(available_bytes)) * kDataShardCount};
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
