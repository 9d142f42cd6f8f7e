// Backfill onto one of 14 storage nodes while one of its links drops all packets.
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {
namespace {

class BrokenLinkTest : public MaintenanceFixture {
 protected:
  static constexpr int kNodeIndex = kMetadataNodeCount;

  void write_while_node_is_down() {
    options_.partition_count = 1;
    start_cluster(kShardCount);
    crash_nodes({kNodeIndex});
    append_to_file("file", 200'000);
    simulator_.run_for(10s);
    ASSERT_NE(get_leader_index(0), get_leader_index(kControllerGroupId));
  }

  proto::NodeState get_state() { return get_view().find_node(get_node_id(kNodeIndex))->state(); }

  void restart_without_link_to_leader(GroupId group_id) {
    simulator_.block_both_directions(fmt::format("node.{}", get_leader_index(group_id)),
                                     fmt::format("node.{}", kNodeIndex));
    start_nodes({kNodeIndex});
  }
};

TEST_F(BrokenLinkTest, NodeThatCannotReachTheControllersLeaderStaysUp) {
  ASSERT_NO_FATAL_FAILURE(write_while_node_is_down());
  restart_without_link_to_leader(kControllerGroupId);
  EXPECT_TRUE(is_ok(wait_for_backfill(1min)));
  EXPECT_FALSE(wait_until(
      [&] {
        return get_view().find_node(get_node_id(kNodeIndex))->state() != proto::NODE_STATE_UP;
      },
      1min));
}

TEST_F(BrokenLinkTest, NodeWhoseOpenConnectionToTheControllerBreaksIsUpAgainWithinAMinute) {
  start_cluster(kShardCount);
  simulator_.block_both_directions(fmt::format("node.{}", get_leader_index(kControllerGroupId)),
                                   fmt::format("node.{}", kNodeIndex));
  simulator_.run_for(1min);
  const auto is_down = [&] {
    return get_view().find_node(get_node_id(kNodeIndex))->state() != proto::NODE_STATE_UP;
  };
  EXPECT_FALSE(wait_until(is_down, 1min));
}

// The parameter tells whether the node reaches the controller's leader.
class IsolatedNodeTest : public BrokenLinkTest, public testing::WithParamInterface<bool> {};

TEST_P(IsolatedNodeTest, NodeThatReachesOnlyTheControllerIsDeadUntilItsLinksReturn) {
  start_cluster(kShardCount);
  const int leader_index = get_leader_index(kControllerGroupId);
  for (int i = 0; i < options_.node_count; ++i) {
    const bool is_reachable = i < kMetadataNodeCount && (i == leader_index) == GetParam();
    if (i == kNodeIndex || is_reachable) continue;
    simulator_.block_both_directions(fmt::format("node.{}", i), fmt::format("node.{}", kNodeIndex));
  }
  EXPECT_TRUE(wait_until([&] { return get_state() == proto::NODE_STATE_DEAD; }, 10min));
  simulator_.unblock_all_links();
  EXPECT_TRUE(wait_until([&] { return get_state() == proto::NODE_STATE_UP; }, 1min));
}

INSTANTIATE_TEST_SUITE_P(Routes, IsolatedNodeTest, testing::Bool());

TEST_F(BrokenLinkTest, NodeStaysUpWhileMostOthersFail) {
  options_.node.controller.dead_timeout = 10s;
  start_cluster(2 * kShardCount);
  std::vector<int> indexes(2 * kShardCount - 1);
  std::iota(indexes.begin(), indexes.end(), kNodeIndex + 1);
  crash_nodes(indexes);
  EXPECT_FALSE(wait_until([&] { return get_state() != proto::NODE_STATE_UP; }, 1min));
}

TEST_F(BrokenLinkTest, LeaderThatCannotReachTheNodeHandsOver) {
  ASSERT_NO_FATAL_FAILURE(write_while_node_is_down());
  restart_without_link_to_leader(0);
  simulator_.run_for(5min);
  crash_nodes({kNodeIndex + 1, kNodeIndex + 2, kNodeIndex + 3, kNodeIndex + 4});
  EXPECT_TRUE(are_files_intact());
}

}  // namespace
}  // namespace quorumfs
