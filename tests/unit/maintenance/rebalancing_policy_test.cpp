#include "maintenance/rebalancing/rebalancing_policy.h"

#include <gmock/gmock.h>

#include <numeric>

#include "cluster/placement.h"

namespace quorumfs {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// Each element of `groups` is a node count and their usage. Node ids start at 1.
proto::ClusterMap make_map(const std::vector<std::pair<int, uint32_t>>& groups) {
  proto::ClusterMap map;
  for (const auto& [node_count, used_percent] : groups) {
    for (int i = 0; i < node_count; ++i) {
      proto::NodeRecord& node = *map.add_nodes();
      node.set_node_id(map.nodes_size());
      node.set_has_storage_role(true);
      node.set_capacity_bytes(uint64_t{1} << 47);
      node.set_used_percent(used_percent);
    }
  }
  return map;
}

proto::NodeStatus make_status(uint32_t used_percent) {
  proto::NodeStatus status;
  status.mutable_node()->set_used_percent(used_percent);
  status.mutable_usage()->set_used_bytes(used_percent);
  status.mutable_usage()->set_usable_bytes(100);
  return status;
}

TEST(RebalancingPolicyTest, SmallGapOrLowUsageNeedsNoMove) {
  EXPECT_THAT(find_unbalanced_nodes(make_map({{9, 95}, {9, 86}})).sources, IsEmpty());
  EXPECT_THAT(find_unbalanced_nodes(make_map({{18, 49}, {6, 0}})).sources, IsEmpty());
  EXPECT_THAT(find_unbalanced_nodes(make_map({})).sources, IsEmpty());
}

TEST(RebalancingPolicyTest, OneNewNodeRelievesSixHundredFullNodes) {
  const proto::ClusterMap map = make_map({{600, 100}, {1, 0}});
  EXPECT_THAT(find_unbalanced_nodes(map).sources, SizeIs(600));
  EXPECT_THAT(find_unbalanced_nodes(map).targets, testing::ElementsAre(&map.nodes(600)));
}

TEST(RebalancingPolicyTest, DrainingAndDownNodesAreNoTargets) {
  proto::ClusterMap map = make_map({{2, 0}, {18, 100}});
  map.mutable_nodes(0)->set_is_draining(true);
  map.mutable_nodes(1)->set_state(proto::NODE_STATE_DOWN);
  EXPECT_THAT(find_unbalanced_nodes(map).targets, IsEmpty());
}

TEST(RebalancingPolicyTest, MoveNeverMakesTargetFullerThanSource) {
  EXPECT_TRUE(is_move_beneficial(make_status(80), make_status(60), 10));
  EXPECT_FALSE(is_move_beneficial(make_status(80), make_status(60), 11));
  EXPECT_FALSE(is_move_beneficial(make_status(80), make_status(71), 1));
}

TEST(RebalancingPolicyTest, NodeWithoutRepairSpaceIsASourceDespiteASmallGap) {
  proto::ClusterMap map = make_map({{2, 100}, {16, 97}});
  map.mutable_nodes(0)->set_is_repair_space_exhausted(true);
  EXPECT_THAT(find_unbalanced_nodes(map).sources, SizeIs(1));
  EXPECT_THAT(find_unbalanced_nodes(map).targets, SizeIs(16));
  proto::NodeStatus source = make_status(101);
  source.mutable_node()->set_is_repair_space_exhausted(true);
  EXPECT_TRUE(is_move_beneficial(source, make_status(97), 3));
  EXPECT_FALSE(is_move_beneficial(source, make_status(97), 5));
}

TEST(RebalancingPolicyTest, NodeThatHasRefusedARepairMayFillATargetWithRepairSpace) {
  proto::NodeStatus source = make_status(98);
  source.mutable_node()->set_is_repair_space_exhausted(true);
  proto::NodeStatus target = make_status(95);
  EXPECT_TRUE(is_move_beneficial(source, target, 4));
  EXPECT_FALSE(is_move_beneficial(source, target, 6));
  target.mutable_node()->set_is_repair_space_exhausted(true);
  EXPECT_FALSE(is_move_beneficial(source, target, 4));
}

TEST(RebalancingPolicyTest, NodesAboveTheMeanAreTargetsOnlyWhileANodeLacksRepairSpace) {
  proto::ClusterMap map = make_map({{7, 100}, {3, 92}, {5, 35}});
  EXPECT_THAT(find_unbalanced_nodes(map).targets, SizeIs(5));
  map.mutable_nodes(0)->set_is_repair_space_exhausted(true);
  EXPECT_THAT(find_unbalanced_nodes(map).targets, SizeIs(8));
}

TEST(RebalancingPolicyTest, TargetIsNoMemberAndKeepsRackLimit) {
  // Nodes 1 to 14 are the members, two per rack. Node 15 is in rack 1, 16 in rack 0, 17 in rack 7.
  proto::ClusterMap map = make_map({{17, 0}});
  for (int i = 0; i < kShardCount; ++i) map.mutable_nodes(i)->set_rack(std::to_string(i / 2));
  map.mutable_nodes(14)->set_rack("1");
  map.mutable_nodes(15)->set_rack("0");
  map.mutable_nodes(16)->set_rack("7");
  std::vector<NodeId> members(kShardCount);
  std::iota(members.begin(), members.end(), 1);
  std::vector<const proto::NodeRecord*> targets;
  for (const proto::NodeRecord& node : map.nodes()) targets.push_back(&node);
  const auto choose_target = [&](const NodeIdSet& excluded_nodes) {
    return choose_rebalancing_target(map, members, excluded_nodes, map.nodes(0), targets);
  };
  EXPECT_EQ(choose_target({}), 16);
  EXPECT_EQ(choose_target({16}), 17);
  EXPECT_EQ(choose_target({16, 17}), std::nullopt);
  // With three members in the source's rack, another rack may get a third instead.
  map.mutable_nodes(13)->set_rack("0");
  EXPECT_EQ(choose_target({}), 15);
}

}  // namespace
}  // namespace quorumfs
