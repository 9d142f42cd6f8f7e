// One node with a data disk and a fast disk.
#include <gmock/gmock.h>

#include "common/log.h"
#include "storage/fragment_file.h"
#include "storage_cluster.h"
#include "support/disk_faults.h"

namespace quorumfs {
namespace {

constexpr Duration kRetention = 1min;
constexpr uint64_t kFragmentBytes = 100'000;
constexpr Range kRange{0, kFragmentBytes};

FragmentKey make_key(uint32_t index, uint32_t epoch = 1) {
  return {make_segment_id(1, epoch, index), 3};
}

class FastDiskTest : public testing::Test, protected StorageCluster {
 protected:
  FastDiskTest() {
    set_log_level(LogLevel::kError);
    set_cluster_version(kFastDirectoryFeature.version);
    disk_indexes = {0, 1};
    options.fast_disk_index = 1;
    options.fast_retention = kRetention;
    options.scrub_bytes_per_second = 0;
    // P2's deadline.
    get_client().timeout = 2s;
  }

  SimulatedDisk& get_data_disk() { return get_disk(0); }
  SimulatedDisk& get_fast_disk() { return get_disk(1); }
  uint64_t get_fast_bytes() { return get_status().fast_used_bytes; }
  void wait_for_retention() { simulator.run_for(kRetention + 30s); }

  static bool has_file(Disk& disk, FragmentKey key) {
    return std::ranges::count(list_fragment_files(disk, 1).value_or(std::vector<FragmentKey>()),
                              key) > 0;
  }

  bool is_answer_partial(FragmentKey key) {
    proto::GetDurableRangesRequest request;
    proto::FragmentId& fragment = *request.add_fragments();
    fragment.set_segment_id(key.segment_id);
    fragment.set_shard_index(key.shard_index);
    StorageClient& client = get_client();
    const auto response = get_value(
        run(rpc_client.call(client.peer, kGetDurableRanges, request, client.get_deadline())));
    return response.partial_indexes_size() + response.unanswered_indexes_size() > 0;
  }

