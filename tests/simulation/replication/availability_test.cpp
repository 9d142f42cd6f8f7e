// Proposals, reads and leadership, with and without failed nodes.
#include "replicated_cluster.h"
#include "support/known_issue.h"
#include "support/queue_load.h"

namespace quorumfs {
namespace {

Task<void> propose(Replica& replica, std::string key, Priority priority, Deadline deadline,
                   std::vector<Result<std::string>>& results) {
  proto::KeyValueRecord record;
  record.set_key(key);
  Result<std::string> result =
      co_await replica.propose(record.SerializeAsString(), deadline, priority);
  results.push_back(result ? Result<std::string>(key) : result);
}

TEST(AvailabilityTest, RetriesDoNotGrowWithTheNumberOfWaitingCalls) {
  for (const bool pauses_all_voters : {false, true}) {
    ReplicatedCluster cluster;
    cluster.insert_keys(5);
    cluster.get_host(cluster.find_leader()).set_paused(true);
    for (NodeId node_id = 1; pauses_all_voters && node_id <= kVoterCount; ++node_id) {
      cluster.get_host(node_id).set_paused(true);
    }
    constexpr int kCallCount = 1000;
    std::vector<Task<Result<std::string>>> calls;
    calls.reserve(kCallCount);
    for (int i = 0; i < kCallCount; ++i) calls.push_back(cluster.insert_async(std::to_string(i)));
    for (const auto& result : cluster.run_on_client(run_all(std::move(calls)))) {
      ASSERT_EQ(result.has_value(), !pauses_all_voters);
    }
    // Each call goes to the new leader once. Without one, only tokens and probes are spent.
    EXPECT_LT(cluster.get_retry_count(), pauses_all_voters ? 200 : kCallCount + 200);
  }
}

TEST(AvailabilityTest, QuorumWithSlowDisksElectsALeader) {
  for (const auto& [slow_count, delay] : {std::pair{1, 1s}, {3, 1s}, {1, 5s}}) {
    ReplicatedCluster cluster;
    const std::string number = get_value(cluster.insert("a"));
    ASSERT_TRUE(cluster.wait_until_converged());
    const std::vector<NodeId> follower_ids = cluster.get_followers();
    cluster.crash_node(cluster.find_leader());
    for (int i = 0; i < 3; ++i) cluster.crash_node(follower_ids[i]);
    for (int i = 0; i < slow_count; ++i) {
      cluster.get_host(follower_ids[3 + i]).get_disk().set_injected_delay(delay);
    }
    ASSERT_TRUE(
        cluster.simulator.run_until([&] { return cluster.find_leader() != 0; }, 20 * delay));
    EXPECT_EQ(get_value(cluster.look_up("a")), number);
  }
}

TEST(AvailabilityTest, InitialCommandIsAppliedFirstAndFoundingIsIdempotent) {
  ReplicatedCluster cluster;
  EXPECT_EQ(get_value(cluster.insert("a")), "2");
  GroupHost& host = cluster.get_process(1).group_host;
  ASSERT_TRUE(is_ok(cluster.simulator.run_task(cluster.get_host(1), host.bootstrap_group(0, {1}))));
  ASSERT_TRUE(cluster.wait_until_converged());
  EXPECT_EQ(cluster.read_records(1).at("key/initial"), "1");
  EXPECT_EQ(cluster.read_records(1).at("key/a"), "2");
}

TEST(AvailabilityTest, FollowerReadSeesEveryAcknowledgedWrite) {
  ReplicatedCluster cluster;
  for (const NodeId node_id : cluster.get_followers()) {
    const std::string key = std::to_string(node_id);
    const std::string number = get_value(cluster.insert(key));
    const auto replica = cluster.get_process(node_id).group_host.find_replica(0);
    // Shorter than lazy_follower_delay: a reader gets its entries at once.
    const Deadline deadline = cluster.simulator.get_time() + 1ms;
    ASSERT_TRUE(is_ok(cluster.simulator.run_task(cluster.get_host(node_id),
                                                 replica->wait_for_read_barrier(deadline))));
    EXPECT_EQ(replica->get_store().get("key/" + key), number);
  }
}

TEST(AvailabilityTest, ReadBarrierInIdleGroupTakesTwoRoundTripsOnEveryReplica) {
  ReplicatedCluster cluster;
  cluster.simulator.run_for(1s);
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
    const auto replica = cluster.get_process(node_id).group_host.find_replica(0);
    const Deadline deadline = cluster.simulator.get_time() + 1ms;
    EXPECT_TRUE(is_ok(cluster.simulator.run_task(cluster.get_host(node_id),
                                                 replica->wait_for_read_barrier(deadline))));
  }
}

TEST(AvailabilityTest, LeaderRequestIsForwardedAndClientLearnsLeader) {
  ReplicatedCluster cluster;
  const NodeId leader_id = cluster.find_leader();
  const auto response = cluster.run_on_client(
      cluster.group_client.call(0, kGetLeader, proto::KeyValueRecord(), cluster.get_deadline()));
  EXPECT_EQ(get_value(response).value(), std::to_string(leader_id));
  EXPECT_EQ(cluster.group_client.get_presumed_leader(0), leader_id);
}

// Kills or pauses the leader and three followers.
void fail_four_voters(ReplicatedCluster& cluster, bool kills_voters) {
  std::vector<NodeId> node_ids = cluster.get_followers();
  std::ranges::shuffle(node_ids, cluster.simulator.get_random_engine());
  for (const NodeId node_id : {cluster.find_leader(), node_ids[0], node_ids[1], node_ids[2]}) {
    kills_voters ? cluster.crash_node(node_id) : cluster.get_host(node_id).set_paused(true);
  }
}

TEST(AvailabilityTest, WriteSucceedsWithinOneSecondWithFourVotersKilledOrPaused) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    ReplicatedCluster cluster(seed);
    cluster.simulator.get_network_options().latency = 700us;
    cluster.insert_keys(3);
    if (seed % 3 == 0) cluster.simulator.run_for(1s);
    fail_four_voters(cluster, /*kills_voters=*/seed % 2 == 0);
    const TimePoint start_time = cluster.simulator.get_time();
    EXPECT_EQ(cluster.insert("a").value_or("failed"), "5");
    EXPECT_LT(cluster.simulator.get_time() - start_time, 1s);
  }
}

