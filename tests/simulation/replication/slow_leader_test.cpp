// Which leaders are replaced while they are alive, and which are not.
#include <ranges>

#include "replicated_cluster.h"
#include "support/known_issue.h"
#include "support/seeds.h"
#include "support/slow_host_injector.h"

namespace quorumfs {
namespace {

constexpr int kClientCount = 8;

// One group with a round trip of 2 ms, and clients that write in an open loop.
class LoadedGroup : public ReplicatedCluster {
 public:
  explicit LoadedGroup(uint64_t seed) : ReplicatedCluster(seed) {
    simulator.get_network_options().latency = 1ms;
    for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id)
      injector_.add_node(get_host(node_id), 0s);
    simulator.run_for(1s);
  }

  // Each client writes once per 20 ms.
  void start_load() {
    for (int i = 0; i < kClientCount; ++i) {
      ReadingClient& client = clients.emplace_back(*this, fmt::format("writer.{}", i));
      injector_.add_client(client.host, 0s);
      TaskScope& tasks = task_scopes_.emplace_back(client.host);
      tasks.spawn(generate_writes(client, tasks));
    }
    // Until then the load counts as rising.
    simulator.run_for(3s);
  }

  void slow_down_node(NodeId node_id, std::string_view slowness) {
    injector_.inject_slowness(get_host(node_id), get_value(parse_slowness(slowness)), kNoDeadline);
  }

  void slow_down_node(NodeId node_id, std::string_view slowness, Duration duration) {
    injector_.inject_slowness(get_host(node_id), get_value(parse_slowness(slowness)),
                              simulator.get_time() + duration);
  }

  void start_cpu_steal(double percent) {
    for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id)
      injector_.start_cpu_steal(get_host(node_id), percent);
  }

  bool wait_for_other_leader(const std::set<NodeId>& node_ids, Duration timeout) {
    for (Duration elapsed = 0s; elapsed < timeout; elapsed += 1ms) {
      simulator.run_for(1ms);
      if (find_leader() != 0 && !node_ids.contains(find_leader())) return true;
    }
    return false;
  }

  uint64_t count_elections(Duration duration) {
    const uint64_t old_term = get_status(1).term();
    simulator.run_for(duration);
    return get_status(1).term() - old_term;
  }

  std::deque<ReadingClient> clients;

 private:
  static Task<void> write_key(ReadingClient& client) {
    proto::KeyValueRecord record;
    record.set_key("key");
    EXPECT_TRUE(
        is_ok(co_await client.group_client.call(0, kInsert, record, client.host.get_time() + 2s)));
  }

  static Task<void> generate_writes(ReadingClient& client, TaskScope& tasks) {
    while (true) {
      co_await client.host.sleep_for(client.host.add_jitter(20ms));
      tasks.spawn(write_key(client));
    }
  }

  SlowHostInjector injector_{simulator, /*disk_delay=*/1ms};
  std::deque<TaskScope> task_scopes_;
};

class SlowLeaderTest : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, SlowLeaderTest, testing::ValuesIn(get_test_seeds(1)));

TEST_P(SlowLeaderTest, SlowLeaderIsReplacedWithin120Ms) {
  for (const char* slowness : {"net:12", "net:40", "net:2000", "inbound:200", "pause:1000",
                               "client_net:40", "client_net:2000", "queue:20"}) {
    SCOPED_TRACE(slowness);
    LoadedGroup group(GetParam());
    group.start_load();
    const NodeId leader_id = group.find_leader();
    group.slow_down_node(leader_id, slowness);
    EXPECT_TRUE(group.wait_for_other_leader({leader_id}, 120ms));
    group.simulator.run_for(300ms);
    EXPECT_EQ(group.count_elections(500ms), 0);
  }
}

TEST_P(SlowLeaderTest, StarvedLeaderIsReplacedAlthoughItAnswersSomePingsInTime) {
  LoadedGroup group(GetParam());
  group.start_load();
  const NodeId leader_id = group.find_leader();
  group.slow_down_node(leader_id, "starve:20");
  EXPECT_TRUE(group.wait_for_other_leader({leader_id}, 500ms));
}

