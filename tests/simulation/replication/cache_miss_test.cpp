// Reads of the replicas' store that wait for the disk.
#include "replicated_cluster.h"
#include "support/open_loop_load.h"

namespace quorumfs {
namespace {

class CacheMissTest : public testing::Test {
 protected:
  void hang_read(NodeId node_id, const std::string& key) {
    SimulatedDisk& disk = cluster_.get_host(node_id).get_disk();
    disk.set_urgent_reads_hung(true);
    disk.set_uncached_keys(
        [key](std::string_view stored_key) { return stored_key.ends_with(key); });
  }

  static ReplicationOptions make_options() {
    ReplicationOptions options;
    options.restart_reserve_bytes = 0;
    options.journal_bytes = 8 << 20;
    return options;
  }

  ReplicatedCluster cluster_{/*seed=*/1, /*group_count=*/2, make_options()};
};

TEST_F(CacheMissTest, BatchOfMissesLongerThanTheElectionTimeoutCausesNoElection) {
  const uint64_t term = cluster_.get_status(1).term();
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
    cluster_.get_host(node_id).get_disk().set_uncached_keys([](auto) { return true; });
    cluster_.get_host(node_id).get_disk().set_injected_delay(1ms);
  }
  const TimePoint start_time = cluster_.simulator.get_time();
  std::vector<Task<Result<std::string>>> calls;
  while (calls.size() < 600) calls.push_back(cluster_.insert_async(std::to_string(calls.size())));
  for (const auto& result : cluster_.run_on_client(run_all(std::move(calls)))) {
    ASSERT_TRUE(is_ok(result));
  }
  EXPECT_GT(cluster_.simulator.get_time() - start_time, 600ms);
  ASSERT_TRUE(cluster_.wait_until_converged());
  EXPECT_EQ(cluster_.get_status(1).term(), term);
  EXPECT_EQ(cluster_.read_records(1), cluster_.read_records(2));
}

TEST_F(CacheMissTest, FrequentMissesOfRequestsAndEntriesDoNotBlockTheReplicas) {
  constexpr int kKeysPerSecond = 1000;
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
    cluster_.get_host(node_id).get_disk().enable_cold_cache();
  }
  int key_count = 0;
  const auto insert_key = [&]() -> Task<Result<void>> {
    QFS_CO_RETURN_IF_ERROR(
        co_await cluster_.insert_async(fmt::format("predictable{}", ++key_count)));
    co_return Result<void>();
  };
  OpenLoopLoad load(cluster_.client_host, std::ref(insert_key));
  EXPECT_EQ(load.run_for(kKeysPerSecond, 2s).get_error_count(), 0);
  cluster_.simulator.run_for(100ms);
  ASSERT_TRUE(cluster_.wait_until_converged());
  for (NodeId node_id = 1; node_id <= kVoterCount; ++node_id) {
    EXPECT_GT(cluster_.get_metric(node_id, "raft_prefetches_total"), key_count * 8 / 10);
    EXPECT_LT(cluster_.get_metric(node_id, "raft_disk_reads_total"), key_count / 4);
    EXPECT_EQ(cluster_.read_records(node_id), cluster_.read_records(1));
  }
}

TEST_F(CacheMissTest, LeaderWithHungPrefetchesHandsOver) {
  const NodeId node_id = cluster_.find_leader();
  cluster_.get_host(node_id).get_disk().enable_cold_cache();
  for (int i = 0; i < 60; ++i) ASSERT_TRUE(is_ok(cluster_.insert(fmt::format("predictable{}", i))));
  ASSERT_GT(cluster_.get_metric(node_id, "raft_prefetches_total"), 0);
  cluster_.get_host(node_id).get_disk().set_urgent_reads_hung(true);
  EXPECT_TRUE(is_ok(cluster_.insert("predictable")));
  EXPECT_NE(cluster_.find_leader(), node_id);
  cluster_.crash_node(node_id);
}