// A client sends a commit until 900 ms before its deadline, so a longer failover would end in
// kOutcomeUnknown.
TEST(AvailabilityTest, FailoverOnASlowNetworkEndsWithinTheCommitReserve) {
  constexpr int kSeedCount = 200;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    ReplicatedCluster cluster(seed);
    cluster.simulator.get_network_options().latency = 20ms;
    for (const TimePoint end_time = cluster.simulator.get_time() + 15s;
         cluster.simulator.get_time() < end_time; cluster.simulator.run_for(20ms)) {
      cluster.insert_keys(1);
    }
    cluster.insert_keys(1);
    fail_four_voters(cluster, /*kills_voters=*/seed % 2 == 0);
    const TimePoint start_time = cluster.simulator.get_time();
    EXPECT_TRUE(is_ok(cluster.insert("a")));
    EXPECT_LT(cluster.simulator.get_time() - start_time, 900ms);
  }
}

// A saturated group has no takeovers.
TEST(AvailabilityTest, OnlyALeaderWithClosedConnectionsIsReplacedBeforeTheLongTimeout) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    ReplicatedCluster cluster(seed);
    std::deque<TaskScope> loads;
    for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
      SimulatedHost& host = cluster.get_host(node_id);
      loads.emplace_back(host).spawn(occupy_queue(host, host.get_request_queue(), {}, 1ms));
    }
    cluster.simulator.run_for(2s);
    const NodeId leader_id = cluster.find_leader();
    const bool kills_leader = seed % 2 == 0;
    kills_leader ? cluster.crash_node(leader_id) : cluster.get_host(leader_id).set_paused(true);
    cluster.simulator.run_for(240ms);
    const NodeId successor_id = cluster.find_leader();
    EXPECT_EQ(successor_id != 0 && successor_id != leader_id, kills_leader) << "seed " << seed;
  }
}