  // Leaves `kKey` on both disks, as a power loss before its deletion from the fast disk does.
  void stop_with_two_copies() {
    get_value(start_node());
    get_value(write(kRange));
    wait_for_checkpoint();
    const SimulatedDisk::Contents contents = get_fast_disk().copy_durable_contents();
    wait_for_retention();
    stop_node();
    get_fast_disk().restore_contents(contents);
  }
};

TEST_F(FastDiskTest, FragmentMovesAfterTheRetentionFromItsLastWrite) {
  get_value(start_node());
  get_value(write({0, 1000}));
  simulator.run_for(kRetention - 10s);
  get_value(write({1000, kFragmentBytes}));
  simulator.run_for(kRetention - 10s);
  EXPECT_EQ(get_fast_bytes(), kFragmentBytes);
  EXPECT_FALSE(has_file(get_data_disk(), kKey));

  simulator.run_for(20s);
  EXPECT_EQ(get_fast_bytes(), 0);
  EXPECT_FALSE(has_file(get_fast_disk(), kKey));
  EXPECT_EQ(get_status().used_bytes, kFragmentBytes);
  EXPECT_TRUE(is_ok(read(kRange)));
}

TEST_F(FastDiskTest, YoungFragmentIsWrittenReadAndDeletedWhileTheDataDiskHangs) {
  get_value(start_node());
  simulator.run_for(1s);
  get_data_disk().set_hung(true);
  get_value(write(kRange));
  wait_for_checkpoint();
  EXPECT_TRUE(is_ok(read(kRange)));
  EXPECT_EQ(get_durable_ranges(), RangeSet(kRange));
  get_value(run(get_client().delete_fragment(kKey)));
  get_data_disk().set_hung(false);
  wait_for_retention();
  EXPECT_EQ(get_metric("storage_moved_bytes_total"), 0);
  EXPECT_EQ(get_status().used_bytes, 0);
}

TEST_F(FastDiskTest, FastDiskIsUsedOnlyFromItsFeatureVersion) {
  set_cluster_version(kFastDirectoryFeature.version - 1);
  get_value(start_node());
  get_value(write({0, 1000}));
  EXPECT_EQ(get_fast_bytes(), 0);
  set_cluster_version(kFastDirectoryFeature.version);
  get_value(write({1000, 3000}));
  EXPECT_EQ(get_fast_bytes(), 2000);
  EXPECT_TRUE(is_ok(read({0, 3000})));
}

TEST_F(FastDiskTest, FillMovesTheOldestFragmentsAlsoAfterARestart) {
  options.fast_capacity_bytes = 20 * kFragmentBytes;
  get_value(start_node());
  // The order of the keys is the reverse of that of the epochs.
  std::vector<FragmentKey> keys;
  for (uint32_t i = 0; i < 10; ++i) {
    keys.push_back({make_segment_id(20 - i, 1 + i, 1), 3});
    get_value(write(kRange, keys.back()));
  }
  wait_for_checkpoint();
  EXPECT_EQ(get_fast_bytes(), 10 * kFragmentBytes);

  options.fast_fill_percent = 30;
  get_value(start_node());
  simulator.run_for(30s);
  ASSERT_EQ(get_fast_bytes(), 5 * kFragmentBytes);
  get_data_disk().set_hung(true);
  for (const FragmentKey key : std::span(keys).last(5)) EXPECT_TRUE(is_ok(read(kRange, key)));
}

TEST_F(FastDiskTest, FillPercentZeroEmptiesTheFastDiskSoThatItCanBeRemoved) {
  get_value(start_node());
  get_value(write(kRange, make_key(1)));
  options.fast_fill_percent = 0;
  get_value(start_node());
  get_value(write(kRange, make_key(2)));
  simulator.run_for(1s);
  disk_indexes = {0};
  options.fast_disk_index.reset();
  restart_after_power_loss();
  EXPECT_TRUE(is_ok(read(kRange, make_key(1))));
  EXPECT_TRUE(is_ok(read(kRange, make_key(2))));
}

TEST_F(FastDiskTest, WritesContinueOnTheDataDiskWhileTheFastDiskIsFull) {
  options.fast_capacity_bytes = 3 * kFragmentBytes;
  get_value(start_node());
  for (uint64_t i = 0; i < 30; ++i)
    get_value(write({i * kFragmentBytes, (i + 1) * kFragmentBytes}));
  EXPECT_GT(get_metric("storage_fast_bypass_bytes_total"), 0);
  EXPECT_FALSE(get_status().is_full);
  restart_after_power_loss();
  EXPECT_TRUE(is_ok(read({0, 30 * kFragmentBytes})));
  wait_for_retention();
  EXPECT_EQ(get_status().used_bytes, 30 * kFragmentBytes);
}

TEST_F(FastDiskTest, WritesMeetTheirDeadlineAfterAnotherProgramHasFilledTheFastDisk) {
  get_value(start_node());
  get_value(write(kRange, make_key(0)));
  wait_for_checkpoint();
  const DiskUsage usage = get_value(get_fast_disk().get_usage());
  get_fast_disk().set_capacity(usage.capacity_bytes - usage.available_bytes);
  for (uint32_t i = 1; i < 10; ++i) EXPECT_TRUE(is_ok(write(kRange, make_key(i))));
  wait_for_retention();
  EXPECT_EQ(get_fast_bytes(), 0);
  restart_after_power_loss();
  for (uint32_t i = 0; i < 10; ++i) EXPECT_TRUE(is_ok(read(kRange, make_key(i))));
}

TEST_F(FastDiskTest, HungFastDiskDelaysOneWriteAndIsReported) {
  const FragmentKey old_key = make_key(2);
  options.capacity_bytes = 1 << 30;
  get_value(start_node());
  get_value(write(kRange, old_key));
  wait_for_retention();
  get_value(write(kRange));
  const uint64_t incarnation = get_status().incarnation;
  get_fast_disk().set_hung(true);
  EXPECT_TRUE(is_ok(write({kFragmentBytes, kFragmentBytes + 1000})));
  get_client().timeout = 100ms;
  EXPECT_TRUE(is_ok(write({kFragmentBytes + 1000, kFragmentBytes + 2000})));
  EXPECT_TRUE(is_ok(read(kRange, old_key)));
  EXPECT_FALSE(is_answer_partial(old_key));
  EXPECT_TRUE(is_answer_partial(kKey));

  simulator.run_for(2min);
  EXPECT_TRUE(get_status().has_failed_fast_disk);
  EXPECT_NE(get_status().incarnation, incarnation);
  EXPECT_EQ(get_status().capacity_bytes, options.capacity_bytes);
  EXPECT_TRUE(is_answer_partial(kKey));
  EXPECT_EQ(get_durable_ranges(), RangeSet({kFragmentBytes, kFragmentBytes + 2000}));

  get_fast_disk().set_hung(false);
  wait_for_retention();
  EXPECT_TRUE(is_ok(read({0, kFragmentBytes + 2000})));
  EXPECT_EQ(get_status().used_bytes, 2 * kFragmentBytes + 2000);
}

TEST_F(FastDiskTest, WriteThatFindsTheFastDiskFailedSucceedsOnTheDataDisk) {
  get_value(start_node());
  simulator.run_for(1s);
  get_fast_disk().fail_after(0);
  EXPECT_TRUE(is_ok(write(kRange)));
  EXPECT_TRUE(get_status().has_failed_fast_disk);
  EXPECT_EQ(get_status().failed_disk_count, 0);
  EXPECT_TRUE(is_ok(read(kRange)));
}

TEST_F(FastDiskTest, LostFastDiskCostsOnlyItsOwnFragments) {
  get_value(start_node());
  get_value(write({0, kFragmentBytes + 1}, make_key(1)));
  wait_for_retention();
  get_value(write(kRange, make_key(2)));
  stop_node();
  get_fast_disk().erase_contents();
  restart_after_power_loss();
  EXPECT_TRUE(is_ok(read({0, kFragmentBytes + 1}, make_key(1))));
  EXPECT_EQ(get_durable_ranges(make_key(2)), RangeSet());
}

TEST_F(FastDiskTest, UnmovedBytesCountAgainstTheSpaceOfTheDataDisk) {
  options.capacity_bytes = 40 * kFragmentBytes;
  get_value(start_node());
  uint32_t count = 0;
  while (count < 100 && write(kRange, make_key(count))) ++count;
  EXPECT_EQ(count, 38);
  EXPECT_EQ(get_fast_bytes(), 38 * kFragmentBytes);
  EXPECT_EQ(get_status().capacity_bytes, options.capacity_bytes);
  EXPECT_TRUE(get_status().is_full);
  EXPECT_TRUE(is_ok(write(kRange, make_key(0))));

  const auto write_to_reserve = [&](FragmentKey key) {
    return run(get_client().write(key, 0, get_expected_bytes(key, kRange), true));
  };
  while (count < 100 && write_to_reserve(make_key(count))) ++count;
  EXPECT_EQ(count, 40);
  EXPECT_TRUE(get_status().is_reserve_exhausted);
  EXPECT_TRUE(get_status().is_repair_space_exhausted);

  for (const TimePoint end = simulator.get_time() + 2 * kRetention;
       get_fast_bytes() > 0 && simulator.get_time() < end; simulator.run_for(200us)) {
    ASSERT_EQ(get_status().used_bytes, options.capacity_bytes);
  }
  EXPECT_EQ(get_fast_bytes(), 0);
}

TEST_F(FastDiskTest, OtherBytesOverAMovedRangeConflict) {
  get_value(start_node());
  get_value(write(kRange));
  wait_for_retention();
  restart_after_power_loss();
  EXPECT_TRUE(has_error(run(get_client().write(kKey, 0, Buffer::copy_from("other"))),
                        ErrorCode::kConflict));
}

TEST_F(FastDiskTest, DamagedCopyOfAnInterruptedMoveIsReplaced) {
  stop_with_two_copies();
  flip_bit(get_data_disk(), "storage/fragments/1/" + format_fragment_key(kKey), 5000);
  get_value(start_node());
  wait_for_retention();
  EXPECT_EQ(get_fast_bytes(), 0);
  EXPECT_TRUE(is_ok(read(kRange)));
}

TEST_F(FastDiskTest, CopiesThatDifferAreKeptAndReported) {
  get_value(start_node());
  get_value(write(kRange));
  options.fast_disk_index.reset();
  disk_indexes = {0};
  get_value(start_node());
  get_value(run(get_client().write(kKey, 0, Buffer::copy_from("other"))));
  options.fast_disk_index = 1;
  disk_indexes = {0, 1};
  get_value(start_node());
  wait_for_retention();
  EXPECT_EQ(get_fast_bytes(), kFragmentBytes);
  EXPECT_THAT(damaged_segments, testing::Contains(kKey.segment_id));
}

TEST_F(FastDiskTest, MovesResumeSoonAfterAHangOfTheDataDisk) {
  get_value(start_node());
  get_value(write(kRange));
  simulator.run_for(kRetention - 1s);
  get_data_disk().set_hung(true);
  simulator.run_for(20s);
  get_data_disk().set_hung(false);
  simulator.run_for(5s);
  EXPECT_EQ(get_fast_bytes(), 0);
}

TEST_F(FastDiskTest, DeletionDuringAMoveLeavesNoCopy) {
  options.fast_retention = 1s;
  get_value(start_node());
  for (uint32_t i = 0; i < 60; ++i) {
    const FragmentKey key = make_key(i);
    get_value(write(kRange, key));
    // The move then starts with a read of the fast disk, and waits for the data disk afterwards.
    get_fast_disk().set_injected_delay(i % 2 == 0 ? 100ms : 0ms);
    get_data_disk().set_injected_delay(i % 2 == 0 ? 0ms : 100ms);
    simulator.run_for(options.fast_retention + 10ms * i);
    get_value(run(get_client().delete_fragment(key)));
    simulator.run_for(3s);
    ASSERT_EQ(get_status().used_bytes, 0) << i;
    ASSERT_FALSE(has_file(get_data_disk(), key)) << i;
  }
}

TEST_F(FastDiskTest, PowerLossAtEachOperationOfAMoveLosesNothing) {
  options.fast_retention = 5s;
  options.checkpoint_interval = 1s;
  const RangeSet ranges = make_range_set({{10, 2000}, {3000, kFragmentBytes}});
  uint32_t key_index = 0;
  for (SimulatedDisk* disk : {&get_data_disk(), &get_fast_disk()}) {
    for (uint64_t operation_count = 0; operation_count < 30; ++operation_count) {
      SCOPED_TRACE(key_index);
      const FragmentKey key = make_key(key_index++);
      get_value(start_node());
      for (const Range& range : ranges) get_value(write(range, key));
      simulator.run_for(options.fast_retention - 100ms);
      disk->fail_after(operation_count);
      simulator.run_for(2s);
      restart_after_power_loss();
      ASSERT_TRUE(is_ok(run(get_client().read_and_verify(key, ranges))));
      simulator.run_for(2 * options.fast_retention);
      ASSERT_EQ(get_fast_bytes(), 0);
      ASSERT_EQ(get_status().used_bytes, key_index * ranges.get_total_length());
    }
  }
}

}  // namespace
}  // namespace quorumfs
