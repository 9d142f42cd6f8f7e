// Groups whose requests queue, with no failed node.
#include "replicated_cluster.h"
#include "support/open_loop_load.h"

namespace quorumfs {
namespace {

Task<TimePoint> propose_and_get_time(Replica& replica, Deadline deadline) {
  EXPECT_TRUE(is_ok(co_await replica.propose({}, deadline)));
  co_return replica.get_runtime().get_time();
}

Task<Result<void>> insert_key(ReplicatedCluster& cluster, GroupId group_id) {
  QFS_CO_RETURN_IF_ERROR(co_await cluster.insert_async("a", group_id));
  co_return Result<void>{};
}

// Uses the least time that a write leaves for its commit.
Task<Result<proto::KeyValueRecord>> insert_within_reserve(ReplicatedCluster& cluster) {
  proto::KeyValueRecord record;
  record.set_key("a");
  const Deadline deadline = cluster.simulator.get_time() + 900ms;
  return cluster.group_client.call(0, kInsert, record, deadline);
}

// In one `rotation`, the paused followers are the first three that the client tries.
void pause_leader_and_three_followers(ReplicatedCluster& cluster, int rotation) {
  const std::vector<NodeId> follower_ids = cluster.get_followers();
  cluster.get_host(cluster.find_leader()).set_paused(true);
  for (int i = 0; i < 3; ++i) {
    cluster.get_host(follower_ids[(rotation + i) % follower_ids.size()]).set_paused(true);
  }
}

void expect_calls_to_survive_four_paused_voters(
    const std::function<void(ReplicatedCluster&)>& prepare_cluster) {
  for (const int call_count : {1, 16, 25, 64, 500}) {
    for (int rotation = 0; rotation < kVoterCount - 1; ++rotation) {
      SCOPED_TRACE(fmt::format("call_count={} rotation={}", call_count, rotation));
      ReplicatedCluster cluster;
      cluster.insert_keys(30);
      prepare_cluster(cluster);
      pause_leader_and_three_followers(cluster, rotation);
      std::vector<Task<Result<proto::KeyValueRecord>>> calls;
      std::ranges::generate_n(std::back_inserter(calls), call_count,
                              [&] { return insert_within_reserve(cluster); });
      for (const auto& result : cluster.run_on_client(run_all(std::move(calls)))) {
        ASSERT_TRUE(is_ok(result));
      }
    }
  }
}

// On a saturated node, every further iteration of the loop would add its whole duration.
TEST(GroupOverloadTest, ProposalsThatCommitTogetherEndInOneIteration) {
  ReplicatedCluster cluster;
  const NodeId leader_id = cluster.find_leader();
  Replica& replica = *cluster.get_process(leader_id).group_host.find_replica(0);
  std::vector<Task<TimePoint>> proposals;
  std::ranges::generate_n(std::back_inserter(proposals), 5000,
                          [&] { return propose_and_get_time(replica, cluster.get_deadline()); });
  const std::vector<TimePoint> end_times =
      cluster.simulator.run_task(cluster.get_host(leader_id), run_all(std::move(proposals)));
  EXPECT_EQ(end_times.front(), end_times.back());
}

TEST(GroupOverloadTest, ClientWithFewCallsPerGroupStopsHedgingOnceAllAreSlow) {
  constexpr int kGroupCount = 16;
  ReplicatedCluster cluster(1, kGroupCount);
  cluster.simulator.run_for(15s);
  OpenLoopLoad load(cluster.client_host, [&] {
    return insert_key(cluster, cluster.client_host.get_random_below(kGroupCount));
  });
  load.run_for(200, 1s);
  cluster.client_host.set_network_delay(200ms);
  load.run_for(10, 1s);
  const double retry_count = cluster.get_retry_count();
  const WriteCounts counts = load.run_for(10, 5s);
  EXPECT_EQ(counts.get_error_count(), 0);
  EXPECT_LT(cluster.get_retry_count() - retry_count, counts.success_count / 10);
}

TEST(GroupOverloadTest, CallIsNotHedgedWhileItsLeaderAnswersOthers) {
  ReplicatedCluster cluster;
  OpenLoopLoad load(cluster.client_host, [&] { return insert_key(cluster, 0); });
  // Beyond `attempt_timeout`, so that no estimate of the latency prevents the hedges.
  cluster.client_host.set_network_delay(600ms);
  load.run_for(100, 3s);
  const double retry_count = cluster.get_retry_count();
  EXPECT_GT(load.run_for(100, 3s).success_count, 200);
  EXPECT_EQ(cluster.get_retry_count(), retry_count);
}

TEST(GroupOverloadTest, CallsAfterALatencySpikeSurviveFourPausedVoters) {
  for (const Duration delay : {120ms, 300ms, 400ms}) {
    expect_calls_to_survive_four_paused_voters([&](ReplicatedCluster& cluster) {
      cluster.client_host.set_network_delay(delay);
      cluster.insert_keys(3);
      cluster.client_host.set_network_delay(0s);
      cluster.simulator.run_for(1s);
    });
  }
}

TEST(GroupOverloadTest, ConcurrentCallsSurviveFourPausedVoters) {
  expect_calls_to_survive_four_paused_voters([](ReplicatedCluster&) {});
}

TEST(GroupOverloadTest, PausedFollowerDelaysTheSearchForALeaderOnlyBriefly) {
  for (int rotation = 0; rotation < kVoterCount - 1; ++rotation) {
    ReplicatedCluster cluster;
    cluster.insert_keys(30);
    cluster.get_host(cluster.get_followers()[rotation]).set_paused(true);
    cluster.crash_node(cluster.find_leader());
    const TimePoint start_time = cluster.simulator.get_time();
    EXPECT_TRUE(is_ok(cluster.run_on_client(insert_within_reserve(cluster))));
    EXPECT_LT(cluster.simulator.get_time() - start_time, GroupClientOptions().attempt_timeout);
  }
}

TEST(GroupOverloadTest, ForwardedCallSurvivesFourPausedVoters) {
  for (int rotation = 0; rotation < kVoterCount - 1; ++rotation) {
    ReplicatedCluster cluster;
    cluster.insert_keys(30);
    pause_leader_and_three_followers(cluster, rotation);
    EXPECT_TRUE(is_ok(cluster.run_on_client(
        cluster.group_client.call(0, kGetLeader, {}, cluster.get_deadline()))));
  }
}

TEST(GroupOverloadTest, SlowAttemptIsNotRepeatedInItsTerm) {
  ReplicatedCluster cluster;
  cluster.insert_keys(30);
  const double retry_count = cluster.get_retry_count();
  cluster.client_host.set_network_delay(1500ms);
  cluster.insert_keys(1);
  EXPECT_EQ(cluster.get_retry_count(), retry_count);
}

TEST(GroupOverloadTest, CallThatIsUnsentAtItsSendDeadlineHasNoEffect) {
  ReplicatedCluster cluster;
  ReadingClient client(cluster, "new_client");
  cluster.simulator.block_link("new_client", cluster.get_host(cluster.find_leader()).get_name());
  // The client learns who leads, and then finds no relay.
  cluster.simulator.schedule_event(cluster.simulator.get_time() + 250ms,
                                   [&] { cluster.simulator.isolate_host("new_client"); });
  proto::KeyValueRecord record;
  record.set_key("a");
  const Deadline send_deadline = cluster.simulator.get_time() + 500ms;
  EXPECT_TRUE(
      is_error(cluster.simulator.run_task(
                   client.host, client.group_client.call(0, kInsert, record, cluster.get_deadline(),
                                                         {.send_deadline = send_deadline})),
               ErrorCode::kUnavailable));
  EXPECT_EQ(cluster.simulator.get_time(), send_deadline);
  cluster.simulator.unblock_all_links();
  cluster.simulator.run_for(5s);
  EXPECT_TRUE(is_error(cluster.look_up("a"), ErrorCode::kNotFound));
}

TEST(GroupOverloadTest, ConnectionThatOpensTooLateGivesADefiniteError) {
  ReplicatedCluster cluster;
  ReadingClient client(cluster, "new_client");
  client.host.set_network_delay(1200ms);
  proto::KeyValueRecord record;
  record.set_key("a");
  EXPECT_TRUE(is_error(
      cluster.simulator.run_task(
          client.host, client.group_client.call(0, kInsert, record, cluster.get_deadline())),
      ErrorCode::kUnavailable));
  cluster.simulator.run_for(5s);
  EXPECT_TRUE(is_error(cluster.look_up("a"), ErrorCode::kNotFound));
}

}  // namespace
}  // namespace quorumfs