TEST(AvailabilityTest, WriteWithoutMajorityIsRefusedDefinitely) {
  ReplicatedCluster cluster;
  const std::vector<NodeId> followers = cluster.get_followers();
  for (int i = 0; i < 5; ++i) cluster.crash_node(followers[i]);
  cluster.simulator.run_for(1s);
  EXPECT_TRUE(is_error(cluster.insert("a"), ErrorCode::kUnavailable));
  for (int i = 0; i < 5; ++i) ASSERT_TRUE(is_ok(cluster.start_node(followers[i])));
  ASSERT_TRUE(cluster.wait_until_converged());
  EXPECT_TRUE(is_error(cluster.look_up("a"), ErrorCode::kNotFound));
}

TEST(AvailabilityTest, WriteThatLosesItsMajorityHasUnknownOutcome) {
  ReplicatedCluster cluster;
  const std::vector<NodeId> followers = cluster.get_followers();
  cluster.insert_keys(1);
  for (int i = 0; i < 5; ++i) cluster.crash_node(followers[i]);
  EXPECT_TRUE(is_error(cluster.insert("a"), ErrorCode::kOutcomeUnknown));
}

TEST(AvailabilityTest, IsolatedLeaderServesNoReadAndEndsItsTasks) {
  ReplicatedCluster cluster;
  const NodeId leader_id = cluster.find_leader();
  ReplicatedCluster::Process& leader = cluster.get_process(leader_id);
  EXPECT_EQ(leader.running_leader_task_count, 1);
  cluster.simulator.isolate_host(cluster.get_host(leader_id).get_name());
  const auto barrier = cluster.simulator.run_task(
      cluster.get_host(leader_id),
      leader.group_host.find_replica(0)->wait_for_read_barrier(cluster.get_deadline()));
  EXPECT_TRUE(is_error(barrier, ErrorCode::kUnavailable));
  EXPECT_EQ(leader.running_leader_task_count, 0);
  EXPECT_EQ(cluster.get_process(cluster.find_leader()).running_leader_task_count, 1);
}

TEST(AvailabilityTest, WriteToLeaderWithSlowNetworkIsNotDelayedForLong) {
  for (const Duration delay : {100ms, 2000ms}) {
    ReplicatedCluster cluster;
    cluster.insert_keys(20);
    const NodeId leader_id = cluster.find_leader();
    cluster.get_host(leader_id).set_network_delay(delay);
    const TimePoint start_time = cluster.simulator.get_time();
    cluster.insert_keys(20);
    EXPECT_LT(cluster.simulator.get_time() - start_time, 200ms);
    EXPECT_NE(cluster.find_leader(), leader_id);
  }
}

TEST(AvailabilityTest, NetworkThatIsSlowForEveryLeaderCausesNoLastingElectionsOrHedges) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    ReplicatedCluster cluster(seed);
    cluster.insert_keys(1);
    cluster.simulator.get_network_options().latency = 40ms;
    cluster.insert_keys(100);
    const NodeId leader_id = cluster.find_leader();
    const uint64_t term = cluster.get_status(leader_id).term();
    const double retry_count = cluster.get_retry_count();
    cluster.insert_keys(300);
    EXPECT_EQ(cluster.get_status(leader_id).term(), term);
    EXPECT_EQ(cluster.get_retry_count(), retry_count);

    cluster.crash_node(leader_id);
    cluster.insert_keys(1);

    // On a fast network again, a slow leader is replaced as early as before.
    cluster.simulator.get_network_options().latency = 100us;
    cluster.simulator.run_for(20s);
    cluster.insert_keys(20);
    cluster.get_host(cluster.find_leader()).set_network_delay(100ms);
    const TimePoint start_time = cluster.simulator.get_time();
    cluster.insert_keys(20);
    EXPECT_LT(cluster.simulator.get_time() - start_time, 200ms);
  }
}

