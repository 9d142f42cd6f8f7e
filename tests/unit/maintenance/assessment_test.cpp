#include <gmock/gmock.h>

#include <random>

#include "maintenance/health/status_reporter.h"
#include "maintenance/repair/backfill_waits.h"
#include "maintenance/repair/fragment_debt.h"
#include "metadata/segments/segment_layout.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

// Shard index i is on node i + 1 and holds `ranges`.
std::vector<FragmentState> make_fragments(const RangeSet& ranges) {
  std::vector<FragmentState> fragments(kShardCount);
  for (uint32_t i = 0; i < kShardCount; ++i) fragments[i] = {make_location(i, i + 1), ranges};
  return fragments;
}

SegmentAssessment assess_fragments(const std::vector<FragmentState>& fragments,
                                   proto::SegmentRecord record = {}) {
  for (const auto& fragment : fragments)
    *record.mutable_layout()->add_locations() = fragment.location;
  return {record, SegmentSnapshot(fragments)};
}

TEST(SegmentSnapshotTest, RebuildStepsCoverExactlyTheRecoverableMissingBytes) {
  constexpr uint64_t kLength = 64;
  for (const uint64_t seed : get_test_seeds(200)) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::vector<FragmentState> fragments = make_fragments(RangeSet({0, kLength}));
    for (NodeId node_id = 20; node_id < 22; ++node_id) {
      fragments.push_back({make_location(random() % 3, node_id), RangeSet({0, kLength})});
    }
    for (FragmentState& fragment : fragments) {
      const uint64_t begin = random() % kLength;
      fragment.ranges->remove({begin, begin + random() % 32});
      fragment.is_slow = random() % 4 == 0;
      if (random() % 12 == 0) fragment.ranges.reset();
    }
    const SegmentSnapshot snapshot(fragments);
    const auto has_byte = [](const FragmentState& fragment, uint64_t offset) {
      return fragment.ranges && fragment.ranges->contains({offset, offset + 1});
    };

    RangeSet expected_ranges;
    for (uint64_t offset = 0; offset < kLength; ++offset) {
      std::set<uint32_t> shard_indexes;
      for (const FragmentState& fragment : fragments) {
        if (has_byte(fragment, offset)) shard_indexes.insert(fragment.location.shard_index());
      }
      ASSERT_EQ(snapshot.get_lowest_shard_count(RangeSet({offset, offset + 1})),
                shard_indexes.size());
      if (!has_byte(fragments[0], offset) &&
          (shard_indexes.size() >= kDataShardCount || shard_indexes.contains(0))) {
        expected_ranges.add({offset, offset + 1});
      }
    }
    RangeSet planned_ranges;
    for (const RebuildStep& step :
         snapshot.plan_rebuild(fragments[0].location, RangeSet({0, kLength}))) {
      planned_ranges.add(step.ranges);
      std::set<uint32_t> source_indexes;
      for (const auto& source : step.sources) {
        ASSERT_TRUE(snapshot.get_missing_ranges(source, step.ranges).empty());
        ASSERT_TRUE(source_indexes.insert(source.shard_index()).second);
      }
      const bool has_copy = source_indexes.erase(0) == 1;
      ASSERT_EQ(has_copy, step.sources.at(0).shard_index() == 0);
      ASSERT_TRUE(source_indexes.size() >= kDataShardCount || (has_copy && source_indexes.empty()));
    }
    ASSERT_EQ(planned_ranges, expected_ranges);
  }
}

TEST(SegmentSnapshotTest, CopyCanFallBackToDecoding) {
  const RangeSet ranges({0, 100});
  const auto steps =
      SegmentSnapshot(make_fragments(ranges)).plan_rebuild(make_location(3, 20), ranges);
  ASSERT_EQ(steps.size(), 1);
  ASSERT_EQ(steps[0].sources.size(), kShardCount);
  EXPECT_EQ(steps[0].sources[0].shard_index(), 3);
}

TEST(SegmentSnapshotTest, LargeRangeIsDividedIntoBoundedSteps) {
  const RangeSet ranges({0, 5 * SegmentSnapshot::kMaxStepBytes + 1});
  std::vector<FragmentState> fragments = make_fragments(ranges);
  fragments[0].ranges = RangeSet();
  const auto steps = SegmentSnapshot(fragments).plan_rebuild(fragments[0].location, ranges);
  ASSERT_EQ(steps.size(), 6);
  EXPECT_EQ(steps.back().ranges.get_total_length(), 1);
}