// One such stall causes a takeover in 1% of the trials. The late pings of both would in half.
TEST_P(SlowLeaderTest, LeaderThatRecoversBetweenTwoShortStallsKeepsItsTerm) {
  int takeover_count = 0;
  for (int trial = 0; trial < 12; ++trial) {
    LoadedGroup group(GetParam() * 100 + trial);
    group.start_load();
    const NodeId leader_id = group.find_leader();
    for (int i = 0; i < 2; ++i) {
      group.slow_down_node(leader_id, "pause:23");
      group.simulator.run_for(23ms + 12ms);
    }
    group.simulator.run_for(500ms);
    takeover_count += group.find_leader() != leader_id;
  }
  EXPECT_LE(takeover_count, 1);
}

TEST_P(SlowLeaderTest, LeaderWhoseShortStallsKeepRecurringIsReplaced) {
  LoadedGroup group(GetParam());
  group.start_load();
  const NodeId leader_id = group.find_leader();
  bool is_replaced = false;
  for (int i = 0; i < 15 && !is_replaced; ++i) {
    group.slow_down_node(leader_id, "pause:26");
    is_replaced = group.wait_for_other_leader({leader_id}, 32ms);
  }
  EXPECT_TRUE(is_replaced);
}

// The one node that leads nothing takes over, so no transfer follows.
TEST_P(SlowLeaderTest, SuccessorOfAPausedLeaderLeadsNoOtherGroup) {
  constexpr int kGroupCount = kVoterCount - 1;
  for (GroupId paused_group_id = 0; paused_group_id < 3; ++paused_group_id) {
    ReplicatedCluster cluster(GetParam(), kGroupCount);
    cluster.simulator.run_for(20s);
    std::set<NodeId> leader_ids;
    for (GroupId group_id = 0; group_id < kGroupCount; ++group_id)
      leader_ids.insert(cluster.find_leader(group_id));
    ASSERT_EQ(leader_ids.size(), kGroupCount);
    cluster.get_host(cluster.find_leader(paused_group_id)).set_paused(true);
    cluster.simulator.run_for(200ms);
    EXPECT_FALSE(leader_ids.contains(cluster.find_leader(paused_group_id)));
  }
}

TEST_P(SlowLeaderTest, SlowLeaderIsReplacedWhicheverFollowerIsSlowToo) {
  for (const char* slowness : {"net:40", "disk:1000"}) {
    for (int follower_index = 0; follower_index < kVoterCount - 1; ++follower_index) {
      SCOPED_TRACE(fmt::format("{} on follower {}", slowness, follower_index));
      LoadedGroup group(GetParam());
      group.start_load();
      const NodeId leader_id = group.find_leader();
      const NodeId follower_id = group.get_followers()[follower_index];
      group.slow_down_node(leader_id, "net:40");
      group.slow_down_node(follower_id, slowness);
      EXPECT_TRUE(group.wait_for_other_leader({leader_id, follower_id}, 150ms));
    }
  }
}

TEST_P(SlowLeaderTest, SlowLeaderIsReplacedAfterThreeOthersWerePaused) {
  LoadedGroup group(GetParam());
  group.start_load();
  for (const char* slowness : {"pause:250", "pause:250", "pause:250", "net:100"}) {
    const NodeId leader_id = group.find_leader();
    group.slow_down_node(leader_id, slowness);
    EXPECT_TRUE(group.wait_for_other_leader({leader_id}, 250ms)) << slowness;
    group.simulator.run_for(500ms);
  }
}

TEST_P(SlowLeaderTest, SaturatedLeaderWithASlowNetworkIsReplacedAfterAnotherWasPaused) {
  LoadedGroup group(GetParam());
  NodeId leader_id = group.find_leader();
  group.slow_down_node(leader_id, "pause:250");
  group.simulator.run_for(1s);
  ASSERT_NE(std::exchange(leader_id, group.find_leader()), group.find_leader());
  group.slow_down_node(leader_id, "queue:20");
  ASSERT_EQ(group.count_elections(500ms), 0);
  group.slow_down_node(leader_id, "net:150");
  EXPECT_TRUE(group.wait_for_other_leader({leader_id}, 400ms));
}

