#include <map>
#include <set>

#include "test_maps.h"

namespace quorumfs {
namespace {

// Plans and completes moves until none is left. Returns their number.
int run_moves(proto::ClusterMap& map) {
  const ControllerOptions options;
  int move_count = 0;
  while (move_count < 10000) {
    std::vector<proto::GroupRecord> moves = plan_replica_moves(map, options);
    if (moves.empty()) return move_count;
    EXPECT_LE(moves.size(), options.max_replica_moves);
    for (const proto::GroupRecord& group : moves) {
      replace_group_record(map, complete_replica_move(group));
      ++move_count;
    }
  }
  ADD_FAILURE() << "the moves do not terminate";
  return move_count;
}

void expect_even_spread(const proto::ClusterMap& map, int max_per_rack, int max_difference) {
  for (const proto::GroupRecord& group : map.groups()) {
    EXPECT_EQ(std::set(group.member_ids().begin(), group.member_ids().end()).size(), kVoterCount);
    std::map<std::string, int> rack_counts;
    for (const NodeId node_id : group.member_ids()) {
      EXPECT_LE(++rack_counts[find_node_record(map, node_id)->rack()], max_per_rack);
    }
  }
  std::set<int> replica_counts;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (node.state() == proto::NODE_STATE_UP && !node.is_draining()) {
      replica_counts.insert(count_replicas(map, node.node_id()));
    }
  }
  EXPECT_LE(*replica_counts.rbegin() - *replica_counts.begin(), max_difference);
}

TEST(ReplicaPlacementTest, GroupWithoutMembersGetsAnotherNodeAfterLosingTheJoiningOne) {
  proto::ClusterMap map = make_test_map(18, 1);
  const auto lose_members_and_plan = [&] {
    for (proto::NodeRecord& node : *map.mutable_nodes()) {
      if (is_group_member(map.groups(0), node.node_id())) node.set_state(proto::NODE_STATE_DEAD);
    }
    for (int round = 0; round < 3; ++round) {
      for (const auto& group : plan_replica_moves(map, {})) replace_group_record(map, group);
    }
  };
  lose_members_and_plan();
  lose_members_and_plan();
  const proto::NodeRecord* joining_node = find_node_record(map, map.groups(0).joining_node_id());
  ASSERT_NE(joining_node, nullptr);
  EXPECT_EQ(joining_node->state(), proto::NODE_STATE_UP);
}

TEST(ReplicaPlacementTest, SlowNodeLosesItsReplicasWithoutCrowdingARack) {
  proto::ClusterMap map = make_test_map(18, 16, 9);
  get_mutable_node(map, 1).set_is_slow(true);
  run_moves(map);
  EXPECT_EQ(count_replicas(map, 1), 0);
  // The only other node of that rack.
  EXPECT_EQ(count_replicas(map, 10), map.groups_size());
  get_mutable_node(map, 10).set_is_slow(true);
  EXPECT_EQ(run_moves(map), 0);
}

TEST(ReplicaPlacementTest, SlowNodeReplacesADeadOneIfNoOtherCan) {
  proto::ClusterMap map = make_test_map(14);
  get_mutable_node(map, 1).set_is_slow(true);
  for (NodeId node_id = 2; node_id <= 6; ++node_id) {
    run_moves(map);
    EXPECT_EQ(count_replicas(map, 1), 0);
    get_mutable_node(map, node_id).set_state(proto::NODE_STATE_DEAD);
  }
  run_moves(map);
  EXPECT_EQ(count_replicas(map, 1), map.groups_size());
}

TEST(ReplicaPlacementTest, InitialMapIsSpreadAndNeedsNoMoves) {
  for (const auto& [node_count, rack_count, max_per_rack] :
       {std::tuple{14, 0, 9}, {18, 3, 3}, {50, 5, 2}, {1000, 40, 1}}) {
    proto::ClusterMap map = make_test_map(node_count, 256, rack_count);
    expect_even_spread(map, max_per_rack, 1);
    EXPECT_EQ(run_moves(map), 0);
  }
}

TEST(ReplicaPlacementTest, InitialMapNeedsEnoughDistinctNodesOfEachRole) {
  std::vector<proto::NodeRecord> nodes;
  for (NodeId id = 1; id <= 13; ++id) nodes.push_back(make_test_node(id));
  EXPECT_TRUE(is_error(create_initial_map(1, nodes, 4), ErrorCode::kInvalidArgument));
  nodes.push_back(nodes[0]);
  EXPECT_TRUE(is_error(create_initial_map(1, nodes, 4), ErrorCode::kInvalidArgument));
  nodes.back() = make_test_node(14);
  EXPECT_TRUE(is_ok(create_initial_map(1, nodes, 4)));
  for (int i = 0; i < 6; ++i) nodes[i].set_has_metadata_role(false);
  EXPECT_TRUE(is_error(create_initial_map(1, nodes, 4), ErrorCode::kInvalidArgument));
}

TEST(ReplicaPlacementTest, PartitionsShareFixedSetsOfNodes) {
  for (const int rack_count : {0, 3, 9}) {
    const proto::ClusterMap map = make_test_map(72, 256, rack_count);
    std::set<std::set<NodeId>> member_sets;
    for (const proto::GroupRecord& group : map.groups()) {
      if (group.group_id() == kControllerGroupId) continue;
      member_sets.emplace(group.member_ids().begin(), group.member_ids().end());
    }
    EXPECT_EQ(member_sets.size(), 72 / kVoterCount) << "rack_count=" << rack_count;
  }
}

TEST(ReplicaPlacementTest, DownNodeKeepsItsReplicas) {
  proto::ClusterMap map = make_test_map(18);
  get_mutable_node(map, 3).set_state(proto::NODE_STATE_DOWN);
  EXPECT_EQ(run_moves(map), 0);
}

TEST(ReplicaPlacementTest, ReplicasLeaveDeadDrainingAndRemovedNodes) {
  proto::ClusterMap map = make_test_map(30, 64, 3);
  get_mutable_node(map, 3).set_state(proto::NODE_STATE_DEAD);
  get_mutable_node(map, 4).set_is_draining(true);
  erase_node_record(map, 5);
  run_moves(map);
  for (const NodeId node_id : {3, 4, 5}) EXPECT_EQ(count_replicas(map, node_id), 0);
  expect_even_spread(map, 3, 1);
}

TEST(ReplicaPlacementTest, NewNodeReceivesItsShareWithFewOtherMoves) {
  proto::ClusterMap map = make_test_map(18, 63);
  put_node_record(map, make_test_node(19));
  const int move_count = run_moves(map);
  EXPECT_LE(move_count, count_replicas(map, 19) * 11 / 10);
  expect_even_spread(map, 9, 1);
}

TEST(ReplicaPlacementTest, DeadNodeKeepsItsReplicasWithoutATarget) {
  proto::ClusterMap map = make_test_map(14);
  for (NodeId id = 10; id <= 14; ++id) get_mutable_node(map, id).set_has_metadata_role(false);
  run_moves(map);
  get_mutable_node(map, 1).set_state(proto::NODE_STATE_DEAD);
  EXPECT_EQ(run_moves(map), 0);
}

TEST(ReplicaPlacementTest, MoveToANodeThatDiesIsAbandoned) {
  proto::ClusterMap map = make_test_map(18, 1);
  get_mutable_node(map, map.groups(0).member_ids(0)).set_is_draining(true);
  const proto::GroupRecord started = plan_replica_moves(map, {}).at(0);
  replace_group_record(map, started);
  get_mutable_node(map, started.joining_node_id()).set_state(proto::NODE_STATE_DEAD);
  const proto::GroupRecord abandoned = plan_replica_moves(map, {}).at(0);
  EXPECT_EQ(abandoned.group_id(), started.group_id());
  EXPECT_EQ(abandoned.joining_node_id(), 0);
  EXPECT_EQ(abandoned.leaving_node_id(), started.joining_node_id());
}

}  // namespace
}  // namespace quorumfs
