// Counts the requests between partitions after incidents and epochs.
#include "protocol/maintenance_methods.h"
#include "simulation/maintenance/request_count_fixture.h"
#include "support/queue_load.h"

namespace quorumfs {
namespace {

class PartitionRequestTest : public RequestCountFixture {
 protected:
  static constexpr int kManyPartitionCount = 48;
  static constexpr int kStorageNodeCount = 18;
  // Of one request from each metadata node to each partition.
  static constexpr int kRoundRequestCount = kMetadataNodeCount * kManyPartitionCount;

  PartitionRequestTest() {
    options_.partition_count = kManyPartitionCount;
    options_.node.maintenance.commit_grace_period = 10s;
    start_cluster(kStorageNodeCount);
    for (int i = 0; i < 6; ++i) write_segments(kManyPartitionCount / 2);
    simulator_.run_for(6s);
    take_request_count("get_live_ranges");
    take_request_count("get_partition_statistics");
  }

  void expect_idle_within_ten_seconds() {
    simulator_.run_for(9s);
    const double election_count = get_metric("raft_leaderships_total");
    simulator_.run_for(1s);
    take_request_count("get_live_ranges");
    simulator_.run_for(16s);
    // Leaders are still being balanced, and each new one needs a round.
    EXPECT_LE(take_request_count("get_live_ranges"),
              (get_metric("raft_leaderships_total") - election_count) * kManyPartitionCount);
    EXPECT_EQ(get_status().lowest_shard_count(), kShardCount);
    EXPECT_EQ(get_metric("fragment_relocations_total"), 0);
  }
};

TEST_P(PartitionRequestTest, ReturningStorageNodesCauseBoundedReferenceQueries) {
  for (int i = 0; i < 12; ++i) cluster_->get_host(kMetadataNodeCount + i).set_paused(true);
  simulator_.run_for(16s);
  take_request_count("get_live_ranges");
  for (int i = 0; i < 12; ++i) {
    cluster_->get_host(kMetadataNodeCount + i).set_paused(false);
    simulator_.run_for(250ms);
  }
  // 200 per node and second, and a burst.
  EXPECT_LE(take_request_count("get_live_ranges"), kMetadataNodeCount * (3 * 200 + 50));
  expect_idle_within_ten_seconds();
}

TEST_P(PartitionRequestTest, OverloadOfMetadataNodesMarksNoNodeAsDown) {
  std::deque<TaskScope> loads;
  for (int i = 0; i < kMetadataNodeCount; ++i) {
    SimulatedHost& host = cluster_->get_host(i);
    TaskScope& load = loads.emplace_back(host);
    for (int j = 0; j < 2; ++j)
      load.spawn(occupy_queue(host, host.get_request_queue(), {.class_weight = 1024}, 1ms));
  }
  for (int second = 0; second < 10; ++second) {
    simulator_.run_for(1s);
    ASSERT_EQ(get_metric("controller_nodes{state=\"down\"}"), 0);
  }
  loads.clear();
  expect_idle_within_ten_seconds();
}

TEST_P(PartitionRequestTest, EpochCostsEachNodeAFewRequestsPerPartition) {
  const Epoch epoch = call_group(kControllerGroupId, kRaiseEpoch).epoch();
  simulator_.run_for(1min);
  for (PartitionId id = 0; id < kManyPartitionCount; ++id) {
    const proto::MaintenanceStatus status = call_group(id, kGetMaintenanceStatus);
    EXPECT_EQ(status.closed_epoch(), epoch);
    EXPECT_EQ(status.open_segment_count(), 0);
  }
  // After an election the lowest watermark rises in two steps, and the leaders poll for longer.
  EXPECT_LE(take_request_count("get_partition_statistics"), 3 * kRoundRequestCount);
  EXPECT_LE(take_request_count("get_live_ranges"), 2 * kRoundRequestCount);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartitionRequestTest, testing::ValuesIn(get_test_seeds(1)));

}  // namespace
}  // namespace quorumfs
