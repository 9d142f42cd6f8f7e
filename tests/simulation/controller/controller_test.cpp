#include <set>

#include "cluster/map_records.h"
#include "common/key_encoding.h"
#include "controller/bootstrap.h"
#include "protocol/controller_methods.h"
#include "support/result_assertions.h"
#include "support/seeds.h"
#include "support/simulated_cluster.h"

namespace quorumfs {
namespace {

class ControllerTest : public testing::TestWithParam<uint64_t> {
 protected:
  static SimulatedCluster::Options get_options() {
    SimulatedCluster::Options options;
    options.node.controller.dead_timeout = 10s;
    return options;
  }

  ControllerTest() {
    for (int i = 0; i < cluster_.get_node_count(); ++i) {
      node_ids_.push_back(cluster_.find_node(i)->get_node_id());
    }
    EXPECT_TRUE(wait_until_groups_are_whole());
  }

  const proto::ClusterMap& get_map() { return *client_->get_cluster_view().get_map(); }

  bool wait_for_state(int index, proto::NodeState state, Duration timeout) {
    return simulator_.run_until(
        [&] {
          const proto::NodeRecord* node = find_node_record(get_map(), node_ids_[index]);
          return node != nullptr && node->state() == state;
        },
        timeout);
  }

  // Returns the leader's index, or -1.
  int find_leader(GroupId group_id) {
    for (int i = 0; i < cluster_.get_node_count(); ++i) {
      Node* node = cluster_.find_node(i);
      const auto replica = node ? node->find_group_host()->find_replica(group_id) : nullptr;
      if (replica && replica->is_leader()) return i;
    }
    return -1;
  }

  // The map and the leader agree on nine voters, which have all caught up.
  bool is_group_whole(const proto::GroupRecord& group) {
    const int leader = find_leader(group.group_id());
    if (leader < 0 || group.member_ids_size() != kVoterCount) return false;
    const proto::ReplicaStatus status =
        cluster_.find_node(leader)->find_group_host()->find_replica(group.group_id())->get_status();
    return status.healthy_voter_ids_size() == kVoterCount &&
           status.membership().learner_ids().empty() &&
           std::ranges::is_permutation(status.membership().voter_ids(), group.member_ids());
  }

  bool wait_until_groups_are_whole() {
    for (int step = 0; step < 900; ++step) {
      simulator_.run_for(100ms);
      const auto is_whole = [this](const auto& group) { return is_group_whole(group); };
      if (std::ranges::all_of(get_map().groups(), is_whole)) return true;
    }
    return false;
  }

  template <typename Request, typename Response>
  Result<Response> call_controller(GroupMethod<Request, Response> method, Request request = {}) {
    return simulator_.run_task(
        host_, group_client_.call(kControllerGroupId, method, request, host_.get_time() + 10s));
  }