// The leader has about 170 pauses while the elections are counted.
TEST_P(SlowLeaderTest, RarePausesOfAllNodesCauseFewElections) {
  LoadedGroup group(GetParam());
  group.start_cpu_steal(2);
  group.simulator.run_for(20s);
  group.start_load();
  EXPECT_LE(group.count_elections(300s), 15);
}

TEST_P(SlowLeaderTest, FollowersThatHaveStalledRecentlyDoNotSucceedTheLeader) {
  for (const NodeId first_offset : {1, 4, 6}) {
    LoadedGroup group(GetParam());
    group.start_load();
    const NodeId leader_id = group.find_leader();
    std::set<NodeId> stalled_ids;
    for (NodeId offset = first_offset; offset < first_offset + 3; ++offset)
      stalled_ids.insert((leader_id - 1 + offset) % kVoterCount + 1);
    // In turn, so that each could regain the rank that the next one loses.
    for (const NodeId node_id : stalled_ids) {
      group.slow_down_node(node_id, "net:150", 200ms);
      group.simulator.run_for(1500ms);
    }
    for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
      if (node_id == leader_id || stalled_ids.contains(node_id)) continue;
      group.slow_down_node(node_id, "net:12", 100ms);
      group.simulator.run_for(300ms);
    }
    group.slow_down_node(leader_id, "net:2000");
    ASSERT_TRUE(group.wait_for_other_leader({leader_id}, 200ms));
    EXPECT_FALSE(stalled_ids.contains(group.find_leader()));
  }
}

TEST_P(SlowLeaderTest, IdleGroupReplacesItsSlowLeaderBeforeAnyWrite) {
  LoadedGroup group(GetParam());
  const NodeId leader_id = group.find_leader();
  group.slow_down_node(leader_id, "net:20");
  EXPECT_TRUE(group.wait_for_other_leader({leader_id}, 200ms));
}

TEST_P(SlowLeaderTest, SlownessOfAllNodesCausesNoElection) {
  for (const char* slowness : {"net:20", "disk:40", "client_net:40", "pause:200", "queue:20"}) {
    SCOPED_TRACE(slowness);
    LoadedGroup group(GetParam());
    group.start_load();
    for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id)
      group.slow_down_node(node_id, slowness);
    EXPECT_EQ(group.count_elections(2s), 0);
  }
}

TEST_P(SlowLeaderTest, SlightlySlowLeaderOnASlowNetworkIsReplaced) {
  LoadedGroup group(GetParam());
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id)
    group.get_host(node_id).set_network_delay(10ms);
  group.insert_keys(400);
  const NodeId leader_id = group.find_leader();
  group.get_host(leader_id).set_network_delay(28ms);
  group.insert_keys(300);
  EXPECT_NE(group.find_leader(), leader_id);
  EXPECT_EQ(group.count_elections(20s), 0);
}

TEST_P(SlowLeaderTest, LastingDelayOfAllNodesOrOfThreeLinksCausesNoElection) {
  LoadedGroup group(GetParam());
  group.start_load();
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id)
    group.slow_down_node(node_id, "net:10");
  EXPECT_EQ(group.count_elections(15s), 0);
  for (const NodeId follower_id : group.get_followers() | std::views::drop(5))
    group.get_host(group.find_leader()).set_link_delay(group.get_host(follower_id), 20ms);
  EXPECT_EQ(group.count_elections(15s), 0);
}

TEST_P(SlowLeaderTest, SlowFollowerCausesNoElection) {
  for (const char* slowness : {"net:100", "inbound:100", "starve:50"}) {
    SCOPED_TRACE(slowness);
    LoadedGroup group(GetParam());
    group.start_load();
    // The first successors are among those with the highest ids.
    for (const NodeId node_id : group.get_followers() | std::views::drop(5))
      group.slow_down_node(node_id, slowness);
    EXPECT_EQ(group.count_elections(2s), 0);
  }
}