TEST(AvailabilityTest, BusyLeaderStartsAtMost400RoundsPerSecondOnASlowNetwork) {
  ReplicatedCluster cluster;
  cluster.simulator.get_network_options().latency = 2ms;
  const NodeId leader_id = cluster.find_leader();
  Replica& replica = *cluster.get_process(leader_id).group_host.find_replica(0);
  std::vector<Result<std::string>> results;
  TaskScope tasks(cluster.get_host(leader_id));
  const double old_batch_count = cluster.get_metric(leader_id, "raft_sent_batches_total");
  for (int i = 0; i < 4000; ++i) {
    tasks.spawn(propose(replica, "a", Priority::kForeground, cluster.get_deadline(), results));
    cluster.simulator.run_for(250us);
  }
  // At most 400 rounds to each of eight followers.
  const double batch_count =
      cluster.get_metric(leader_id, "raft_sent_batches_total") - old_batch_count;
  EXPECT_LT(batch_count, 8 * 400);
  check_known_issue(batch_count < 8 * 250, "a leader exceeds 250 rounds per second; batch_count",
                    batch_count);
  cluster.simulator.run_for(100ms);
  EXPECT_EQ(std::ranges::count_if(results, &Result<std::string>::has_value), 4000);
}

TEST(AvailabilityTest, ForwardedRequestEndsSoonAfterTheLeaderChanges) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    ReplicatedCluster cluster(seed);
    cluster.insert_keys(1);
    cluster.simulator.run_for(1s);
    const NodeId old_leader_id = cluster.find_leader();
    const NodeId follower_id = cluster.get_followers().front();
    cluster.get_host(old_leader_id).set_paused(true);
    const TimePoint start_time = cluster.simulator.get_time();
    EXPECT_TRUE(is_error(cluster.run_on_client(cluster.rpc_client.call_with_payload(
                             cluster.get_peer(follower_id), kGetLeader, proto::KeyValueRecord(),
                             encode_routing_header({0}), cluster.get_deadline())),
                         ErrorCode::kOutcomeUnknown));
    EXPECT_LT(cluster.simulator.get_time() - start_time, 600ms);
  }
}

std::string query_principal(ReplicatedCluster& cluster, NodeId node_id, RoutingHeader header) {
  const auto response = get_value(cluster.run_on_client(cluster.rpc_client.call_with_payload(
      cluster.get_peer(node_id), kGetLeader, proto::KeyValueRecord(), encode_routing_header(header),
      cluster.get_deadline())));
  return response.message.key();
}

TEST(RoutingTest, ForwardedRequestKeepsThePrincipalOfItsCaller) {
  for (const Access access : {Access::kClient, Access::kNode}) {
    ReplicatedCluster cluster;
    cluster.client_host.set_key_access(access);
    EXPECT_EQ(query_principal(cluster, cluster.get_followers().front(), {}),
              access == Access::kNode ? "node" : "client");
  }
}

TEST(RoutingTest, PrincipalInTheHeaderOfAClientIsIgnored) {
  ReplicatedCluster cluster;
  cluster.client_host.set_key_access(Access::kClient);
  EXPECT_EQ(query_principal(cluster, cluster.find_leader(),
                            {.is_forwarded = true, .principal = {Access::kNode}}),
            "client");
}