  Simulator simulator_{GetParam()};
  SimulatedCluster cluster_{simulator_, get_options()};
  SimulatedHost& host_ = simulator_.get_host("client");
  std::unique_ptr<Client> client_ = cluster_.connect_client("client");
  GroupClient group_client_{client_->get_rpc_client(), client_->get_cluster_view()};
  std::vector<NodeId> node_ids_;
};

TEST_P(ControllerTest, LossOfTheLeaderMarksOnlyThatNodeDown) {
  const int leader = find_leader(kControllerGroupId);
  const uint64_t version = get_map().version();
  cluster_.crash_node(leader);
  ASSERT_TRUE(wait_for_state(leader, proto::NODE_STATE_DOWN, 20s));
  for (const proto::NodeRecord& node : get_map().nodes()) {
    EXPECT_EQ(node.modified_version() > version, node.node_id() == node_ids_[leader]);
  }
}

TEST_P(ControllerTest, RestartChangesTheIncarnation) {
  const uint64_t incarnation = find_node_record(get_map(), node_ids_[3])->incarnation();
  cluster_.crash_node(3);
  ASSERT_TRUE(is_ok(cluster_.start_node(3)));
  EXPECT_TRUE(simulator_.run_until(
      [&] { return find_node_record(get_map(), node_ids_[3])->incarnation() != incarnation; },
      20s));
}

TEST_P(ControllerTest, SuspendedPartitionKeepsTheReplicaOfADrainingNode) {
  const NodeId node_id = get_map().groups(0).member_ids(0);
  proto::SuspendPartitionsRequest suspension;
  suspension.set_is_suspended(true);
  ASSERT_TRUE(is_ok(call_controller(kSuspendPartitions, suspension)));
  proto::DrainNodeRequest drain;
  drain.set_node_id(node_id);
  drain.set_is_draining(true);
  ASSERT_TRUE(is_ok(call_controller(kDrainNode, drain)));

  const auto has_left = [&] { return !is_group_member(get_map().groups(0), node_id); };
  EXPECT_FALSE(simulator_.run_until(has_left, 10s));
  ASSERT_TRUE(is_ok(call_controller(kSuspendPartitions)));
  EXPECT_TRUE(simulator_.run_until(has_left, 10s));
}

TEST_P(ControllerTest, EightSuccessiveLossesOfOneGroupAreReplaced) {
  for (int round = 0; round < 2; ++round) {
    const proto::GroupRecord group = *get_map().groups().rbegin();
    std::vector<NodeId> lost_ids(group.member_ids().begin(), group.member_ids().begin() + 4);
    for (const NodeId node_id : lost_ids) {
      cluster_.crash_node(std::ranges::find(node_ids_, node_id) - node_ids_.begin());
    }
    simulator_.run_for(1s);
    ASSERT_TRUE(wait_until_groups_are_whole());
    for (const NodeId node_id : lost_ids) EXPECT_EQ(count_replicas(get_map(), node_id), 0);
  }
  EXPECT_TRUE(is_ok(call_controller(kRaiseEpoch)));
}

TEST_P(ControllerTest, ErasedNodeJoinsAsANewNodeAndReceivesReplicas) {
  const NodeId old_id = node_ids_[5];
  cluster_.crash_node(5);
  cluster_.get_host(5).get_disk().erase_contents();
  ASSERT_TRUE(is_ok(cluster_.start_node(5)));
  ASSERT_TRUE(wait_for_state(5, proto::NODE_STATE_DEAD, 20s));
  node_ids_[5] = cluster_.find_node(5)->get_node_id();
  ASSERT_TRUE(wait_until_groups_are_whole());
  EXPECT_EQ(count_replicas(get_map(), old_id), 0);
  EXPECT_GT(count_replicas(get_map(), node_ids_[5]), 0);
}

TEST_P(ControllerTest, DrainedLeaderIsRemovedAndCannotRegisterAgain) {
  const NodeId node_id = node_ids_[find_leader(kControllerGroupId)];
  proto::RemoveNodeRequest removal;
  removal.set_node_id(node_id);
  EXPECT_TRUE(is_error(call_controller(kRemoveNode, removal), ErrorCode::kBusy));
  proto::DrainNodeRequest drain;
  drain.set_node_id(node_id);
  drain.set_is_draining(true);
  ASSERT_TRUE(is_ok(call_controller(kDrainNode, drain)));
  ASSERT_TRUE(simulator_.run_until([&] { return count_replicas(get_map(), node_id) == 0; }, 60s));
  ASSERT_TRUE(is_ok(call_controller(kRemoveNode, removal)));
  simulator_.run_for(5s);
  EXPECT_EQ(find_node_record(get_map(), node_id), nullptr);
  EXPECT_TRUE(wait_until_groups_are_whole());
}

// `admin recover controller` starts from the map of any node.
TEST_P(ControllerTest, BanOfAnEarlierReleaseReachesTheMapOfEveryNode) {
  constexpr NodeId kBannedId = 77;
  simulator_.run_for(2s);
  for (int i = 0; i < cluster_.get_node_count(); ++i) {
    const auto replica = cluster_.find_node(i)->find_group_host()->find_replica(kControllerGroupId);
    if (!replica) continue;
    replica->get_store().put(encode_key('b', kBannedId), {});
    replica->get_state_machine().handle_snapshot_installed();
  }
  ASSERT_TRUE(is_ok(call_controller(kRaiseEpoch)));
  simulator_.run_for(5s);
  for (int i = 0; i < cluster_.get_node_count(); ++i) {
    const auto map = cluster_.find_node(i)->get_cluster_view().get_map();
    EXPECT_EQ(std::ranges::count(map->banned_node_ids(), kBannedId), 1) << "node." << i;
  }
}

TEST_P(ControllerTest, ColdStartKeepsTheEpochAndRefusesASecondBootstrap) {
  const Epoch epoch = get_value(call_controller(kRaiseEpoch)).epoch();
  std::vector<std::string> addresses;
  for (const proto::NodeRecord& node : get_map().nodes()) addresses.push_back(node.address());
  for (int i = 0; i < cluster_.get_node_count(); ++i) cluster_.crash_node(i);
  for (int i = 0; i < cluster_.get_node_count(); ++i) ASSERT_TRUE(is_ok(cluster_.start_node(i)));
  EXPECT_GT(get_value(call_controller(kRaiseEpoch)).epoch(), epoch);
  EXPECT_FALSE(get_value(simulator_.run_task(
      host_, bootstrap_cluster(client_->get_rpc_client(), addresses, 4, host_.get_time() + 5s))));
}

class EpochTimerTest : public testing::Test {
 protected:
  static constexpr Duration kEpochInterval = 20s;

  void start_cluster(FeatureVersion version = kMaxFeatureVersion) {
    SimulatedCluster::Options options;
    options.node.controller.epoch_interval = kEpochInterval;
    options.node.max_feature_version = version;
    cluster_.emplace(simulator_, options);
  }

  void restart_nodes(Duration wall_clock_step = 0s) {
    for (int index = 0; index < cluster_->get_node_count(); ++index) {
      cluster_->crash_node(index);
      cluster_->get_host(index).shift_wall_clock(wall_clock_step);
      ASSERT_TRUE(is_ok(cluster_->start_node(index)));
    }
  }