TEST_P(SlowLeaderTest, SlowLinkToOneFollowerCausesNoElection) {
  LoadedGroup group(GetParam());
  group.start_load();
  SimulatedHost& leader_host = group.get_host(group.find_leader());
  for (const NodeId follower_id : group.get_followers()) {
    leader_host.set_link_delay(group.get_host(follower_id), 100ms);
    EXPECT_EQ(group.count_elections(400ms), 0);
    leader_host.set_link_delay(group.get_host(follower_id), 0s);
    EXPECT_EQ(group.count_elections(200ms), 0);
  }
}

TEST_P(SlowLeaderTest, SlowLinksToTwoClientsCauseNoElection) {
  LoadedGroup group(GetParam());
  group.start_load();
  for (int i = 0; i < 2; ++i)
    group.get_host(group.find_leader()).set_link_delay(group.clients[i].host, 100ms);
  EXPECT_EQ(group.count_elections(2s), 0);
}

TEST_P(SlowLeaderTest, FollowersOfATimelyLeaderSendOnlyResponses) {
  LoadedGroup group(GetParam());
  const auto count_batches = [&](const std::vector<NodeId>& node_ids) {
    double batch_count = 0;
    for (const NodeId node_id : node_ids)
      batch_count += group.get_metric(node_id, "raft_sent_batches_total");
    return batch_count;
  };
  const auto count_unrequested_batches = [&] {
    return count_batches(group.get_followers()) - count_batches({group.find_leader()});
  };
  group.simulator.get_network_options().latency = 500us;
  const double old_count = count_unrequested_batches();
  const double old_leader_count = count_batches({group.find_leader()});
  group.simulator.run_for(5s);
  EXPECT_LE(count_unrequested_batches() - old_count, 2 * kVoterCount);
  // One heartbeat per follower and 50 ms.
  EXPECT_LE(count_batches({group.find_leader()}) - old_leader_count, 102 * (kVoterCount - 1));
}

// All nodes lead about two groups, so only the load distinguishes them.
TEST_P(SlowLeaderTest, TwoBusyGroupsOfOneNodeGetDifferentLeadersAndKeepThem) {
  constexpr int kGroupCount = 2 * kVoterCount;
  ReplicatedCluster cluster(GetParam(), kGroupCount);
  cluster.simulator.run_for(15s);
  std::map<NodeId, std::vector<GroupId>> led_group_ids;
  for (GroupId group_id = 0; group_id < kGroupCount; ++group_id)
    led_group_ids[cluster.find_leader(group_id)].push_back(group_id);
  const std::vector<GroupId> busy_ids =
      std::ranges::max(led_group_ids | std::views::values, {}, &std::vector<GroupId>::size);
  const auto write_keys = [&](GroupId group_id) -> Task<void> {
    while (true) {
      EXPECT_TRUE(is_ok(co_await cluster.insert_async("key", group_id)));
      co_await cluster.client_host.sleep_for(2ms);
    }
  };
  TaskScope tasks(cluster.client_host);
  for (int i = 0; i < 2; ++i) tasks.spawn(write_keys(busy_ids[i]));
  const auto find_leaders = [&] {
    return std::pair(cluster.find_leader(busy_ids[0]), cluster.find_leader(busy_ids[1]));
  };
  // The rates average 16 s.
  cluster.simulator.run_for(16s);
  const auto leader_ids = find_leaders();
  EXPECT_NE(leader_ids.first, leader_ids.second);
  cluster.simulator.run_for(5s);
  EXPECT_EQ(find_leaders(), leader_ids);
}

