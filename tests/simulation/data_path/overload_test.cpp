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
  WriteWindow window(cluster.client_host, options.congestion_latency, options.write_buffer_bytes,
                     /*max_backoff=*/2s);
  OpenLoopLoad load(cluster.client_host,
                    [&] { return cluster.write_through_window(window, data); });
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

// kUnavailable would open the client's circuit breaker.
TEST(StorageOverloadTest, NodesThatAreAboutAsLateAsTheFirstTwoAreNotUnavailable) {
  for (const auto& [first_delay, expected_code] :
       {std::pair{800ms, ErrorCode::kOverloaded}, std::pair{1ms, ErrorCode::kUnavailable}}) {
    FakeCluster cluster(kShardCount);
    cluster.warm_up();
    for (int i = 0; i < kShardCount; ++i)
      cluster.nodes[i]->disk_delay = i < 2 ? first_delay : 1200ms;
    EXPECT_TRUE(is_error(cluster.write_data("data"), expected_code));
  }
}

}  // namespace
}  // namespace quorumfs
