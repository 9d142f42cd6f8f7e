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

}  // namespace
}  // namespace quorumfs
