#include <gmock/gmock.h>

#include "common/stripe_geometry.h"
#include "metadata/operations/reclamation_operations.h"
#include "metadata/operations/request_validation.h"
#include "test_partition.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;

constexpr SegmentId kNewSegmentId = make_segment_id(2, 5, 1);

// The file has three extents of 100 bytes.
class ReclamationTest : public PartitionTest {
 protected:
  void SetUp() override {
    for (int i = 0; i < 3; ++i) get_value(mutate(make_append(file, make_extent(100, 1000 * i))));
    swap.set_inode_id(file.inode_id());
    *swap.mutable_expected_extents() = get_value(read_page(make_extent_query(file))).extents();
    *swap.add_replacement_extents() = make_extent(300, 0, kNewSegmentId);
  }

  Result<uint64_t> apply_swap() {
    QFS_RETURN_IF_ERROR(validate_swap(swap, 0));
    proto::PartitionCommand command;
    *command.mutable_swap_extents() = swap;
    QFS_ASSIGN_OR_RETURN(const auto response, apply<proto::SwapExtentsResponse>(command));
    return response.swapped_bytes();
  }

  void raise_watermark(Epoch epoch) {
    proto::PartitionCommand command;
    command.set_raise_commit_watermark(epoch);
    get_value(apply<proto::PartitionStatistics>(command));
  }

  proto::SegmentUsage get_usage(SegmentId segment_id) const {
    proto::GetLiveRangesRequest request;
    request.add_segment_ids(segment_id);
    request.set_includes_extents(true);
    return get_live_ranges(get_tables(), request).segments(0);
  }

  proto::HintList get_hints(Epoch epoch_limit = 100) const {
    proto::ListHintsRequest request;
    request.set_segment_epoch_limit(epoch_limit);
    request.set_segment_limit(10);
    request.set_file_limit(10);
    return list_hints(get_tables(), request);
  }

  void apply_clear_hints(const proto::HintList& hints) {
    proto::PartitionCommand command;
    *command.mutable_clear_hints() = hints;
    get_value(apply(command));
  }

  proto::SwapExtentsRequest swap;
};

TEST_F(ReclamationTest, WatermarkOnlyRisesAndClosesOlderSegments) {
  raise_watermark(5);
  raise_watermark(1);
  EXPECT_TRUE(is_error(mutate(make_append(file, make_extent(1))), ErrorCode::kSegmentClosed));
  EXPECT_TRUE(is_ok(mutate(make_append(file, make_extent(1, 0, kNewSegmentId)))));
  raise_watermark(6);
  EXPECT_TRUE(is_error(apply_swap(), ErrorCode::kSegmentClosed));
}

TEST_F(ReclamationTest, StripeIsLiveWhileAnyByteIsReferenced) {
  get_value(mutate(make_write(file, 1, make_extent(199, 0, kNewSegmentId))));
  const proto::SegmentUsage usage = get_usage(kTestSegmentId);
  constexpr uint32_t kShardLength = get_shard_length(100);
  EXPECT_THAT(usage.ranges().bounds(), ElementsAre(0, kShardLength, 2000, 2000 + kShardLength));
  EXPECT_EQ(usage.live_bytes(), 101);
  ASSERT_EQ(usage.extents_size(), 2);
  EXPECT_EQ(usage.extents(1).inode_id(), file.inode_id());
  EXPECT_EQ(usage.extents(1).extent().file_offset(), 200);
}

TEST_F(ReclamationTest, StripeThatWasCommittedTwiceOutlivesOneOfItsExtents) {
  get_value(mutate(make_append(file, make_extent(100, 0))));
  get_value(mutate(make_truncate(file.inode_id(), 100)));
  EXPECT_EQ(get_usage(kTestSegmentId).live_bytes(), 100);
}

TEST_F(ReclamationTest, SwapMergesExtentsAndKeepsTimes) {
  const proto::InodeAttributes before = get_inode(file.inode_id());
  EXPECT_EQ(get_value(apply_swap()), 300);
  EXPECT_EQ(get_value(apply_swap()), 0);
  const proto::ExtentPage page = get_value(read_page(make_extent_query(file)));
  EXPECT_EQ(page.extents_size(), 1);
  EXPECT_EQ(page.attributes().mtime_ns(), before.mtime_ns());
  EXPECT_EQ(page.attributes().ctime_ns(), before.ctime_ns());
  EXPECT_GT(page.attributes().rewrite_version(), before.version());
  EXPECT_EQ(get_usage(kTestSegmentId).extent_count(), 0);
}

TEST_F(ReclamationTest, SwapSkipsBytesThatWereOverwrittenOrTruncated) {
  get_value(mutate(make_write(file, 150, make_extent(10, 5000))));
  get_value(mutate(make_truncate(file.inode_id(), 250)));
  get_value(mutate(make_truncate(file.inode_id(), 300)));
  EXPECT_EQ(get_value(apply_swap()), 240);
  const proto::ExtentPage page = get_value(read_page(make_extent_query(file)));
  ASSERT_EQ(page.extents_size(), 3);
  EXPECT_EQ(page.extents(1).fragment_offset(), 5000);
  EXPECT_EQ(page.extents(2).segment_id(), kNewSegmentId);
  EXPECT_EQ(page.extents(2).stripe_data_offset(), 160);
  EXPECT_EQ(page.extents(2).length(), 90);
}

TEST_F(ReclamationTest, SwapOfADeletedFileOrUnsortedExtentsChangesNothing) {
  get_value(mutate(make_remove(kRootInodeId, "file")));
  delete_unclaimed_files();
  EXPECT_EQ(get_value(apply_swap()), 0);
  EXPECT_EQ(get_statistics().extent_count(), 0);
  swap.mutable_expected_extents()->SwapElements(0, 1);
  EXPECT_TRUE(is_error(apply_swap(), ErrorCode::kInvalidArgument));
}

TEST_F(ReclamationTest, SegmentHintSurvivesAClearThatPrecedesItsRenewal) {
  EXPECT_EQ(get_hints().segments_size(), 0);
  get_value(mutate(make_truncate(file.inode_id(), 200)));
  const proto::HintList old_hints = get_hints();
  ASSERT_EQ(old_hints.segments_size(), 1);
  EXPECT_EQ(old_hints.segments(0).segment_id(), kTestSegmentId);
  EXPECT_EQ(get_hints(get_segment_epoch(kTestSegmentId)).segments_size(), 0);
  get_value(mutate(make_truncate(file.inode_id(), 100)));
  apply_clear_hints(old_hints);
  ASSERT_EQ(get_hints().segments_size(), 1);
  apply_clear_hints(get_hints());
  EXPECT_EQ(get_hints().segments_size(), 0);
}

TEST_F(ReclamationTest, FileHintCoversTheSmallExtentsSinceTheLastClear) {
  for (const uint64_t expected_begin : {uint64_t{0}, 100 * kFileHintExtentCount}) {
    while (get_hints().files().empty()) get_value(mutate(make_append(file, make_extent(100))));
    const proto::HintList hints = get_hints();
    EXPECT_EQ(hints.files(0).begin(), expected_begin);
    EXPECT_EQ(hints.files(0).end(), expected_begin + 100 * kFileHintExtentCount);
    apply_clear_hints(hints);
  }
}

}  // namespace
}  // namespace quorumfs
