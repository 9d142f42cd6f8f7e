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

TEST_F(BrokenLinkTest, LeaderThatCannotReachTheNodeHandsOver) {
  ASSERT_NO_FATAL_FAILURE(write_while_node_is_down());
  restart_without_link_to_leader(0);
  simulator_.run_for(5min);
  crash_nodes({kNodeIndex + 1, kNodeIndex + 2, kNodeIndex + 3, kNodeIndex + 4});
  EXPECT_TRUE(are_files_intact());
}

}  // namespace
}  // namespace quorumfs
