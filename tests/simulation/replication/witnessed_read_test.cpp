#include <deque>
#include <span>

#include "io/concurrent_loop.h"
#include "replicated_cluster.h"
#include "replication/read_scheduler.h"

namespace quorumfs {
namespace {

constexpr char kWitnessedCounter[] = "client_witnessed_reads_total";
constexpr char kUnconfirmedCounter[] = "client_unconfirmed_reads_total";

class WitnessedReadTest : public testing::Test {
 protected:
  static ReplicationOptions make_options() {
    ReplicationOptions options = ReplicatedCluster::make_small_options();
    options.is_leader_balancing_enabled = false;
    return options;
  }

  Result<std::string> look_up(std::string key) {
    return cluster.simulator.run_task(client.host, client.look_up_async(std::move(key)));
  }

  void read_serially(int read_count) {
    for (int i = 0; i < read_count; ++i) ASSERT_TRUE(is_ok(look_up("initial")));
  }

  void block_both_directions(const SimulatedHost& first, const SimulatedHost& second) {
    cluster.simulator.block_both_directions(first.get_name(), second.get_name());
  }

  // Keeps the client's reads serial without telling it about a new leader of group 0.
  Task<void> read_second_group() {
    while (true) {
      (void)co_await client.look_up_async("initial", 1);
      co_await client.host.sleep_for(1ms);
    }
  }

