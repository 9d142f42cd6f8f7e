// A node restarts on a disk with unreadable sectors.
#include <gmock/gmock.h>

#include "io/disk/journal_format.h"
#include "storage_cluster.h"
#include "support/disk_faults.h"
#include "support/known_issue.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;

constexpr Range kDirectWrite{0, 20 * kBlockLength};
constexpr Range kJournaledWrites{0, 300};

class RestartReadErrorTest : public testing::Test, public StorageCluster {
 protected:
  void restart_with_unreadable_second_block() {
    get_value(start_node());
    get_value(write(kDirectWrite));
    stop_node();
    get_disk().fail_file_reads(get_fragment_path(kKey), kPageLength, kPageLength + 1);
    get_value(start_node());
  }

  // Leaves one batch in each of the first three blocks of the ring.
  void write_batches_and_stop() {
    get_value(start_node());
    for (uint64_t i = 0; i < 3; ++i) get_value(write({i * 100, (i + 1) * 100}));
    stop_node();
  }

  void fail_ring_block(uint64_t block_index) {
    const uint64_t offset = kJournalRingOffset + block_index * kJournalBlockBytes;
    get_disk().fail_file_reads("storage/journal", offset, offset + 1);
  }
};

TEST_F(RestartReadErrorTest, BadSectorUnderADirectWriteCostsOnlyItsBlock) {
  restart_with_unreadable_second_block();
  EXPECT_TRUE(is_ok(read({2 * kBlockLength, kDirectWrite.end})));
  EXPECT_TRUE(is_error(read(kDirectWrite), ErrorCode::kIoError));
  simulator.run_for(2min);
  EXPECT_THAT(damaged_segments, ElementsAre(kKey.segment_id));
  EXPECT_EQ(get_durable_ranges(),
            make_range_set({{0, kBlockLength}, {2 * kBlockLength, kDirectWrite.end}}));
  EXPECT_EQ(get_status().failed_disk_count, 0);
}

TEST_F(RestartReadErrorTest, PersistentReadErrorFindsAllUnreadableBlocksOfItsFragment) {
  constexpr uint64_t kBlockCount = 300;
  get_value(start_node());
  get_value(write({0, kBlockCount * kBlockLength}));
  wait_for_checkpoint();
  get_disk().fail_file_reads(get_fragment_path(kKey), kPageLength, (kBlockCount - 1) * kPageLength);
  EXPECT_TRUE(is_error(read({0, 2 * kBlockLength}), ErrorCode::kIoError));
  simulator.run_for(2min);
  EXPECT_EQ(get_durable_ranges(),
            make_range_set({{0, kBlockLength},
                            {(kBlockCount - 1) * kBlockLength, kBlockCount * kBlockLength}}));
}

TEST_F(RestartReadErrorTest, TransientErrorUnderADirectWriteLosesNothing) {
  restart_with_unreadable_second_block();
  wait_for_checkpoint();
  get_disk().fail_file_reads(get_fragment_path(kKey), 0, 0);
  restart_after_power_loss();
  EXPECT_TRUE(is_ok(read(kDirectWrite)));
}

TEST_F(RestartReadErrorTest, TornBlockIsDroppedOnceItIsReadable) {
  restart_with_unreadable_second_block();
  get_disk().fail_file_reads(get_fragment_path(kKey), 0, 0);
  flip_bit(get_disk(), get_fragment_path(kKey), kPageLength);
  simulator.run_for(2min);
  EXPECT_EQ(get_durable_ranges(),
            make_range_set({{0, kBlockLength}, {2 * kBlockLength, kDirectWrite.end}}));
}

TEST_F(RestartReadErrorTest, BadSectorInTheUnusedPartOfTheJournalCostsNothing) {
  write_batches_and_stop();
  fail_ring_block(10);
  ASSERT_TRUE(is_ok(start_node()));
  EXPECT_TRUE(is_ok(read(kJournaledWrites)));
}

TEST_F(RestartReadErrorTest, BadSectorUnderOneJournalSuperblockCostsNothing) {
  write_batches_and_stop();
  get_disk().fail_file_reads("storage/journal", 0, kJournalRingOffset);
  EXPECT_TRUE(is_error(start_node(), ErrorCode::kIoError));
  for (uint64_t offset = 0; offset < kJournalRingOffset; offset += kJournalBlockBytes) {
    get_disk().fail_file_reads("storage/journal", offset, offset + 1);
    ASSERT_TRUE(is_ok(start_node())) << "offset=" << offset;
    EXPECT_TRUE(is_ok(read(kJournaledWrites)));
    wait_for_checkpoint();
    stop_node();
  }
}

TEST_F(RestartReadErrorTest, TransientErrorUnderAJournalBatchLosesNothing) {
  write_batches_and_stop();
  for (uint64_t block_index = 0; block_index < 3; ++block_index) {
    fail_ring_block(block_index);
    std::ignore = start_node();
    wait_for_checkpoint();
    stop_node();
  }
  get_disk().fail_file_reads("storage/journal", 0, 0);
  get_value(start_node());
  EXPECT_TRUE(is_ok(read(kJournaledWrites)));
}

TEST_F(RestartReadErrorTest, BadSectorUnderAJournalBatchLeavesTheDiskUsable) {
  write_batches_and_stop();
  fail_ring_block(1);
  const Result<void> result = start_node();
  check_known_issue(result.has_value(), "an unreadable journal batch fails its disk",
                    is_ok(result).message());
}

}  // namespace
}  // namespace quorumfs
