// Elections in a group whose votes take longer to sync than the shortest election timeouts.
#include "replicated_cluster.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr Duration kDiskDelay = 200ms;
constexpr int kWriterCount = 4;

class SlowDiskElectionTest : public testing::TestWithParam<uint64_t> {
 protected:
  SlowDiskElectionTest() {
    cluster.insert_keys(3);
    for (int index = 0; index < kWriterCount; ++index) writers.spawn(run_writer());
    cluster.simulator.run_for(3s);
  }

  Task<void> run_writer() {
    while (true) {
      co_await cluster.client_host.sleep_for(cluster.client_host.add_jitter(50ms));
      failure_count += !co_await cluster.insert_async(fmt::format("write {}", ++write_count));
    }
  }

  void delay_disk(NodeId node_id, Duration delay = kDiskDelay) {
    cluster.get_host(node_id).get_disk().set_injected_delay(delay);
  }
  void delay_all_disks(Duration delay = kDiskDelay) {
    for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) delay_disk(node_id, delay);
    cluster.simulator.run_for(15s);
    failure_count = 0;
  }
  uint64_t get_leader_term() { return cluster.get_status(cluster.find_leader()).term(); }

  ReplicatedCluster cluster{GetParam()};
  int write_count = 0;
  int failure_count = 0;
  TaskScope writers{cluster.client_host};
};

INSTANTIATE_TEST_SUITE_P(Seed, SlowDiskElectionTest, testing::ValuesIn(get_test_seeds(5)),
                         testing::PrintToStringParamName());

TEST_P(SlowDiskElectionTest, OrderlyStopOfTheLeaderTakesOneTermAndFailsNoWrite) {
  delay_all_disks();
  const NodeId leader_id = cluster.find_leader();
  const uint64_t old_term = get_leader_term();
  cluster.simulator.run_task(
      cluster.get_host(leader_id),
      cluster.get_process(leader_id).group_host.hand_over_leaderships(cluster.get_deadline()));
  cluster.crash_node(leader_id);
  cluster.simulator.run_for(5s);
  EXPECT_EQ(get_leader_term(), old_term + 1);
  EXPECT_EQ(failure_count, 0);
}

// The sync of the successor's vote takes at least the election timeout.
TEST_P(SlowDiskElectionTest, LeaderAppendsNothingWhileItsSuccessorSyncsItsVote) {
  delay_all_disks(raft::Options().election_timeout);
  const NodeId leader_id = cluster.find_leader();
  const uint64_t old_term = get_leader_term();
  cluster.simulator.run_task(
      cluster.get_host(leader_id),
      cluster.get_process(leader_id).group_host.hand_over_leaderships(cluster.get_deadline()));
  cluster.simulator.run_for(5s);
  EXPECT_EQ(get_leader_term(), old_term + 1);
}

TEST_P(SlowDiskElectionTest, CrashOfTheLeaderTakesOneTermAndFailsNoWrite) {
  delay_all_disks();
  const uint64_t old_term = get_leader_term();
  cluster.crash_node(cluster.find_leader());
  cluster.simulator.run_for(5s);
  EXPECT_EQ(get_leader_term(), old_term + 1);
  EXPECT_EQ(failure_count, 0);
}

TEST_P(SlowDiskElectionTest, DisksThatBecomeSlowInSuccessionFailNoWrite) {
  const std::vector<NodeId> follower_ids = cluster.get_followers();
  delay_disk(cluster.find_leader());
  for (const NodeId node_id : follower_ids) {
    cluster.simulator.run_for(100ms);
    delay_disk(node_id);
  }
  cluster.simulator.run_for(15s);
  EXPECT_EQ(failure_count, 0);
}

// A client refuses a write that it cannot send to a leader within 1 s.
TEST_P(SlowDiskElectionTest, ElectionWhileTheDisksBecomeSlowTakesUnderOneSecond) {
  Duration max_duration{0};
  auto run_and_measure = [&, leader_time = TimePoint()](Duration duration) mutable {
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 5ms) {
      cluster.simulator.run_for(5ms);
      if (cluster.find_leader() != 0) leader_time = cluster.simulator.get_time();
      max_duration = std::max(max_duration, cluster.simulator.get_time() - leader_time);
    }
  };
  for (Duration interval = 60ms; interval <= 180ms; interval += 20ms) {
    const std::vector<NodeId> follower_ids = cluster.get_followers();
    delay_disk(cluster.find_leader());
    for (const NodeId node_id : follower_ids) {
      run_and_measure(interval);
      delay_disk(node_id);
    }
    run_and_measure(5s);
    for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) delay_disk(node_id, 0s);
    run_and_measure(11s);
  }
  EXPECT_LT(max_duration / 1ms, 1000);
}

}  // namespace
}  // namespace quorumfs
