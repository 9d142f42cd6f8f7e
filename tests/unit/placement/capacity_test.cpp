#include "cluster/capacity.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "common/stripe_geometry.h"

namespace quorumfs {
namespace {

// Placing each stripe on the 14 emptiest nodes is optimal.
uint64_t count_greedy_stripes(std::vector<uint64_t> node_bytes) {
  for (uint64_t stripe_count = 0;; ++stripe_count) {
    std::ranges::sort(node_bytes, std::greater());
    if (node_bytes[kShardCount - 1] == 0) return stripe_count;
    for (int i = 0; i < kShardCount; ++i) --node_bytes[i];
  }
}

TEST(CapacityTest, ShardCapacityEqualsOptimalPlacement) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random_engine(seed);
    std::vector<uint64_t> node_bytes(kShardCount + random_engine() % 20);
    for (uint64_t& bytes : node_bytes) {
      const uint64_t bound = random_engine() % 3 == 0 ? 200 : 10;
      bytes = random_engine() % bound;
    }
    EXPECT_EQ(compute_shard_capacity(node_bytes), count_greedy_stripes(node_bytes)) << seed;
  }
}

TEST(CapacityTest, AddedNodeNeverLowersProtectedCapacity) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random_engine(seed);
    std::vector<uint64_t> node_bytes(kShardCount, 100);
    while (node_bytes.size() < 24) {
      const uint64_t earlier_bytes = compute_protected_capacity(node_bytes);
      node_bytes.push_back(random_engine() % 300);
      ASSERT_GE(compute_protected_capacity(node_bytes), earlier_bytes) << seed;
    }
  }
}

TEST(CapacityTest, WriteQuorumOfNodesStillHasCapacity) {
  EXPECT_EQ(compute_shard_capacity(std::vector<uint64_t>(kWriteQuorum, 100)), 100);
  EXPECT_EQ(compute_shard_capacity(std::vector<uint64_t>(kWriteQuorum - 1, 100)), 0);
}

TEST(CapacityTest, EstimateExcludesDeadAndDrainingNodes) {
  proto::ClusterMap map;
  for (int i = 0; i < 16; ++i) {
    proto::NodeRecord& node = *map.add_nodes();
    node.set_has_storage_role(true);
    node.set_capacity_bytes(1000);
    node.set_used_percent(40);
  }
  map.mutable_nodes(0)->set_state(proto::NODE_STATE_DEAD);
  map.mutable_nodes(1)->set_is_draining(true);
  EXPECT_EQ(estimate_cluster_space(map).capacity_bytes, 10000);
  EXPECT_EQ(estimate_cluster_space(map).writable_bytes, 6000);
}

TEST(CapacityTest, FailedDisksConsumeTheReserveButSmallNodesDoNot) {
  const auto estimate_space = [](int half_node_count, uint32_t failed_disk_count) {
    proto::ClusterMap map;
    for (int i = 0; i < 15; ++i) {
      proto::NodeRecord& node = *map.add_nodes();
      node.set_has_storage_role(true);
      node.set_working_disk_count(i < half_node_count ? 1 : 2);
      node.set_failed_disk_count(i < half_node_count ? failed_disk_count : 0);
      node.set_capacity_bytes(uint64_t{500} * node.working_disk_count());
      node.set_used_percent(40);
    }
    return estimate_cluster_space(map);
  };
  EXPECT_EQ(estimate_space(2, /*failed_disk_count=*/1).capacity_bytes, 10000);
  EXPECT_EQ(estimate_space(2, /*failed_disk_count=*/1).writable_bytes, 6000);
  EXPECT_EQ(estimate_space(3, /*failed_disk_count=*/1).capacity_bytes, 7500);
  EXPECT_EQ(estimate_space(2, /*failed_disk_count=*/0).capacity_bytes, 5000);
}

}  // namespace
}  // namespace quorumfs