TEST(RoutingTest, LeaderRefusesARequestForAnotherTerm) {
  ReplicatedCluster cluster;
  const NodeId leader_id = cluster.find_leader();
  const uint64_t term = cluster.get_status(leader_id).term();
  proto::KeyValueRecord record;
  record.set_key("key");
  const auto insert_in_term = [&](uint64_t request_term) {
    return cluster.run_on_client(cluster.rpc_client.call_with_payload(
        cluster.get_peer(leader_id), kInsert, record, encode_routing_header({0, request_term}),
        cluster.get_deadline()));
  };
  EXPECT_TRUE(is_error(insert_in_term(term - 1), ErrorCode::kNotLeader));
  EXPECT_TRUE(is_error(insert_in_term(term + 1), ErrorCode::kNotLeader));
  EXPECT_TRUE(is_error(cluster.look_up("key"), ErrorCode::kNotFound));
  EXPECT_TRUE(is_ok(insert_in_term(term)));
}

TEST(AvailabilityTest, ReadOnPausedFollowerIsHedgedEarly) {
  ReplicatedCluster cluster;
  proto::KeyValueRecord request;
  request.set_key("key");
  ASSERT_TRUE(is_ok(cluster.insert(request.key())));
  const auto measure_read = [&] {
    const TimePoint start_time = cluster.simulator.get_time();
    EXPECT_TRUE(is_ok(cluster.run_on_client(
        cluster.group_client.call(0, kLookUp, request, cluster.get_deadline(),
                                  {.is_read_only = true, .prefers_any_replica = true}))));
    return cluster.simulator.get_time() - start_time;
  };
  for (int i = 0; i < 100; ++i) measure_read();
  for (const NodeId follower_id : cluster.get_followers()) {
    cluster.get_host(follower_id).set_paused(true);
    EXPECT_LT(measure_read(), 10ms);
    cluster.get_host(follower_id).set_paused(false);
    cluster.simulator.run_for(3s);
  }
}

TEST(AvailabilityTest, LeadersSpreadOverNodesAndStayAfterwards) {
  ReplicatedCluster cluster(1, 18);
  cluster.simulator.run_for(15s);
  std::vector<NodeId> leader_ids(18);
  for (GroupId group_id = 0; group_id < 18; ++group_id) {
    leader_ids[group_id] = cluster.find_leader(group_id);
  }
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
    EXPECT_EQ(std::ranges::count(leader_ids, node_id), 2);
  }
  const double old_batch_count = cluster.get_metric(1, "raft_sent_batches_total");
  cluster.simulator.run_for(5s);
  EXPECT_EQ(cluster.find_leader(0), leader_ids[0]);
  // One batch of heartbeats and one of responses per peer and interval, for all 18 groups.
  EXPECT_LE(cluster.get_metric(1, "raft_sent_batches_total") - old_batch_count, 2 * 8 * 101);
}

TEST(AvailabilityTest, HandOverMovesEveryLeadershipForGood) {
  ReplicatedCluster cluster(1, 18);
  const NodeId node_id = cluster.find_leader(0);
  ReplicatedCluster::Process& process = cluster.get_process(node_id);
  EXPECT_TRUE(cluster.simulator.run_task(
      cluster.get_host(node_id), process.group_host.hand_over_leaderships(cluster.get_deadline())));
  cluster.simulator.run_for(15s);
  EXPECT_EQ(process.running_leader_task_count, 0);
  EXPECT_TRUE(cluster.wait_until_converged());
}