  ReplicatedCluster cluster{1, 2, make_options()};
  ReadingClient client{cluster, "reader"};
};

TEST_F(WitnessedReadTest, SerialReadsTakeOneRoundTripAndReturnErrors) {
  cluster.simulator.get_network_options().latency = 1ms;
  read_serially(200);
  const double previous_count = client.get_metric(kWitnessedCounter);
  const TimePoint start_time = cluster.simulator.get_time();
  read_serially(99);
  EXPECT_TRUE(is_error(look_up("absent"), ErrorCode::kNotFound));
  EXPECT_EQ(client.get_metric(kWitnessedCounter) - previous_count, 100);
  // A one-way trip takes at most 1.5 ms.
  EXPECT_LE(cluster.simulator.get_time() - start_time, 100 * 3ms);
}

TEST_F(WitnessedReadTest, OccasionalAndConcurrentReadsUseNoWitnesses) {
  for (int i = 0; i < 30; ++i) {
    read_serially(1);
    cluster.simulator.run_for(50ms);
  }
  cluster.simulator.run_task(client.host, run_concurrently(16, [&](size_t) -> Task<void> {
                               for (int i = 0; i < 30; ++i) {
                                 EXPECT_TRUE(is_ok(co_await client.look_up_async("initial")));
                               }
                             }));
  EXPECT_EQ(client.get_metric(kWitnessedCounter), 0);
}

TEST_F(WitnessedReadTest, ResponseFromADeposedLeaderIsDiscarded) {
  read_serially(50);
  ASSERT_GT(client.get_metric(kWitnessedCounter), 0);
  const NodeId old_leader_id = cluster.find_leader();
  SimulatedHost& old_leader = cluster.get_host(old_leader_id);
  old_leader.set_paused(true);
  for (const NodeId node_id : cluster.get_followers()) {
    block_both_directions(old_leader, cluster.get_host(node_id));
  }
  ASSERT_TRUE(is_ok(cluster.insert("new")));
  ASSERT_TRUE(is_ok(cluster.insert("new", 1)));
  {
    TaskScope reads(client.host);
    reads.spawn(read_second_group());
    cluster.simulator.run_for(1s);
  }
  old_leader.set_paused(false);
  const double previous_count = client.get_metric(kUnconfirmedCounter);
  EXPECT_TRUE(is_ok(look_up("new")));
  EXPECT_EQ(cluster.get_status(old_leader_id).role(), "leader");
  EXPECT_EQ(client.get_metric(kUnconfirmedCounter) - previous_count, 1);
}

TEST_F(WitnessedReadTest, RestartedReplicaIsNoWitnessUntilItHasRecovered) {
  const NodeId node_id = cluster.get_followers().front();
  cluster.crash_node(node_id);
  for (NodeId other_id = 1; other_id <= kVoterCount; ++other_id) {
    block_both_directions(cluster.get_host(node_id), cluster.get_host(other_id));
  }
  ASSERT_TRUE(is_ok(cluster.start_node(node_id)));
  EXPECT_TRUE(is_error(cluster.call_node(node_id, kGetTerm, {}), ErrorCode::kUnavailable));
  cluster.simulator.unblock_all_links();
  ASSERT_TRUE(cluster.wait_until_converged());
  EXPECT_EQ(get_value(cluster.call_node(node_id, kGetTerm, {})).term(),
            cluster.get_status(cluster.find_leader()).term());
}

TEST_F(WitnessedReadTest, UnreachableWitnessesAreReplaced) {
  read_serially(50);
  const std::vector<NodeId> follower_ids = cluster.get_followers();
  for (const NodeId node_id : std::span(follower_ids).first(4)) {
    block_both_directions(client.host, cluster.get_host(node_id));
  }
  read_serially(200);
  const double previous_count = client.get_metric(kWitnessedCounter);
  read_serially(100);
  EXPECT_EQ(client.get_metric(kWitnessedCounter) - previous_count, 100);
}

TEST_F(WitnessedReadTest, MostReadersOfABusyGroupShareBarriers) {
  constexpr int kClientCount = 40;
  std::deque<ReadingClient> clients;
  std::deque<TaskScope> scopes;
  const auto read_forever = [](ReadingClient& reader) -> Task<void> {
    while (true) EXPECT_TRUE(is_ok(co_await reader.look_up_async("initial")));
  };
  for (int index = 0; index < kClientCount; ++index) {
    ReadingClient& reader = clients.emplace_back(cluster, fmt::format("reader{}", index));
    scopes.emplace_back(reader.host).spawn(read_forever(reader));
  }
  cluster.simulator.run_for(90ms);
  EXPECT_LE(std::ranges::count_if(
                clients, [](auto& reader) { return reader.get_metric(kWitnessedCounter) > 0; }),
            4);
}

TEST(ReadSchedulerTest, RepliesBeyondTheLimitFollowInOrderAfterOtherDueWork) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.get_host("node");
  ReadScheduler scheduler(host, /*max_replies_per_iteration=*/2);
  const std::string connection_ids = "aabcde";
  std::string order;
  Callback handle_write([&] { order += '|'; });
  simulator.run_task(host, run_concurrently(connection_ids.size(), [&](size_t index) -> Task<void> {
                       if (index == 0) host.schedule_at(handle_write, host.get_time());
                       co_await scheduler.wait_for_reply_slot(connection_ids[index]);
                       order += connection_ids[index];
                     }));
  EXPECT_EQ(order, "aab|cde");
}

TEST(ReadSchedulerTest, LongIterationsDoNotStarveReads) {
  Simulator simulator(1);
  SimulatedHost& host = simulator.get_host("node");
  ReadScheduler scheduler(host, /*max_replies_per_iteration=*/2);
  constexpr size_t kReadCount = 100;
  TaskScope reads(host);
  // Each pause stands for 5 ms of commits between two iterations.
  for (uint64_t id = 1; id <= kReadCount; ++id) reads.spawn(scheduler.wait_for_reply_slot(id));
  Callback pause_host([&] { host.set_paused(true); });
  for (int iteration = 0; iteration < 2; ++iteration) {
    host.schedule(pause_host);
    host.set_paused(false);
    simulator.run_for(5ms);
    EXPECT_EQ(reads.get_task_count(), iteration == 0 ? kReadCount - 2 : 0);
  }
}

}  // namespace
}  // namespace quorumfs
