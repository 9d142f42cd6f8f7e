#include <gmock/gmock.h>

#include "io/disk/journal_format.h"
#include "protocol/storage_methods.h"
#include "storage/fragment_index.h"
#include "storage_cluster.h"
#include "support/disk_faults.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Range kTenBlocks{0, 10 * kBlockLength};

FragmentKey get_key(uint32_t counter) { return {make_segment_id(1, 2, counter), 0}; }

class DiskFaultTest : public testing::Test, public StorageCluster {
 protected:
  DiskFaultTest() { options.scrub_interval = 1h; }

  void store_range(Range range) {
    get_value(start_node());
    get_value(write(range));
    wait_for_checkpoint();
  }

  void edit_index(const FragmentIndex::Batch& batch) {
    stop_node();
    FragmentIndex index(get_value(get_disk().open_key_value_store("storage/index")));
    get_value(index.commit_batch(batch));
  }

  // Writes 100,000-byte fragments until one is refused with kNoSpace, and returns their number.
  uint32_t fill_node() {
    uint32_t count = 0;
    Result<proto::Empty> result;
    while (count < 1000 && (result = write({0, 100'000}, get_key(count)))) ++count;
    EXPECT_TRUE(is_error(result, ErrorCode::kNoSpace));
    return count;
  }
};

TEST_F(DiskFaultTest, CorruptBlockIsDroppedReportedAndRewritable) {
  store_range(kTenBlocks);
  flip_bit(get_disk(), get_fragment_path(kKey), 3 * kPageLength + 17);
  EXPECT_TRUE(is_error(read(kTenBlocks), ErrorCode::kCorruption));
  EXPECT_THAT(damaged_segments, ElementsAre(kKey.segment_id));
  simulator.run_for(10ms);
  restart_after_power_loss();
  EXPECT_EQ(get_durable_ranges(),
            make_range_set({{0, 3 * kBlockLength}, {4 * kBlockLength, kTenBlocks.end}}));

  ASSERT_TRUE(is_ok(write({3 * kBlockLength, 4 * kBlockLength})));
  wait_for_checkpoint();
  EXPECT_TRUE(is_ok(read(kTenBlocks)));
}

TEST_F(DiskFaultTest, DamageBetweenTheRangesOfAReadDoesNotFailIt) {
  store_range(kTenBlocks);
  const RangeSet ranges =
      make_range_set({{10, 20}, {30, kBlockLength + 5}, {5 * kBlockLength, 5 * kBlockLength + 1}});
  flip_bit(get_disk(), get_fragment_path(kKey), 2 * kPageLength);
  EXPECT_TRUE(is_ok(run(get_client().read_and_verify(kKey, ranges))));
  get_disk().fail_file_reads(get_fragment_path(kKey), 3 * kPageLength, 4 * kPageLength);
  EXPECT_TRUE(is_ok(run(get_client().read_and_verify(kKey, ranges))));
}

TEST_F(DiskFaultTest, TransientReadErrorDropsAndReportsNothing) {
  store_range(kTenBlocks);
  get_disk().fail_file_reads(get_fragment_path(kKey), 0, UINT64_MAX);
  EXPECT_TRUE(is_error(read(kTenBlocks), ErrorCode::kIoError));
  simulator.run_for(30s);
  get_disk().fail_file_reads(get_fragment_path(kKey), 0, 0);
  simulator.run_for(5min);
  EXPECT_TRUE(is_ok(read(kTenBlocks)));
  EXPECT_THAT(damaged_segments, testing::IsEmpty());
}

TEST_F(DiskFaultTest, ScrubberReportsPersistentReadErrorAndDropsNothing) {
  store_range(kTenBlocks);
  get_disk().fail_file_reads(get_fragment_path(kKey), kPageLength, kPageLength + 1);
  simulator.run_for(30min);
  EXPECT_THAT(damaged_segments, ElementsAre(kKey.segment_id));
  EXPECT_EQ(get_durable_ranges(),
            make_range_set({{0, kBlockLength}, {2 * kBlockLength, kTenBlocks.end}}));
  EXPECT_TRUE(is_ok(read({2 * kBlockLength, kTenBlocks.end})));
  get_disk().fail_file_reads(get_fragment_path(kKey), 0, 0);
  simulator.run_for(2min);
  EXPECT_EQ(get_durable_ranges(), RangeSet(kTenBlocks));
  EXPECT_TRUE(is_ok(read(kTenBlocks)));
}

TEST_F(DiskFaultTest, ReadErrorsOfManyFragmentsAreAllReported) {
  constexpr uint32_t kFragmentCount = 300;
  constexpr Range kFirstBlock{0, kBlockLength};
  options.scrub_bytes_per_second = 0;
  get_value(start_node());
  for (uint32_t i = 0; i < kFragmentCount; ++i) get_value(write(kFirstBlock, get_key(i)));
  wait_for_checkpoint();
  for (uint32_t i = 0; i < kFragmentCount; ++i) {
    get_disk().fail_file_reads(get_fragment_path(get_key(i)), 0, 1);
    EXPECT_TRUE(is_error(read(kFirstBlock, get_key(i)), ErrorCode::kIoError));
  }
  simulator.run_for(70s);
  EXPECT_EQ(std::set(damaged_segments.begin(), damaged_segments.end()).size(), kFragmentCount);
}

TEST_F(DiskFaultTest, ReadErrorThatFollowsATransientOneIsReported) {
  options.scrub_bytes_per_second = 0;
  store_range(kTenBlocks);
  for (const uint64_t block : {0, 5}) {
    get_disk().fail_file_reads(get_fragment_path(kKey), block * kPageLength,
                               block * kPageLength + 1);
    EXPECT_TRUE(is_error(read(get_block_at(block * kBlockLength)), ErrorCode::kIoError));
  }
  simulator.run_for(70s);
  EXPECT_THAT(damaged_segments, ElementsAre(kKey.segment_id));
}

TEST_F(DiskFaultTest, ReadErrorIsRememberedAcrossARestart) {
  options.scrub_bytes_per_second = 0;
  store_range(kTenBlocks);
  get_disk().fail_file_reads(get_fragment_path(kKey), 5 * kPageLength, 5 * kPageLength + 1);
  EXPECT_TRUE(is_error(read(kTenBlocks), ErrorCode::kIoError));
  stop_node();
  get_value(start_node());
  simulator.run_for(5min);
  EXPECT_THAT(damaged_segments, ElementsAre(kKey.segment_id));
}

TEST_F(DiskFaultTest, ReadErrorDuringRecoveryKeepsAnAcknowledgedDirectWrite) {
  get_value(start_node());
  ASSERT_TRUE(is_ok(write({0, 100'000})));
  stop_node();
  get_disk().fail_file_reads(get_fragment_path(kKey), 0, UINT64_MAX);
  std::ignore = start_node();
  wait_for_checkpoint();
  stop_node();
  get_disk().fail_file_reads(get_fragment_path(kKey), 0, 0);
  get_value(start_node());
  EXPECT_TRUE(is_ok(read({0, 100'000})));
}

TEST_F(DiskFaultTest, DuplicateShardReplacesCorruptBlock) {
  store_range(kTenBlocks);
  flip_bit(get_disk(), get_fragment_path(kKey), 0);
  ASSERT_TRUE(is_ok(write(kTenBlocks)));
  restart_after_power_loss();
  EXPECT_TRUE(is_ok(read(kTenBlocks)));
}

TEST_F(DiskFaultTest, ZeroedMisplacedOrMissingPagesAreErrors) {
  store_range(kTenBlocks);
  {
    const auto file = get_value(get_disk().open_file(get_fragment_path(kKey), {}));
    std::string page(kPageLength, '\0');
    get_value(file->write(0, page));
    get_value(file->read(2 * kPageLength, page));
    get_value(file->write(kPageLength, page));
  }
  EXPECT_TRUE(is_error(read(get_block_at(0)), ErrorCode::kCorruption));
  EXPECT_TRUE(is_error(read(get_block_at(kBlockLength)), ErrorCode::kCorruption));
  get_value(get_disk().remove_file(get_fragment_path(kKey)));
  EXPECT_TRUE(is_error(read({2 * kBlockLength, kTenBlocks.end}), ErrorCode::kCorruption));
  EXPECT_EQ(get_status().fragment_count, 0);
}

TEST_F(DiskFaultTest, LostPartialBlockIsDroppedInsteadOfCompleted) {
  store_range({0, 100});
  FragmentIndex::Batch batch;
  batch.erase_partial_block(kKey, 0);
  edit_index(batch);
  store_range({100, kTenBlocks.end});
  EXPECT_EQ(get_durable_ranges(), RangeSet({kBlockLength, kTenBlocks.end}));
  EXPECT_THAT(damaged_segments, ElementsAre(kKey.segment_id));
}

TEST_F(DiskFaultTest, CorruptJournalBatchLosesOnlyItsOwnShard) {
  get_value(start_node());
  for (uint64_t i = 0; i < 3; ++i) ASSERT_TRUE(is_ok(write({i * 100, (i + 1) * 100})));
  flip_bit(get_disk(), "storage/journal", kJournalRingOffset + kJournalBlockBytes + 100);
  restart_after_power_loss();
  EXPECT_EQ(get_durable_ranges(), make_range_set({{0, 100}, {200, 300}}));
}

TEST_F(DiskFaultTest, ScrubberDropsCorruptBlocksAndRemovesOrphanedFiles) {
  store_range(kTenBlocks);
  for (uint32_t i = 0; i < 150; ++i) ASSERT_TRUE(is_ok(write(kTenBlocks, get_key(i))));
  wait_for_checkpoint();
  flip_bit(get_disk(), get_fragment_path(get_key(149)), 10 * kPageLength - 1);
  get_value(get_disk().open_file(get_fragment_path(get_key(500)), {.create = true}));
  simulator.run_for(30min);
  EXPECT_EQ(get_metric("storage_scrub_passes_total"), 1);
  EXPECT_THAT(damaged_segments, ElementsAre(get_key(149).segment_id));
  EXPECT_EQ(get_durable_ranges(get_key(149)), RangeSet({0, 9 * kBlockLength}));
  EXPECT_EQ(get_value(get_disk().list_directory("storage/fragments/1")).size(), 151);
}

TEST_F(DiskFaultTest, ScrubberObeysRateLimitAndResumesAfterRestart) {
  options.scrub_bytes_per_second = 1000;
  options.scrub_interval = 24h;
  get_value(start_node());
  for (uint32_t i = 0; i < 40; ++i) ASSERT_TRUE(is_ok(write({0, 100'000}, get_key(i))));
  simulator.run_for(50min);
  EXPECT_LE(get_metric("storage_scrubbed_bytes_total"), 3'000'000);
  restart_after_power_loss();
  simulator.run_for(2h);
  EXPECT_EQ(get_metric("storage_scrub_passes_total"), 1);
  EXPECT_NEAR(get_metric("storage_scrubbed_bytes_total"), 4'100'000, 100'000);
}

TEST_F(DiskFaultTest, NothingIsAcknowledgedAfterAnyFailedOperation) {
  // Covers the journal write and the direct write, and each step of the checkpoint after them.
  for (uint64_t operation_count = 0; operation_count < 11; ++operation_count) {
    SCOPED_TRACE(testing::Message() << "operation_count " << operation_count);
    store_range({0, 100'000});
    const uint64_t incarnation = get_status().incarnation;
    get_disk().fail_after(operation_count);
    const bool is_acknowledged = write({100'000, 200'000}).has_value();
    wait_for_checkpoint();
    get_disk().fail_after(UINT64_MAX);

    EXPECT_TRUE(is_error(write({0, 10}, get_key(0)), ErrorCode::kIoError));
    EXPECT_TRUE(is_error(write({0, 10}), ErrorCode::kIoError));
    EXPECT_EQ(get_status().failed_disk_count, 1);
    EXPECT_NE(get_status().incarnation, incarnation);
    restart_after_power_loss();
    EXPECT_TRUE(is_ok(read({0, is_acknowledged ? 200'000U : 100'000U})));
    stop_node();
    get_disk().erase_contents();
  }
}

TEST_F(DiskFaultTest, RangesReportedAfterProcessCrashSurvivePowerLoss) {
  for (uint32_t i = 0; i < 80; ++i) {
    get_value(start_node());
    get_disk().fail_after(i % 8);
    std::ignore = write(Range{0, 100'000}, get_key(i));
    get_disk().fail_after(UINT64_MAX);
    get_value(start_node());
    const RangeSet ranges = get_durable_ranges(get_key(i));
    restart_after_power_loss();
    ASSERT_TRUE(is_ok(run(get_client().read_and_verify(get_key(i), ranges))));
    wait_for_checkpoint();
  }
}

TEST_F(DiskFaultTest, OtherDisksWorkAfterOneFailsReturnsOrIsReplaced) {
  disk_indexes = {0, 1, 2};
  get_value(start_node());
  constexpr uint32_t kCount = 60;
  const auto count_fragments = [&] {
    uint32_t count = 0;
    for (uint32_t i = 0; i < kCount; ++i) count += read(kTenBlocks, get_key(i)).has_value();
    return count;
  };
  for (uint32_t i = 0; i < kCount; ++i) ASSERT_TRUE(is_ok(write(kTenBlocks, get_key(i))));
  wait_for_checkpoint();
  const size_t lost_count = get_value(get_disk(1).list_directory("storage/fragments/1")).size();
  const uint64_t incarnation = get_status().incarnation;
  get_disk(1).fail_after(0);
  for (int i = 0; i < 30; ++i) std::ignore = write({0, 0}, {});
  EXPECT_EQ(get_status().failed_disk_count, 1);
  EXPECT_NE(get_status().incarnation, incarnation);
  EXPECT_EQ(count_fragments(), kCount - lost_count);
  for (uint32_t i = 0; i < kCount; ++i) ASSERT_TRUE(is_ok(write(kTenBlocks, get_key(i))));

  ASSERT_TRUE(is_ok(start_node()));
  EXPECT_EQ(get_status().failed_disk_count, 1);
  disk_indexes = {2, 1, 3, 0};
  restart_after_power_loss();
  EXPECT_EQ(count_fragments(), kCount);
  EXPECT_EQ(get_value(run(get_client().list_fragments(1, 7))).size(), kCount);
  for (uint32_t i = 0; i < kCount; ++i) get_value(run(get_client().delete_fragment(get_key(i))));
  EXPECT_EQ(get_status().used_bytes, 0);
}

TEST_F(DiskFaultTest, ListingIsPartialForADeadTimeoutAfterADiskIsReplaced) {
  options.has_replaced_disk = true;
  get_value(start_node());
  const auto is_listing_partial = [&] {
    StorageClient& node = get_client();
    return get_value(run(node.client.call(node.peer, kListFragments, {}, node.get_deadline())))
        .is_partial();
  };
  EXPECT_TRUE(is_listing_partial());
  simulator.run_for(options.dead_timeout);
  EXPECT_FALSE(is_listing_partial());
}

TEST_F(DiskFaultTest, FullNodeRefusesClientsButKeepsReserveUsable) {
  options.capacity_bytes = 4'000'000;
  get_value(start_node());
  EXPECT_EQ(get_status().capacity_bytes, 4'000'000);
  EXPECT_EQ(fill_node(), 38);
  restart_after_power_loss();
  EXPECT_TRUE(get_status().is_full);
  EXPECT_TRUE(is_error(write({0, 0}, {}), ErrorCode::kNoSpace));
  EXPECT_TRUE(is_ok(write({0, 100'000}, get_key(0))));
  EXPECT_TRUE(is_ok(read({0, 100'000}, get_key(0))));
  const auto write_to_reserve = [&](Range range) {
    return run(get_client().write(kKey, range.begin, get_expected_bytes(kKey, range), true));
  };
  EXPECT_TRUE(is_ok(write_to_reserve({0, 200'000})));
  EXPECT_TRUE(is_error(write_to_reserve({200'000, 200'001}), ErrorCode::kNoSpace));

  for (uint32_t i = 0; i < 3; ++i) get_value(run(get_client().delete_fragment(get_key(i))));
  EXPECT_FALSE(get_status().is_full);
  EXPECT_TRUE(is_ok(write({0, 100'000}, get_key(0))));
}

TEST_F(DiskFaultTest, FileSystemIsNeverFilledCompletely) {
  get_disk().set_capacity(5'000'000);
  get_value(start_node());
  const uint32_t count = fill_node();
  EXPECT_GE(count, 40);
  wait_for_checkpoint();
  EXPECT_GT(get_value(get_disk().get_usage()).available_bytes, options.journal_bytes);
  for (uint32_t i = 0; i < 5; ++i) get_value(run(get_client().delete_fragment(get_key(i))));
  EXPECT_TRUE(is_ok(write({0, 100'000})));
}

TEST_F(DiskFaultTest, DeletionUnblocksCheckpointAfterAnotherProgramFillsFileSystem) {
  store_range({0, 2'000'000});
  const DiskUsage usage = get_value(get_disk().get_usage());
  get_disk().set_capacity(usage.capacity_bytes - usage.available_bytes);
  // These writes exceed the journal.
  std::vector<Task<Result<proto::Empty>>> writes;
  writes.reserve(10);
  get_client().timeout = 2s;
  for (uint32_t i = 0; i < 10; ++i) writes.push_back(get_client().write(get_key(i), {0, 50'000}));
  const auto results = run(run_all(std::move(writes)));
  EXPECT_EQ(std::ranges::count_if(results, [](const auto& result) { return !!result; }), 4);
  EXPECT_TRUE(is_error(write({0, 10}, get_key(10)), ErrorCode::kNoSpace));
  EXPECT_TRUE(get_status().is_full);
  EXPECT_EQ(get_status().failed_disk_count, 0);

  std::ignore = run(get_client().delete_fragment(kKey));
  simulator.run_for(5s);
  EXPECT_TRUE(is_ok(run(get_client().delete_fragment(kKey))));
  EXPECT_TRUE(is_ok(write({0, 10}, get_key(10))));
  restart_after_power_loss();
  for (uint32_t i = 0; i < 10; ++i) {
    if (results[i]) EXPECT_TRUE(is_ok(read({0, 50'000}, get_key(i))));
  }
}

TEST_F(DiskFaultTest, DiskOfAnotherNodeIsRefused) {
  store_range(kTenBlocks);
  stop_node();
  get_host(1).get_disk().restore_contents(get_disk().copy_durable_contents());
  const Result<void> result = start_node(1);
  ASSERT_TRUE(is_error(result, ErrorCode::kInvalidArgument));
  EXPECT_THAT(result.error().message, HasSubstr("belongs to node 0000000000000001"));
}

TEST_F(DiskFaultTest, UnknownFormatVersionIsRefused) {
  proto::StorageDiskState state;
  state.set_format_version(kStorageFormatVersion + 1);
  FragmentIndex::Batch batch;
  batch.put_disk_state(state);
  edit_index(batch);
  EXPECT_TRUE(is_error(start_node(), ErrorCode::kUnsupportedVersion));
}

TEST_F(DiskFaultTest, InvalidOptionIsRefusedByName) {
  options.reserved_percent = 70;
  const Result<void> result = start_node();
  ASSERT_TRUE(is_error(result, ErrorCode::kInvalidArgument));
  EXPECT_THAT(result.error().message, HasSubstr("storage.reserved_percent is 70"));
}

}  // namespace
}  // namespace quorumfs