  Epoch get_epoch() { return cluster_->find_node(0)->get_cluster_view().get_map()->epoch(); }

  bool wait_for_epoch(Epoch epoch, Duration timeout) {
    return simulator_.run_until([&] { return get_epoch() >= epoch; }, timeout);
  }

  Simulator simulator_{1};
  std::optional<SimulatedCluster> cluster_;
};

TEST_F(EpochTimerTest, RepeatedRestartsDoNotPostponeTheNextEpoch) {
  start_cluster();
  const Epoch initial_epoch = get_epoch();
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    restart_nodes();
    simulator_.run_for(kEpochInterval / 2);
  }
  EXPECT_GT(get_epoch(), initial_epoch);
}

TEST_F(EpochTimerTest, RestartDoesNotEndARecentEpoch) {
  start_cluster();
  const Epoch epoch = get_epoch() + 1;
  ASSERT_TRUE(wait_for_epoch(epoch, 2 * kEpochInterval));
  restart_nodes();
  simulator_.run_for(kEpochInterval / 2);
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(EpochTimerTest, WallClockStepAffectsOnlyOneEpoch) {
  start_cluster();
  const Epoch initial_epoch = get_epoch() + 1;
  ASSERT_TRUE(wait_for_epoch(initial_epoch, 2 * kEpochInterval));
  restart_nodes(/*wall_clock_step=*/1h);
  simulator_.run_for(kEpochInterval / 2);
  EXPECT_EQ(get_epoch(), initial_epoch + 1);
  restart_nodes(/*wall_clock_step=*/-2h);
  EXPECT_TRUE(wait_for_epoch(initial_epoch + 2, kEpochInterval + 5s));
}

// A replica of 0.6.0 would not store it.
TEST_F(EpochTimerTest, StartTimeIsNotStoredBelowVersion3) {
  start_cluster(/*version=*/2);
  ASSERT_TRUE(wait_for_epoch(get_epoch() + 1, 2 * kEpochInterval));
  int replica_count = 0;
  for (int index = 0; index < cluster_->get_node_count(); ++index) {
    const auto replica =
        cluster_->find_node(index)->find_group_host()->find_replica(kControllerGroupId);
    if (!replica) continue;
    ++replica_count;
    EXPECT_FALSE(replica->get_store().get("e")) << "node." << index;
  }
  EXPECT_EQ(replica_count, kVoterCount);
}

TEST_P(ControllerTest, RandomCrashesDuringReplicaMovesConverge) {
  std::mt19937_64& random = simulator_.get_random_engine();
  std::set<int> stopped_indexes;
  for (int step = 0; step < 12; ++step) {
    const int index = stopped_indexes.size() < 3 ? random() % 18 : *stopped_indexes.begin();
    if (stopped_indexes.erase(index) > 0) {
      ASSERT_TRUE(is_ok(cluster_.start_node(index)));
    } else {
      cluster_.crash_node(index);
      stopped_indexes.insert(index);
    }
    simulator_.run_for(random() % 8000 * 1ms);
  }
  for (const int index : stopped_indexes) ASSERT_TRUE(is_ok(cluster_.start_node(index)));
  EXPECT_TRUE(wait_until_groups_are_whole());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ControllerTest, testing::ValuesIn(get_test_seeds(2)));

TEST_P(ControllerTest, NodesThatStaySlowAreReplacedAndReturnOnceTheyAreFast) {
  const auto count_replicas = [&](int index) {
    return std::ranges::count_if(get_map().groups(), [&](const proto::GroupRecord& group) {
      EXPECT_GE(group.member_ids_size(), kVoterCount);
      return is_group_member(group, node_ids_[index]);
    });
  };
  cluster_.get_host(0).get_disk().set_injected_delay(5s);
  cluster_.get_host(1).set_network_delay(200ms);
  simulator_.run_for(50s);
  EXPECT_GT(std::min(count_replicas(0), count_replicas(1)), 0);
  EXPECT_TRUE(
      simulator_.run_until([&] { return count_replicas(0) + count_replicas(1) == 0; }, 1min));
  EXPECT_TRUE(wait_until_groups_are_whole());

  cluster_.get_host(0).get_disk().set_injected_delay(0s);
  simulator_.run_for(6min);
  EXPECT_GT(count_replicas(0), 0);
  EXPECT_EQ(count_replicas(1), 0);
}

TEST_P(ControllerTest, NoNodeIsMarkedWhileManyAreSlow) {
  for (const int slow_count : {8, 16}) {
    for (int i = 0; i < slow_count; ++i) cluster_.get_host(i).get_disk().set_injected_delay(100ms);
    simulator_.run_for(90s);
    EXPECT_EQ(std::ranges::count_if(get_map().nodes(), &proto::NodeRecord::is_slow), 0);
  }
}

}  // namespace
}  // namespace quorumfs
