#include "maintenance/reclamation/compaction_policy.h"

#include <gmock/gmock.h>

#include "common/stripe_geometry.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kMebibyte = 1 << 20;

// Its live bytes last changed at wall time 0.
proto::SegmentRecord make_record(SegmentId segment_id, uint64_t stored_bytes, uint64_t live_bytes) {
  proto::SegmentRecord record;
  record.mutable_layout()->set_segment_id(segment_id);
  record.set_is_sealed(true);
  *record.mutable_sealed_ranges() = RangeSet({0, stored_bytes / kDataShardCount}).to_proto();
  record.set_live_bytes(live_bytes);
  return record;
}

std::vector<SegmentId> select_segments(const std::vector<proto::SegmentRecord>& records,
                                       Duration idle_time, bool is_urgent = false) {
  std::vector<SegmentId> segment_ids;
  const MaintenanceOptions options;
  for (const auto& group : CompactionPolicy(options, 1024 * kMebibyte)
                               .select_groups(records, idle_time.count(), is_urgent)) {
    segment_ids.insert(segment_ids.end(), group.begin(), group.end());
  }
  return segment_ids;
}

TEST(CompactionPolicyTest, OnlyRewritesThatFreeLittleAreDeferredAndForAtMostOneSweepPeriod) {
  const MaintenanceOptions options;
  const CompactionPolicy policy(options, 1024 * kMebibyte);
  proto::SegmentRecord record = make_record(1, 100 * kMebibyte, 70 * kMebibyte);
  EXPECT_TRUE(policy.is_deferrable(record, (options.sweep_period - 1s).count()));
  EXPECT_FALSE(policy.is_deferrable(record, options.sweep_period.count()));
  EXPECT_FALSE(policy.is_deferrable(make_record(1, 100 * kMebibyte, 60 * kMebibyte), 0));
  record.set_needs_rewrite(true);
  EXPECT_FALSE(policy.is_deferrable(record, 0));
}

// Returns the number of extents that are rewritten in a file of consecutive extents of `lengths`.
size_t count_merged_extents(const std::vector<uint32_t>& lengths, bool is_hot = false) {
  MergePlanner planner(is_hot);
  size_t merged_count = 0;
  uint64_t file_offset = 0;
  for (const uint32_t length : lengths) {
    merged_count += planner.add_extent({.file_offset = file_offset, .length = length}).size();
    file_offset += length;
  }
  return merged_count + planner.finish_run().size();
}

TEST(CompactionPolicyTest, FullerSegmentsMustBeIdleForLonger) {
  const std::vector records = {make_record(1, 100 * kMebibyte, 98 * kMebibyte),
                               make_record(2, 100 * kMebibyte, 90 * kMebibyte),
                               make_record(3, 100 * kMebibyte, 50 * kMebibyte),
                               make_record(4, 100 * kMebibyte, 10 * kMebibyte)};
  EXPECT_THAT(select_segments(records, 1s), IsEmpty());
  EXPECT_THAT(select_segments(records, 10s), ElementsAre(4));
  EXPECT_THAT(select_segments(records, 1min), ElementsAre(4, 3));
  EXPECT_THAT(select_segments(records, 24h), ElementsAre(4, 3, 2));
  EXPECT_THAT(select_segments(records, 0s, /*is_urgent=*/true), ElementsAre(4, 3, 2));
}

TEST(CompactionPolicyTest, SmallSegmentsAreMergedOnlyWithOthersOfSimilarSize) {
  std::vector records = {make_record(1, 4 * kMebibyte, 4 * kMebibyte), make_record(2, 1000, 1000),
                         make_record(3, 1000, 1000), make_record(4, 1000, 1000)};
  EXPECT_THAT(select_segments(records, 1h), IsEmpty());
  records.push_back(make_record(5, 1000, 1000));
  EXPECT_THAT(select_segments(records, 1h), ElementsAre(2, 3, 4, 5));
}

TEST(CompactionPolicyTest, FullSegmentOfAClusterOfSmallNodesIsNotSmall) {
  const MaintenanceOptions options;
  EXPECT_FALSE(CompactionPolicy(options, kMebibyte)
                   .is_candidate(make_record(1, kMebibyte, kMebibyte), kMebibyte));
}

TEST(CompactionPolicyTest, PaddingOfATinySegmentCausesNoRewrite) {
  EXPECT_THAT(select_segments({make_record(1, 50, 1)}, 24h, /*is_urgent=*/true), IsEmpty());
}

TEST(MergePlannerTest, RunOfSmallExtentsIsMergedWithoutItsLargeNeighbours) {
  EXPECT_EQ(count_merged_extents({500'000, 100, 100, 100, 100, 100, 2 << 20, 100}), 5);
}

TEST(MergePlannerTest, HotFileIsMergedOnlyWhereItsExtentsAreVerySmall) {
  EXPECT_EQ(count_merged_extents(std::vector<uint32_t>(32, 50'000)), 32);
  EXPECT_EQ(count_merged_extents(std::vector<uint32_t>(32, 50'000), /*is_hot=*/true), 0);
  EXPECT_EQ(count_merged_extents(std::vector<uint32_t>(32, 100), /*is_hot=*/true), 32);
}

TEST(MergePlannerTest, HotFilesWithConsecutiveIdsHaveEvenlySpreadThresholds) {
  std::array<int, 4> file_counts{};
  for (InodeId inode_id = 1000; inode_id < 1100; ++inode_id)
    ++file_counts.at((get_hot_file_extent_count(inode_id) - 2048) / 1024);
  for (const int file_count : file_counts) EXPECT_NEAR(file_count, 25, 3);
}

TEST(MergePlannerTest, ExtentsAreNotMergedAcrossHoles) {
  MergePlanner planner(/*is_file_hot=*/false);
  for (uint64_t i = 0; i < 100; ++i) {
    EXPECT_THAT(planner.add_extent({.file_offset = 200 * i, .length = 100}), IsEmpty());
  }
}

}  // namespace
}  // namespace quorumfs
