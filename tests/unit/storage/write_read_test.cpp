#include <gmock/gmock.h>

#include "storage/fragment_cache.h"
#include "storage_cluster.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class WriteReadTest : public testing::Test, public StorageCluster {
 protected:
  WriteReadTest() { get_value(start_node()); }

  Result<proto::Empty> write_other_value(Range range) {
    return run(get_client().write(kKey, range.begin, get_expected_bytes({99, 0}, range)));
  }
};

TEST_F(WriteReadTest, UnorderedShardsAreReadableInEveryStage) {
  const RangeSet expected_ranges = make_range_set({{0, 5000}, {6000, 6001}, {9000, 300'000}});
  for (const Range range : {Range{1300, 5000}, {9000, 300'000}, {0, 1300}, {6000, 6001}}) {
    ASSERT_TRUE(is_ok(write(range)));
  }
  const auto verify_fragment = [&] {
    EXPECT_EQ(get_durable_ranges(), expected_ranges);
    EXPECT_TRUE(is_ok(run(get_client().read_and_verify(kKey, expected_ranges))));
    EXPECT_TRUE(is_error(read({4999, 5001}), ErrorCode::kRangeMissing));
    EXPECT_EQ(get_status().used_bytes, expected_ranges.get_total_length());
  };
  verify_fragment();
  restart_after_power_loss();
  verify_fragment();
  wait_for_checkpoint();
  verify_fragment();
  restart_after_power_loss();
  verify_fragment();
}

TEST_F(WriteReadTest, UnknownFragmentHasNoRanges) {
  EXPECT_EQ(get_durable_ranges(), RangeSet());
  EXPECT_TRUE(is_error(read({0, 1}), ErrorCode::kRangeMissing));
}

TEST_F(WriteReadTest, OverlappingDuplicateAddsOnlyNewBytes) {
  ASSERT_TRUE(is_ok(write({1000, 9000})));
  wait_for_checkpoint();
  ASSERT_TRUE(is_ok(write({0, 200'000})));
  ASSERT_TRUE(is_ok(write({0, 200'000})));
  EXPECT_TRUE(is_ok(read({0, 200'000})));
  EXPECT_EQ(get_status().used_bytes, 200'000);
}

TEST_F(WriteReadTest, SecondValueIsRefusedAndFirstIsKept) {
  ASSERT_TRUE(is_ok(write({0, 5000})));
  EXPECT_TRUE(is_error(write_other_value({4990, 6000}), ErrorCode::kConflict));
  wait_for_checkpoint();
  EXPECT_TRUE(is_error(write_other_value({0, 100}), ErrorCode::kConflict));
  EXPECT_TRUE(is_error(write_other_value({4990, 6000}), ErrorCode::kConflict));
  EXPECT_EQ(get_durable_ranges(), RangeSet({0, 5000}));
  EXPECT_TRUE(is_ok(read({0, 5000})));
}

TEST_F(WriteReadTest, BytesAreNotReportedOrAcknowledgedBeforeTheirSync) {
  ASSERT_TRUE(is_ok(write({0, 100})));
  get_disk().set_injected_delay(1s);
  get_client().timeout = 100ms;
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_FALSE(write({100, 200}));
    EXPECT_FALSE(write({200, 100'000}));
  }
  EXPECT_EQ(get_durable_ranges(), RangeSet({0, 100}));
  simulator.run_for(3s);
  // The fragment has a file by now, whose length the query reads.
  get_disk().set_injected_delay(0s);
  EXPECT_EQ(get_durable_ranges(), RangeSet({0, 100'000}));
}

TEST_F(WriteReadTest, LargeShardsBypassJournalExceptForTheirLastBlock) {
  constexpr uint64_t kLength = 105'000;
  for (uint64_t i = 0; i < 10; ++i) ASSERT_TRUE(is_ok(write({i * kLength, (i + 1) * kLength})));
  EXPECT_LT(get_metric("storage_journaled_bytes_total"), 10 * kBlockLength);
  restart_after_power_loss();
  EXPECT_TRUE(is_ok(read({0, 10 * kLength})));
}

TEST_F(WriteReadTest, AlignedLargeShardsNeedNoJournalWriteAndSurvivePowerLoss) {
  constexpr uint64_t kLength = 26 * kBlockLength;
  const auto read_journal = [&] {
    return get_value(get_disk().read_whole_file("storage/journal"));
  };
  uint64_t end = 0;
  const auto write_shards = [&](int shard_count) {
    for (int i = 0; i < shard_count; ++i, end += kLength) get_value(write({end, end + kLength}));
  };
  // The second round needs a new intent, because the checkpoint has released the first.
  for (int round = 0; round < 2; ++round) {
    wait_for_checkpoint();
    write_shards(2);
    const std::string old_journal = read_journal();
    write_shards(5);
    EXPECT_TRUE(read_journal() == old_journal) << "round=" << round;
  }
  restart_after_power_loss();
  EXPECT_EQ(get_durable_ranges(), RangeSet({0, end}));
  EXPECT_TRUE(is_ok(read({0, end})));
  EXPECT_EQ(get_status().used_bytes, end);
}

TEST_F(WriteReadTest, IntentDoesNotReviveDeletedBlocksThatRemainInTheFile) {
  constexpr uint64_t kLength = 26 * kBlockLength;
  for (const bool restarts_after_deletion : {false, true}) {
    const FragmentKey key{kKey.segment_id, restarts_after_deletion};
    get_value(write({0, 4 * kLength}, key));
    get_value(write({4 * kLength, 5 * kLength}, key));
    // A shard that arrives during the deletion keeps the file.
    get_disk().set_injected_delay(100ms);
    std::optional<Result<proto::Empty>> deletion_result;
    TaskScope tasks(client_host);
    tasks.spawn(detail::store_result(get_client().delete_fragment(key), deletion_result));
    simulator.run_for(10ms);
    get_value(write({0, kLength}, key));
    run(tasks.join());
    ASSERT_TRUE(is_ok(*deletion_result));
    get_disk().set_injected_delay(0s);
    if (restarts_after_deletion) {
      wait_for_checkpoint();
      restart_after_power_loss();
    }
    get_value(write({kLength, 2 * kLength}, key));
    get_value(write({2 * kLength, 3 * kLength}, key));
    restart_after_power_loss();
    EXPECT_EQ(get_durable_ranges(key), RangeSet({0, 3 * kLength}));
  }
}

TEST_F(WriteReadTest, ShardLargerThanJournalIsStoredWithoutDirectWrites) {
  options.min_direct_write_bytes = 0;
  ASSERT_TRUE(is_ok(start_node()));
  ASSERT_TRUE(is_ok(write({7, 1'000'000})));
  EXPECT_EQ(get_metric("storage_direct_bytes_total"), 0);
  restart_after_power_loss();
  EXPECT_TRUE(is_ok(read({7, 1'000'000})));
}

TEST_F(WriteReadTest, WritesBeyondQueueLimitAreRefused) {
  options.max_queued_bytes = 1000;
  ASSERT_TRUE(is_ok(start_node()));
  ASSERT_TRUE(is_ok(write({0, 1})));
  get_disk().set_injected_delay(1s);
  get_client().timeout = 100ms;
  EXPECT_FALSE(write({1, 2000}));
  EXPECT_TRUE(is_error(write({2000, 2001}), ErrorCode::kOverloaded));
}

TEST_F(WriteReadTest, ProbeWaitsForDiskAndStoresNothing) {
  ASSERT_TRUE(is_ok(write({0, 0}, {})));
  get_disk().set_injected_delay(300ms);
  const TimePoint start_time = simulator.get_time();
  ASSERT_TRUE(is_ok(write({0, 0}, {})));
  EXPECT_GE(simulator.get_time() - start_time, 300ms);
  restart_after_power_loss();
  EXPECT_EQ(get_status().fragment_count, 0);
}

TEST_F(WriteReadTest, OutOfRangeRequestsAreRefused) {
  const Buffer bytes = Buffer::copy_from("ab");
  for (const uint64_t offset : {kMaxFragmentLength - 1, UINT64_MAX}) {
    EXPECT_TRUE(
        is_error(run(get_client().write(kKey, offset, bytes)), ErrorCode::kInvalidArgument));
  }
  const auto result = run(get_client().write({1, kShardCount}, 0, bytes));
  ASSERT_TRUE(is_error(result, ErrorCode::kInvalidArgument));
  EXPECT_THAT(result.error().message, HasSubstr("shard_index is 14"));
  EXPECT_TRUE(is_error(read({0, kMaxPayloadBytes + 1}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(is_error(read({UINT64_MAX - 1, UINT64_MAX}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(is_error(run(get_client().list_fragments(kMaxPartitionCount, 1)),
                       ErrorCode::kInvalidArgument));
  EXPECT_TRUE(is_ok(write({kMaxFragmentLength - 2, kMaxFragmentLength})));
}

TEST_F(WriteReadTest, LateShardDoesNotReviveDeletedBytes) {
  ASSERT_TRUE(is_ok(write({0, 100'000})));
  wait_for_checkpoint();
  ASSERT_TRUE(is_ok(run(get_client().delete_fragment(kKey))));
  EXPECT_TRUE(is_error(get_disk().open_file(get_fragment_path(kKey), {}), ErrorCode::kNotFound));
  restart_after_power_loss();
  EXPECT_EQ(get_status().used_bytes, 0);
  EXPECT_THAT(get_value(run(get_client().list_fragments(1, 10))), IsEmpty());

  ASSERT_TRUE(is_ok(write({100'000, 100'010})));
  wait_for_checkpoint();
  EXPECT_EQ(get_durable_ranges(), RangeSet({100'000, 100'010}));
  EXPECT_THAT(get_value(run(get_client().list_fragments(1, 10))), ElementsAre(kKey));
}

TEST_F(WriteReadTest, ReadOverlappingDeletionIsNotReportedAsCorruption) {
  ASSERT_TRUE(is_ok(write({0, 100'000})));
  get_disk().set_injected_delay(1s);
  std::optional<Result<void>> read_result;
  TaskScope tasks(client_host);
  tasks.spawn(
      detail::store_result(get_client().read_and_verify(kKey, RangeSet({0, 10})), read_result));
  simulator.run_for(100ms);
  get_disk().set_injected_delay(0s);
  ASSERT_TRUE(is_ok(run(get_client().delete_fragment(kKey))));
  run(tasks.join());
  EXPECT_TRUE(is_error(*read_result, ErrorCode::kRangeMissing));
  EXPECT_THAT(damaged_segments, IsEmpty());
}

TEST_F(WriteReadTest, ShardAcknowledgedDuringFileRemovalIsKept) {
  ASSERT_TRUE(is_ok(write({0, 100'000})));
  // The deletion is durable after 1 s, and the file is removed after 1.5 s.
  get_disk().set_injected_delay(1s);
  get_client().timeout = 1200ms;
  EXPECT_FALSE(run(get_client().delete_fragment(kKey)));
  get_disk().set_injected_delay(0s);
  ASSERT_TRUE(is_ok(write({100'000, 200'000})));
  wait_for_checkpoint();
  EXPECT_TRUE(is_ok(read({100'000, 200'000})));
}

TEST_F(WriteReadTest, DeletionLeavesOnlyDiskStateInIndex) {
  for (uint64_t offset = 0; offset < 50'000; offset += 2500) {
    ASSERT_TRUE(is_ok(write({offset, offset + 2500 - offset % 3})));
    wait_for_checkpoint();
  }
  ASSERT_TRUE(is_ok(run(get_client().delete_fragment(kKey))));
  wait_for_checkpoint();
  stop_node();
  std::vector<std::string> keys;
  get_value(get_value(get_disk().open_key_value_store("storage/index"))
                ->scan("", "z", [&](std::string_view key, std::string_view) {
                  keys.emplace_back(key);
                  return true;
                }));
  EXPECT_THAT(keys, ElementsAre("d"));
}

TEST_F(WriteReadTest, ListingPagesThroughOnePartitionIncludingRecentChanges) {
  std::vector<FragmentKey> keys;
  for (uint32_t counter = 0; counter < 40; ++counter) {
    for (const PartitionId owner : {0U, 1U, kMaxPartitionCount - 1}) {
      for (const uint8_t shard_index : {0, 13}) {
        const FragmentKey key{make_segment_id(owner, 1, counter), shard_index};
        ASSERT_TRUE(is_ok(write({0, 10}, key)));
        if (owner == 1) keys.push_back(key);
      }
    }
    if (counter == 30) wait_for_checkpoint();
  }
  for (int i = 0; i < 25; ++i) ASSERT_TRUE(is_ok(run(get_client().delete_fragment(keys[i]))));
  keys.erase(keys.begin(), keys.begin() + 25);
  for (const uint32_t limit : {0, 1, 4, 55}) {
    EXPECT_EQ(get_value(run(get_client().list_fragments(1, limit))), keys);
  }
  EXPECT_EQ(get_value(run(get_client().list_fragments(kMaxPartitionCount - 1, 7))).size(), 80);
}

TEST_F(WriteReadTest, FragmentsBeyondCacheCapacityStayReadable) {
  constexpr uint32_t kFragmentCount = 6000;
  const auto get_key = [](uint32_t counter) { return FragmentKey{make_segment_id(0, 1, counter)}; };
  for (uint32_t i = 0; i < kFragmentCount; ++i) ASSERT_TRUE(is_ok(write({0, 10}, get_key(i))));
  for (uint32_t i = 0; i < kFragmentCount; ++i) ASSERT_TRUE(is_ok(write({10, 20}, get_key(i))));
  for (uint32_t i = 0; i < kFragmentCount; ++i) ASSERT_TRUE(is_ok(read({0, 20}, get_key(i))));
  EXPECT_EQ(get_status().fragment_count, kFragmentCount);
}

TEST(FragmentCacheTest, EvictsOnlyUnreferencedFragments) {
  FragmentCache cache(10);
  const FragmentPointer referenced = cache.get_or_insert({0, 0});
  for (SegmentId segment_id = 1; segment_id < 1000; ++segment_id) cache.get_or_insert({segment_id});
  EXPECT_EQ(cache.get_size(), 10);
  EXPECT_EQ(cache.get_or_insert({0, 0}), referenced);
}

}  // namespace
}  // namespace quorumfs