TEST(SegmentAssessmentTest, NodeWithoutAnAnswerLacksEverything) {
  std::vector<FragmentState> fragments = make_fragments(RangeSet({0, 100}));
  fragments[3].ranges.reset();
  const SegmentAssessment assessment = assess_fragments(fragments);
  EXPECT_EQ(assessment.missing_ranges[3], RangeSet({0, 100}));
  EXPECT_TRUE(assessment.missing_ranges[4].empty());
}

TEST(SegmentAssessmentTest, RangeOnNineNodesIsUnavailableOnlyWhereReferenced) {
  std::vector<FragmentState> fragments = make_fragments(RangeSet({0, 100}));
  for (int i = 0; i < 9; ++i) fragments[i].ranges->add({100, 300});
  SegmentAssessment assessment = assess_fragments(fragments);
  EXPECT_EQ(assessment.undecided_ranges, RangeSet({100, 300}));
  EXPECT_TRUE(assessment.missing_ranges[13].empty());
  assessment.resolve_ranges({.ranges = RangeSet({0, 150})});
  EXPECT_EQ(assessment.unavailable_ranges, RangeSet({100, 150}));
}

TEST(SegmentAssessmentTest, SegmentIsNotTakenForEmptyWhenFewNodesAnswer) {
  std::vector<FragmentState> fragments = make_fragments({});
  for (int i = 0; i < 12; ++i) fragments[i].ranges.reset();
  EXPECT_FALSE(assess_fragments(fragments).undecided_ranges.empty());
}

TEST(SegmentAssessmentTest, SealedRangeThatNoNodeHoldsIsNoticed) {
  proto::SegmentRecord record;
  record.set_is_sealed(true);
  *record.mutable_sealed_ranges() = RangeSet({0, 200}).to_proto();
  EXPECT_EQ(assess_fragments(make_fragments(RangeSet({0, 100})), record).undecided_ranges,
            RangeSet({100, 200}));
}

TEST(FragmentDebtTest, AgeFollowsTheOldestMissingRange) {
  const TimePoint start;
  FragmentDebt debt(RangeSet({0, 10}), start);
  EXPECT_TRUE(debt.get_overdue_ranges().empty());
  debt.update_ranges(RangeSet({0, 20}), start + 5s);
  EXPECT_EQ(debt.get_overdue_ranges(), RangeSet({0, 10}));
  EXPECT_EQ(debt.get_start_time(), start);
  debt.update_ranges(RangeSet({10, 30}), start + 10s);
  EXPECT_EQ(debt.get_start_time(), start + 5s);
  debt.update_ranges(RangeSet({40, 50}), start + 15s);
  EXPECT_EQ(debt.get_start_time(), start + 15s);
}

TEST(BackfillWaitsTest, WaitCoversEarlierWritesButNotLaterOnes) {
  constexpr uint64_t kWaitId = 7;
  constexpr SegmentId kSegmentId = 1;
  BackfillWaits waits;
  const uint64_t earlier_generation = waits.get_generation();
  ASSERT_TRUE(waits.renew_wait(kWaitId, {}).value());
  EXPECT_FALSE(waits.get_progress(kWaitId).is_complete());
  waits.set_segments(kWaitId, std::vector{kSegmentId});

  std::vector<FragmentState> fragments = make_fragments(RangeSet({0, 100}));
  waits.record_check(kSegmentId, earlier_generation, assess_fragments(fragments));
  EXPECT_FALSE(waits.get_progress(kWaitId).is_complete());

  fragments[0].ranges = RangeSet({0, 50});
  waits.record_check(kSegmentId, waits.get_generation(), assess_fragments(fragments));
  EXPECT_FALSE(waits.get_progress(kWaitId).is_complete());

  fragments = make_fragments(RangeSet({0, 200}));
  fragments[0].ranges = RangeSet({0, 100});
  waits.record_check(kSegmentId, waits.get_generation(), assess_fragments(fragments));
  EXPECT_TRUE(waits.get_progress(kWaitId).is_complete());
}

TEST(AdmissionTest, WritersAreSlowedAndThenRefusedAsDebtAges) {
  MaintenanceOptions options;
  EXPECT_EQ(compute_admission(options, 3min).delay_ms(), 0);
  EXPECT_GT(compute_admission(options, 5min).delay_ms(), 0);
  EXPECT_FALSE(compute_admission(options, 5min).is_refused());
  EXPECT_TRUE(compute_admission(options, 8min).is_refused());
  options.is_admission_control_enabled = false;
  EXPECT_FALSE(compute_admission(options, 8min).is_refused());
}

}  // namespace
}  // namespace quorumfs