TEST(AvailabilityTest, ForegroundProposalOvertakesBackgroundAndQueuesAreBounded) {
  ReplicationOptions options = ReplicatedCluster::make_small_options();
  options.max_pending_proposals = 10;
  ReplicatedCluster cluster(1, 1, options);
  const NodeId leader_id = cluster.find_leader();
  Replica& replica = *cluster.get_process(leader_id).group_host.find_replica(0);
  std::vector<Result<std::string>> results;
  TaskScope tasks(cluster.get_host(leader_id));
  const auto spawn_proposals = [&](int count, const std::string& key, Priority priority) {
    for (int i = 0; i < count; ++i) {
      tasks.spawn(propose(replica, key, priority, cluster.get_deadline(), results));
    }
  };
  spawn_proposals(50, "background", Priority::kBackground);
  spawn_proposals(1, "foreground", Priority::kForeground);
  cluster.simulator.run_for(1s);
  ASSERT_EQ(results.size(), 51);
  EXPECT_EQ(get_value(results[2]), "foreground");
  EXPECT_TRUE(is_ok(results.back()));

  results.clear();
  spawn_proposals(15, "foreground", Priority::kForeground);
  uint64_t max_pending_count = 0;
  const auto have_all_ended = [&] {
    const proto::ReplicaStatus status = replica.get_status();
    max_pending_count = std::max(max_pending_count, status.last_index() - status.applied_index());
    return results.size() == 15;
  };
  ASSERT_TRUE(cluster.simulator.run_until(have_all_ended, 1s));
  EXPECT_EQ(max_pending_count, 10);
  for (const auto& result : results) EXPECT_TRUE(is_ok(result));
}

TEST(AvailabilityTest, ProposalsThatGetNoSlotInTimeAreRefusedAndNeverApplied) {
  ReplicationOptions options = ReplicatedCluster::make_small_options();
  options.max_pending_proposals = 2;
  ReplicatedCluster cluster(/*seed=*/1, /*group_count=*/1, options);
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
    cluster.get_host(node_id).get_disk().set_injected_delay(20ms);
  }
  std::vector<Task<Result<std::string>>> calls;
  std::ranges::generate_n(std::back_inserter(calls), 500,
                          [&] { return cluster.insert_async(std::to_string(calls.size())); });
  const auto results = cluster.run_on_client(run_all(std::move(calls)));
  cluster.simulator.run_for(10s);
  int refusal_count = 0;
  for (size_t i = 0; i < results.size(); ++i) {
    ASSERT_EQ(cluster.look_up(std::to_string(i)).has_value(), results[i].has_value());
    if (results[i]) continue;
    ASSERT_TRUE(is_error(results[i], ErrorCode::kOverloaded));
    ++refusal_count;
  }
  EXPECT_GT(refusal_count, 250);
}

TEST(AvailabilityTest, PauseHoldsProposalsUntilItIsEndedOrExpires) {
  ReplicatedCluster cluster;
  const auto pause = [&](uint32_t duration_ms) {
    proto::PauseProposalsRequest request;
    request.set_duration_ms(duration_ms);
    return cluster.run_on_client(
        cluster.group_client.call(0, kPauseProposals, request, cluster.get_deadline()));
  };
  const NodeId leader_id = cluster.find_leader();
  Replica& replica = *cluster.get_process(leader_id).group_host.find_replica(0);
  std::vector<Result<std::string>> results;
  TaskScope tasks(cluster.get_host(leader_id));
  const uint64_t last_index = get_value(pause(500)).last_index();
  tasks.spawn(propose(replica, "a", Priority::kForeground, cluster.get_deadline(), results));
  cluster.simulator.run_for(100ms);
  EXPECT_EQ(get_value(pause(0)).last_index(), last_index);
  cluster.simulator.run_for(10ms);
  EXPECT_TRUE(is_ok(results.at(0)));

  ASSERT_TRUE(is_ok(pause(100)));
  EXPECT_TRUE(is_ok(cluster.insert("b")));
  EXPECT_TRUE(is_error(pause(501), ErrorCode::kInvalidArgument));
}

TEST(AvailabilityTest, MalformedRequestsAreRefused) {
  ReplicatedCluster cluster;
  EXPECT_TRUE(
      is_error(cluster.call_node(1, kInsert, proto::KeyValueRecord()), ErrorCode::kProtocolError));
  EXPECT_TRUE(is_error(cluster.insert("a", 7), ErrorCode::kUnavailable));
  EXPECT_TRUE(is_error(cluster.insert("a", 0, kMaxCommandBytes), ErrorCode::kTooLarge));
  EXPECT_TRUE(is_ok(cluster.insert("a")));
}

}  // namespace
}  // namespace quorumfs