TEST_P(SlowLeaderTest, LeaderWithThreeTimesTheRoundTripOfOthersHandsOverWithinSeconds) {
  ReplicatedCluster cluster(GetParam(), kVoterCount);
  // With two demoted voters, a takeover needs a delay of 46 ms.
  for (const NodeId node_id : {1, 2}) {
    ASSERT_TRUE(cluster.simulator.run_task(
        cluster.get_host(node_id),
        cluster.get_process(node_id).group_host.hand_over_leaderships(cluster.get_deadline())));
  }
  cluster.simulator.run_for(10s);
  const auto write_keys = [&](GroupId group_id) -> Task<void> {
    while (true) EXPECT_TRUE(is_ok(co_await cluster.insert_async("key", group_id)));
  };
  const auto find_leaders = [&] {
    std::vector<NodeId> leader_ids(kVoterCount);
    for (GroupId group_id = 0; group_id < kVoterCount; ++group_id)
      leader_ids[group_id] = cluster.find_leader(group_id);
    return leader_ids;
  };
  TaskScope tasks(cluster.client_host);
  for (GroupId group_id = 0; group_id < kVoterCount; ++group_id) tasks.spawn(write_keys(group_id));
  cluster.simulator.get_network_options().latency = 2ms;
  cluster.simulator.run_for(5s);
  const std::vector<NodeId> leader_ids = find_leaders();
  cluster.simulator.get_network_options().latency = 7ms;
  cluster.simulator.run_for(10s);
  ASSERT_EQ(find_leaders(), leader_ids);

  cluster.get_host(leader_ids[0]).set_network_delay(30ms);
  cluster.simulator.run_for(5s);
  EXPECT_EQ(std::ranges::count(find_leaders(), leader_ids[0]), 0);
  const std::vector<NodeId> new_leader_ids = find_leaders();
  cluster.simulator.run_for(15s);
  const std::vector<NodeId> last_leader_ids = find_leaders();
  EXPECT_EQ(std::ranges::count(last_leader_ids, leader_ids[0]), 0);
  int move_count = 0;
  for (GroupId group_id = 0; group_id < kVoterCount; ++group_id)
    move_count += last_leader_ids[group_id] != new_leader_ids[group_id];
  // The node that has gained a group may hand one over.
  EXPECT_LE(move_count, 1);
  check_intermittent_issue(move_count == 0, "a hand-over causes another; move_count", move_count);
}

TEST_P(SlowLeaderTest, RiseOfAllRoundTripsMovesNoLeader) {
  constexpr int kGroupCount = 6;
  ReplicatedCluster cluster(GetParam(), kGroupCount);
  cluster.simulator.run_for(15s);
  const auto sum_terms = [&] {
    uint64_t sum = 0;
    for (GroupId group_id = 0; group_id < kGroupCount; ++group_id)
      sum += cluster.get_status(1, group_id).term();
    return sum;
  };
  const uint64_t old_sum = sum_terms();
  cluster.simulator.get_network_options().latency = 20ms;
  cluster.simulator.run_for(8s);
  EXPECT_EQ(sum_terms(), old_sum);
}

// A moved group must not seem busier than those whose averages still include the idle time.
TEST_P(SlowLeaderTest, TakeoverAfterAStepOfTheLoadCausesNoCascadeOfTransfers) {
  constexpr int kGroupCount = 2 * kVoterCount;
  ReplicatedCluster cluster(GetParam(), kGroupCount);
  cluster.simulator.run_for(16s);
  const auto write_keys = [&](GroupId group_id) -> Task<void> {
    for (TimePoint time = cluster.simulator.get_time();; time += 2ms) {
      co_await cluster.client_host.sleep_until(time);
      EXPECT_TRUE(is_ok(co_await cluster.insert_async("key", group_id)));
    }
  };
  std::vector<GroupId> other_ids;
  for (GroupId group_id = 0; group_id < kGroupCount; ++group_id) {
    if (cluster.find_leader(group_id) != 1) other_ids.push_back(group_id);
  }
  const auto sum_terms = [&] {
    uint64_t sum = 0;
    for (const GroupId group_id : other_ids) sum += cluster.get_status(2, group_id).term();
    return sum;
  };
  const uint64_t old_sum = sum_terms();
  TaskScope tasks(cluster.client_host);
  for (GroupId group_id = 0; group_id < kGroupCount; ++group_id) tasks.spawn(write_keys(group_id));
  cluster.crash_node(1);
  cluster.simulator.run_for(4s);
  // A node that gains a group may hand another over. A cascade moves most groups.
  EXPECT_LT(sum_terms() - old_sum, kGroupCount / 2 - 1);
}

}  // namespace
}  // namespace quorumfs