TEST_F(CacheMissTest, WriteOvertakesQueuedQueries) {
  SimulatedDisk& disk = cluster_.get_host(cluster_.find_leader()).get_disk();
  ASSERT_TRUE(is_ok(cluster_.insert("warm")));
  disk.set_uncached_keys([](std::string_view key) { return key.ends_with("cold"); });
  disk.set_injected_delay(100us);
  TaskScope queries(cluster_.client_host);
  const auto run_query = [&]() -> Task<void> {
    proto::KeyValueRecord request;
    request.set_key("cold");
    const auto response =
        co_await cluster_.group_client.call(0, kLookUp, request, cluster_.get_deadline(),
                                            {.is_read_only = true, .is_long_running = true});
    EXPECT_TRUE(is_error(response, ErrorCode::kNotFound));
  };
  for (int i = 0; i < 200; ++i) queries.spawn(run_query());
  cluster_.simulator.run_for(2ms);
  ASSERT_TRUE(is_ok(cluster_.insert("other")));
  EXPECT_GT(queries.get_task_count(), 150);
  EXPECT_TRUE(cluster_.run_on_client(queries.join()));
}

TEST_F(CacheMissTest, LeaderWithHungReadHandsOverAndServesItsOtherGroup) {
  const NodeId node_id = cluster_.find_leader(0);
  hang_read(node_id, "cold");
  EXPECT_TRUE(is_ok(cluster_.insert("cold", 0)));
  EXPECT_NE(cluster_.find_leader(0), node_id);
  EXPECT_TRUE(is_ok(cluster_.insert("warm", 1)));
  cluster_.simulator.run_for(1s);
  EXPECT_TRUE(cluster_.read_records(node_id, 1).contains("key/warm"));

  cluster_.get_host(node_id).get_disk().set_urgent_reads_hung(false);
  ASSERT_TRUE(cluster_.wait_until_converged());
  EXPECT_EQ(cluster_.read_records(node_id), cluster_.read_records(cluster_.find_leader(0)));
  EXPECT_FALSE(cluster_.get_process(node_id).group_host.find_replica(0)->is_leader());
}

TEST_F(CacheMissTest, FollowerWithHungReadAcceptsABoundedNumberOfEntries) {
  const NodeId node_id = cluster_.get_followers()[0];
  hang_read(node_id, "cold");
  for (int round = 0; round < 40; ++round) {
    std::vector<Task<Result<std::string>>> calls;
    while (calls.size() < 1000) calls.push_back(cluster_.insert_async("cold", 0, 50));
    cluster_.run_on_client(run_all(std::move(calls)));
  }
  EXPECT_GT(cluster_.get_status(cluster_.find_leader()).last_index(), 40'000);
  EXPECT_LT(cluster_.get_status(node_id).last_index(), 35'000);
  cluster_.get_host(node_id).get_disk().set_urgent_reads_hung(false);
  EXPECT_TRUE(cluster_.wait_until_converged());
}

TEST_F(CacheMissTest, ReplicaWithHungReadIsDestroyedOnlyAfterTheRead) {
  const NodeId node_id = cluster_.get_followers()[0];
  hang_read(node_id, "cold");
  ASSERT_TRUE(is_ok(cluster_.insert("cold")));
  cluster_.simulator.run_for(1s);
  const std::weak_ptr replica = cluster_.get_process(node_id).group_host.find_replica(0);
  std::vector<NodeId> member_ids{1, 2, 3, 4, 5, 6, 7, 8, 9};
  std::erase(member_ids, node_id);
  cluster_.set_members(0, member_ids);
  cluster_.simulator.run_for(1s);
  EXPECT_EQ(cluster_.get_process(node_id).group_host.find_replica(0), nullptr);
  EXPECT_FALSE(replica.expired());
  cluster_.get_host(node_id).get_disk().set_urgent_reads_hung(false);
  cluster_.simulator.run_for(1s);
  EXPECT_TRUE(replica.expired());
}

}  // namespace
}  // namespace quorumfs
