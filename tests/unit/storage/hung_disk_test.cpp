// One of a node's 12 disks stops completing operations, without an error.
#include <gmock/gmock.h>

#include "io/runtime/concurrent_loop.h"
#include "storage_cluster.h"

namespace quorumfs {
namespace {

constexpr int kDiskCount = 12;
constexpr int kHungDiskIndex = 5;
constexpr uint32_t kStoredFragmentCount = 120;
constexpr Range kStoredRange{0, 10'000};
constexpr Duration kFailureTimeout = 62s;

FragmentKey get_key(uint32_t counter) { return {make_segment_id(1, 2, counter), 0}; }

class HungDiskTest : public testing::Test, public StorageCluster {
 protected:
  HungDiskTest() {
    for (int i = 1; i < kDiskCount; ++i) disk_indexes.push_back(i);
    // A scrub would load every fragment into the cache.
    options.scrub_bytes_per_second = 0;
    get_value(start_node());
    for (uint32_t i = 0; i < kStoredFragmentCount; ++i) get_value(write(kStoredRange, get_key(i)));
    wait_for_checkpoint();
    for (uint32_t i = 0; i < kStoredFragmentCount; ++i) {
      const bool is_hung = hung_disk.open_file(get_fragment_path(get_key(i)), {}).has_value();
      (is_hung ? hung_keys : other_keys).push_back(get_key(i));
    }
    restart_after_power_loss();
    hung_disk.set_hung(true);
    get_client().timeout = 2s;
  }

  SimulatedDisk& hung_disk = get_disk(kHungDiskIndex);
  std::vector<FragmentKey> hung_keys;
  std::vector<FragmentKey> other_keys;
};

TEST_F(HungDiskTest, OtherDisksServeWhileItsRequestsAccumulate) {
  // These exceed the read memory of one disk, and the request memory of the server.
  const Buffer shard = get_expected_bytes(hung_keys.at(0), {0, 1 << 20});
  for (int round = 0; round < 5; ++round) {
    run(run_concurrently(300, [&](size_t index) -> Task<void> {
      if (index < 60) {
        EXPECT_FALSE(co_await get_client().write(hung_keys[0], 0, shard));
      } else {
        EXPECT_FALSE(co_await get_client().read_and_verify(hung_keys[0], RangeSet(kStoredRange)));
      }
    }));
  }
  for (const FragmentKey key : other_keys) {
    ASSERT_TRUE(is_ok(write({kStoredRange.end, 20'000}, key)));
    ASSERT_TRUE(is_ok(read({0, 20'000}, key)));
    ASSERT_EQ(get_durable_ranges(key), RangeSet({0, 20'000}));
    ASSERT_TRUE(is_ok(run(get_client().delete_fragment(key))));
  }
  EXPECT_EQ(get_value(run(get_client().list_fragments(1, 7))), hung_keys);
  EXPECT_EQ(get_status().failed_disk_count, 0);
}

TEST_F(HungDiskTest, QueryOfDurableRangesAnswersForTheOtherDisks) {
  proto::GetDurableRangesRequest request;
  for (const FragmentKey key : {other_keys.at(0), hung_keys.at(0)}) {
    request.add_fragments()->set_segment_id(key.segment_id);
  }
  const auto response = get_value(run(
      rpc_client.call(get_client().peer, kGetDurableRanges, request, get_client().get_deadline())));
  EXPECT_EQ(get_value(RangeSet::from_proto(response.ranges(0))), RangeSet(kStoredRange));
  EXPECT_THAT(response.unanswered_indexes(), testing::ElementsAre(1));
}

TEST_F(HungDiskTest, NewFragmentsAndProbesAvoidIt) {
  EXPECT_FALSE(read(kStoredRange, hung_keys.at(0)));
  for (uint32_t i = 0; i < 100; ++i) {
    ASSERT_TRUE(is_ok(write(kStoredRange, get_key(kStoredFragmentCount + i))));
    ASSERT_TRUE(is_ok(write({0, 0}, {})));
  }
}

TEST_F(HungDiskTest, CountsAsFailedAfterTheTimeoutUntilItResponds) {
  const FragmentKey key = hung_keys.at(0);
  const uint64_t incarnation = get_status().incarnation;
  EXPECT_FALSE(read(kStoredRange, key));
  simulator.run_for(kFailureTimeout - get_client().timeout);
  ASSERT_EQ(get_status().failed_disk_count, 1);
  EXPECT_NE(get_status().incarnation, incarnation);
  EXPECT_EQ(get_durable_ranges(key), RangeSet());
  ASSERT_TRUE(is_ok(write({9000, 12'000}, key)));

  // Each of the fragment's two copies has acknowledged bytes that the other lacks.
  hung_disk.set_hung(false);
  simulator.run_for(1s);
  EXPECT_EQ(get_status().failed_disk_count, 0);
  EXPECT_NE(get_status().incarnation, incarnation);
  for (int i = 0; i < 2; ++i) {
    EXPECT_EQ(get_durable_ranges(key), RangeSet({0, 12'000}));
    EXPECT_TRUE(
        is_ok(run(get_client().read_and_verify(key, make_range_set({{5, 10}, {20, 12'000}})))));
    EXPECT_TRUE(is_error(read({0, 12'001}, key), ErrorCode::kRangeMissing));
    restart_after_power_loss();
  }
  ASSERT_TRUE(is_ok(run(get_client().delete_fragment(key))));
  EXPECT_EQ(get_status().fragment_count, kStoredFragmentCount - 1);
}

TEST_F(HungDiskTest, PauseOfTheProcessDoesNotCountTowardsTheTimeout) {
  EXPECT_FALSE(read(kStoredRange, hung_keys.at(0)));
  get_host().set_paused(true);
  simulator.run_for(10min);
  get_host().set_paused(false);
  simulator.run_for(5s);
  EXPECT_EQ(get_status().failed_disk_count, 0);
}

TEST_F(HungDiskTest, EachOtherDiskIsScrubbedAtTheFullRate) {
  // A pass costs 64 KiB for each fragment, and so does the sampling after a start. One limit for
  // the node would make them take 4 hours.
  options.scrub_bytes_per_second = 1000;
  restart_after_power_loss();
  simulator.run_for(1h);
  EXPECT_EQ(get_metric("storage_scrub_passes_total"), kDiskCount - 1);
}

}  // namespace
}  // namespace quorumfs
