#include "controller/node_monitor.h"

#include "controller/node_administration.h"
#include "test_maps.h"

namespace quorumfs {
namespace {

class NodeMonitorTest : public testing::Test {
 protected:
  NodeMonitorTest() { monitor_.reset(now_); }

  Result<bool> send_heartbeat(const proto::NodeRecord& node) {
    proto::HeartbeatRequest request;
    request.set_cluster_id(kTestClusterId);
    *request.mutable_node() = node;
    return monitor_.record_heartbeat(map_, request);
  }

  void commit_changes() {
    for (const proto::NodeRecord& node : monitor_.check_nodes(map_, now_)) {
      put_node_record(map_, node);
    }
    monitor_.observe_map(map_, now_);
  }

  // Every node but node 1 keeps sending heartbeats.
  void run_for(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += monitor_.get_check_interval()) {
      for (const proto::NodeRecord& node : map_.nodes()) {
        if (node.node_id() != 1) get_value(send_heartbeat(node));
      }
      commit_changes();
    }
  }

  proto::NodeState get_state(NodeId node_id) { return get_mutable_node(map_, node_id).state(); }

  TimePoint now_{1h};
  proto::ClusterMap map_ = make_test_map(18);
  NodeMonitor monitor_{ControllerOptions()};
};

TEST_F(NodeMonitorTest, SilentNodeBecomesDownThenDeadAndMayReturn) {
  run_for(3500ms);
  EXPECT_EQ(get_state(1), proto::NODE_STATE_UP);
  run_for(1s);
  EXPECT_EQ(get_state(1), proto::NODE_STATE_DOWN);
  run_for(299s);
  EXPECT_EQ(get_state(1), proto::NODE_STATE_DOWN);
  run_for(2s);
  EXPECT_EQ(get_state(1), proto::NODE_STATE_DEAD);
  EXPECT_EQ(get_state(2), proto::NODE_STATE_UP);
  EXPECT_TRUE(get_value(send_heartbeat(make_test_node(1))));
  commit_changes();
  EXPECT_EQ(get_state(1), proto::NODE_STATE_UP);
}

TEST_F(NodeMonitorTest, DowngradeIsRecordedBeforeTheFinalizationAndRefusedAfterIt) {
  proto::NodeRecord node = make_test_node(1);
  *node.mutable_program_version() = make_program_version(1);
  EXPECT_TRUE(is_error(send_heartbeat(node), ErrorCode::kUnsupportedVersion));
  map_.set_cluster_version(1);
  EXPECT_TRUE(get_value(send_heartbeat(node)));
  commit_changes();
  EXPECT_EQ(get_mutable_node(map_, 1).program_version().max_feature_version(), 1);
}

TEST_F(NodeMonitorTest, UsageChangesOfALargeClusterShareVersionsButFullnessDoesNotWait) {
  map_ = make_test_map(640);
  proto::ClusterMap reported_map = map_;
  int version_count = 0;
  const auto report_nodes = [&] {
    now_ += monitor_.get_check_interval();
    for (const proto::NodeRecord& node : reported_map.nodes()) get_value(send_heartbeat(node));
    const std::string old_map = map_.SerializeAsString();
    commit_changes();
    version_count += map_.SerializeAsString() != old_map;
  };
  // One change per check, for 20 s.
  for (NodeId node_id = 1; node_id <= 81; ++node_id) {
    get_mutable_node(reported_map, node_id).set_used_percent(70);
    report_nodes();
  }
  EXPECT_EQ(version_count, 3);
  EXPECT_EQ(get_mutable_node(map_, 50).used_percent(), 70);
  get_mutable_node(reported_map, 100).set_is_full(true);
  report_nodes();
  EXPECT_TRUE(get_mutable_node(map_, 100).is_full());
}

TEST_F(NodeMonitorTest, PauseOfTheLeaderMarksNobodyDown) {
  run_for(1s);
  now_ += 1h;
  EXPECT_TRUE(monitor_.check_nodes(map_, now_).empty());
}

TEST_F(NodeMonitorTest, NewLeaderWaitsAFullDownTimeoutButKeepsTheDeadTimer) {
  run_for(3s);
  monitor_.reset(now_);
  run_for(3500ms);
  EXPECT_EQ(get_state(1), proto::NODE_STATE_UP);
  run_for(200s);
  monitor_.reset(now_);
  run_for(110s);
  EXPECT_EQ(get_state(1), proto::NODE_STATE_DEAD);
}

TEST_F(NodeMonitorTest, StoppingNodeIsDownAtOnce) {
  proto::NodeRecord node = make_test_node(1);
  node.set_state(proto::NODE_STATE_DOWN);
  EXPECT_TRUE(get_value(send_heartbeat(node)));
  commit_changes();
  EXPECT_EQ(get_state(1), proto::NODE_STATE_DOWN);
}

TEST_F(NodeMonitorTest, NewNodeAtTheSameAddressMakesTheOldOneDead) {
  proto::NodeRecord node = make_test_node(1);
  node.set_node_id(100);
  EXPECT_TRUE(get_value(send_heartbeat(node)));
  run_for(5s);
  EXPECT_EQ(get_state(100), proto::NODE_STATE_UP);
  EXPECT_EQ(get_state(1), proto::NODE_STATE_DEAD);
}

TEST_F(NodeMonitorTest, OnlyMaterialChangesNeedAMapVersion) {
  proto::NodeRecord node = make_test_node(1);
  node.set_used_percent(1);
  EXPECT_FALSE(get_value(send_heartbeat(node)));
  EXPECT_TRUE(monitor_.check_nodes(map_, now_).empty());
  get_mutable_node(map_, 1).set_is_draining(true);
  node.set_incarnation(5);
  EXPECT_TRUE(get_value(send_heartbeat(node)));
  commit_changes();
  EXPECT_EQ(get_mutable_node(map_, 1).incarnation(), 5);
  EXPECT_TRUE(get_mutable_node(map_, 1).is_draining());
}

TEST_F(NodeMonitorTest, SecondAddressIsRefusedUntilTheFirstIsDown) {
  proto::NodeRecord node = make_test_node(1);
  node.set_address("other:1");
  EXPECT_TRUE(is_error(send_heartbeat(node), ErrorCode::kAlreadyExists));
  run_for(5s);
  EXPECT_TRUE(get_value(send_heartbeat(node)));
}

TEST_F(NodeMonitorTest, InvalidHeartbeatIsRefused) {
  EXPECT_TRUE(is_error(send_heartbeat(make_test_node(0)), ErrorCode::kInvalidArgument));
  map_.set_cluster_id(78);
  EXPECT_TRUE(is_error(send_heartbeat(make_test_node(1)), ErrorCode::kConflict));
}

TEST(NodeAdministrationTest, DrainMustLeaveFourteenStorageNodes) {
  proto::ClusterMap map = make_test_map(15);
  proto::DrainNodeRequest request;
  request.set_node_id(1);
  request.set_is_draining(true);
  proto::MapChange change;
  EXPECT_TRUE(is_ok(plan_drain(map, request, change)));
  get_mutable_node(map, 2).set_is_draining(true);
  EXPECT_TRUE(is_error(plan_drain(map, request, change), ErrorCode::kInvalidArgument));
}

TEST(NodeAdministrationTest, RunningNodeIsRemovedOnlyWhenItHoldsNothing) {
  proto::ClusterMap map = make_test_map(18);
  put_node_record(map, make_test_node(19));
  proto::MapChange change;
  EXPECT_TRUE(is_error(plan_removal(map, 19, 0, change), ErrorCode::kBusy));
  get_mutable_node(map, 19).set_is_draining(true);
  EXPECT_TRUE(is_error(plan_removal(map, 19, 1, change), ErrorCode::kBusy));
  EXPECT_TRUE(is_error(plan_removal(map, 19, std::nullopt, change), ErrorCode::kBusy));
  EXPECT_TRUE(is_ok(plan_removal(map, 19, 0, change)));
  EXPECT_TRUE(change.is_removal_final());
}

TEST(NodeAdministrationTest, RemovalKeepsSevenVotersPerGroup) {
  proto::ClusterMap map = make_test_map(30);
  const proto::GroupRecord group = map.groups(0);
  for (int i = 0; i < 4; ++i) {
    get_mutable_node(map, group.member_ids(i)).set_state(proto::NODE_STATE_DOWN);
    proto::MapChange change;
    EXPECT_EQ(plan_removal(map, group.member_ids(i), std::nullopt, change).has_value(), i < 2);
    EXPECT_FALSE(change.is_removal_final());
    erase_node_record(map, change.removed_node_id());
  }
}

}  // namespace
}  // namespace quorumfs
