// A client finds a leader whose term is not above the latest one that it knows.
#include "replicated_cluster.h"

namespace quorumfs {
namespace {

TEST(LeaderLocatorTest, LeaderIsFoundAfterItsHandlerAnsweredNotLeader) {
  constexpr GroupMethod<proto::Empty, proto::Empty> kRefuse{{903, "refuse", Access::kClient},
                                                            Routing::kLeader};
  ReplicatedCluster cluster;
  cluster.get_process(cluster.find_leader())
      .group_host.register_handler<StateMachine>(
          kRefuse, [](Replica&, StateMachine&, auto, RequestContext) -> Task<Result<proto::Empty>> {
            co_return make_error(ErrorCode::kNotLeader, "the leader tasks are not running");
          });
  ASSERT_TRUE(is_error(
      cluster.run_on_client(cluster.group_client.call(0, kRefuse, {}, cluster.get_deadline())),
      ErrorCode::kUnavailable));
  EXPECT_TRUE(is_ok(cluster.insert("key")));
}

TEST(LeaderLocatorTest, CallsThatAreAlwaysSlowerThanCommitsStartNoSearch) {
  constexpr GroupMethod<proto::Empty, proto::Empty> kDelay{{903, "delay", Access::kClient},
                                                           Routing::kLeader};
  ReplicatedCluster cluster;
  const NodeId leader_id = cluster.find_leader();
  cluster.get_process(leader_id).group_host.register_handler<StateMachine>(
      kDelay,
      [](Replica& replica, StateMachine&, auto, RequestContext) -> Task<Result<proto::Empty>> {
        co_await replica.get_runtime().sleep_for(200ms);
        co_return proto::Empty();
      });
  const auto count_comparisons_after_calls = [&] {
    for (int i = 0; i < 150; ++i) {
      const Deadline deadline = cluster.get_deadline();
      if (i % 30 == 0)
        get_value(cluster.run_on_client(cluster.group_client.call(0, kDelay, {}, deadline)));
      get_value(cluster.run_on_client(
          cluster.group_client.call(0, kInsert, {}, deadline, {.send_deadline = deadline})));
    }
    return cluster.get_metric(leader_id, R"(rpc_requests_total{method="compare_routes"})");
  };
  const double initial_count = count_comparisons_after_calls();
  cluster.simulator.run_for(20s);
  EXPECT_EQ(count_comparisons_after_calls(), initial_count);
}

TEST(LeaderLocatorTest, LeaderIsFoundAfterAllVotersWereRolledBackToAnEarlierTerm) {
  ReplicatedCluster cluster;
  std::map<NodeId, SimulatedDisk::Contents> old_contents;
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
    old_contents[node_id] = cluster.get_host(node_id).get_disk().copy_durable_contents();
  }
  // Together, these cold starts skip more terms than the one after the rollback.
  for (int i = 0; i < 10; ++i) {
    for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) cluster.crash_node(node_id);
    for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id)
      get_value(cluster.start_node(node_id));
    ASSERT_TRUE(cluster.wait_until_converged());
  }
  for (int i = 0; i < 20; ++i) {
    SimulatedHost& leader_host = cluster.get_host(cluster.find_leader());
    leader_host.set_paused(true);
    cluster.insert_keys(1);
    leader_host.set_paused(false);
  }
  const uint64_t lost_term = cluster.get_status(cluster.find_leader()).term();
  for (auto& [node_id, contents] : old_contents) {
    cluster.crash_node(node_id);
    cluster.get_host(node_id).get_disk().restore_contents(std::move(contents));
  }
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id)
    get_value(cluster.start_node(node_id));
  ASSERT_TRUE(cluster.wait_until_converged());
  ASSERT_LT(cluster.get_status(cluster.find_leader()).term(), lost_term);

  std::ignore = cluster.insert("first");
  cluster.simulator.run_for(kLeaderWaitDuration);
  EXPECT_TRUE(is_ok(cluster.insert("second")));
}

}  // namespace
}  // namespace quorumfs
