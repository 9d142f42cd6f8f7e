// Storage nodes with a limited rate of writes.
#include <gtest/gtest.h>

#include "simulation/data_path/fake_cluster.h"
#include "support/open_loop_load.h"
#include "support/result_assertions.h"

namespace quorumfs {
namespace {

constexpr int kCapacity = 200;
constexpr size_t kWriteLength = 960;

WriteCounts offer_twice_the_capacity(const DataPathOptions& options) {
  FakeCluster cluster(kShardCount, options);
  cluster.warm_up();
  for (const auto& node : cluster.nodes) {
    node->write_time_per_byte = Duration(1s) / kCapacity / get_shard_length(kWriteLength);
  }
  const Buffer data = Buffer::copy_from(cluster.generate_data(kWriteLength));
  OpenLoopLoad load(cluster.client_host, [&]() -> Task<Result<void>> {
    QFS_CO_RETURN_IF_ERROR(co_await cluster.data_path->write_data(
        data, cluster.simulator.get_time() + FakeCluster::kWriteTimeout));
    co_return Result<void>{};
  });
  load.run_for(2 * kCapacity, 5s);
  return load.run_for(2 * kCapacity, 10s);
}

TEST(StorageOverloadTest, ExcessWritesAreRefusedAndTheOthersSucceed) {
  const WriteCounts counts = offer_twice_the_capacity({});
  EXPECT_GT(counts.success_count, 0.98 * kCapacity * 10);
  EXPECT_EQ(counts.other_error_count, 0);
  EXPECT_LT(offer_twice_the_capacity({.congestion_latency = 0s}).success_count,
            0.5 * kCapacity * 10);
}

TEST(StorageOverloadTest, WriteOfManyStripesIsNotMistakenForOverload) {
  FakeCluster cluster(kShardCount);
  const std::string data = cluster.generate_data(4 * kMaxStripeLength);
  for (const auto& node : cluster.nodes) {
    node->write_time_per_byte = Duration(200ms) / get_shard_length(kMaxStripeLength);
  }
  for (int i = 0; i < 4; ++i) EXPECT_TRUE(is_ok(cluster.write_data(data)));
  EXPECT_EQ(cluster.get_metric("client_congestion_waits_total"), 0);
}

class ProbePacingTest : public testing::Test {
 protected:
  // Writes `write_count` times to nodes whose disks take `disk_delay`, and ignores refusals.
  void write_to_nodes(bool is_saturated, Duration disk_delay, int write_count) {
    for (const auto& node : cluster.nodes) {
      node->host.set_saturated(is_saturated);
      node->disk_delay = disk_delay;
    }
    for (int i = 0; i < write_count; ++i) std::ignore = cluster.write_data("data");
  }

  uint64_t count_shard_writes() const {
    return cluster.sum_over_nodes(&FakeStorageNode::write_request_count);
  }

  FakeCluster cluster{kShardCount};
};

TEST_F(ProbePacingTest, BreakerProbesWaitForTheWindowOnlyUnderSaturation) {
  for (const bool is_saturated : {false, true}) {
    write_to_nodes(is_saturated, 1ms, 3);
    std::vector<Task<Result<Extents>>> probes;
    std::ranges::generate_n(std::back_inserter(probes), 20, [&] {
      return cluster.data_path->write_data(Buffer::copy_from("p"),
                                           cluster.simulator.get_time() + 1s, WriteMode::kProbe);
    });
    for (const auto& extents :
         cluster.simulator.run_task(cluster.client_host, run_all(std::move(probes)))) {
      EXPECT_EQ(get_value(extents).size(), 1);
    }
    EXPECT_EQ(cluster.get_metric("client_congestion_waits_total") > 0, is_saturated);
  }
}

TEST_F(ProbePacingTest, BreakerProbeLeavesTheTurnOfADutyCycleToTheNextWrite) {
  write_to_nodes(/*is_saturated=*/true, 300ms, 10);
  write_to_nodes(/*is_saturated=*/true, 1ms, 0);
  cluster.simulator.run_for(3s);
  const uint64_t shard_write_count = count_shard_writes();
  EXPECT_TRUE(get_value(cluster.write_data("p", WriteMode::kProbe)).empty());
  EXPECT_EQ(count_shard_writes(), shard_write_count);
  EXPECT_TRUE(is_ok(cluster.write_data("data")));
  EXPECT_LT(cluster.last_latency, 10ms);
}

TEST_F(ProbePacingTest, SlowNodeIsProbedRarelyUnderSaturationAndStillRecovers) {
  FakeStorageNode& slow_node = *cluster.nodes[0];
  const auto write_for_40_seconds = [&](bool is_saturated, Duration slow_disk_delay) {
    write_to_nodes(is_saturated, 100us, 10);
    slow_node.disk_delay = slow_disk_delay;
    const uint64_t initial_count = slow_node.probe_count;
    for (int i = 0; i < 400; ++i) {
      EXPECT_TRUE(is_ok(cluster.write_data("data")));
      cluster.simulator.run_for(100ms);
    }
    return slow_node.probe_count - initial_count;
  };
  EXPECT_GT(write_for_40_seconds(/*is_saturated=*/false, 200ms), 25);
  EXPECT_LT(write_for_40_seconds(/*is_saturated=*/true, 200ms), 15);
  // Probes end once the node is healthy.
  EXPECT_LE(write_for_40_seconds(/*is_saturated=*/true, 100us), 3);
}

}  // namespace
}  // namespace quorumfs
