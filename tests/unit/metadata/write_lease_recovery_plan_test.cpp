#include "metadata/lease_migration/write_lease_recovery_plan.h"

#include <gtest/gtest.h>

#include "metadata/segments/segment_layout.h"
#include "support/metadata_requests.h"

namespace quorumfs {
namespace {

using State = FencedFragment::State;

// One character per node, for one write of 100 bytes. H: holds it. L: continuous, and lacks it.
// R: restarted, and lacks it. S: silent. U: silent, and the holder had no token of it.
// D: like R, with an unavailable disk. E: like L, with an unavailable disk. X: silent and dead.
FencedSegment make_segment(std::string_view nodes, uint64_t file_offset = 0) {
  FencedSegment segment{.segment_id = kTestSegmentId, .has_all_locations = true};
  for (const char node : nodes) {
    FencedFragment fragment{make_location(segment.fragments.size(), 1), node == 'U' ? 0U : 1U};
    if (node == 'H' || node == 'L' || node == 'E') fragment.state = State::kContinuous;
    if (node == 'R' || node == 'D') fragment.state = State::kDiscontinuous;
    fragment.has_unavailable_disk = node == 'D' || node == 'E';
    fragment.is_dead = node == 'X';
    if (node == 'H') {
      fragment.durable_ranges.add({0, 1000});
      segment.copies[file_offset][0] = make_extent(100, 0, kTestSegmentId, file_offset);
    }
    segment.fragments.push_back(fragment);
  }
  return segment;
}

std::string decide_write(const std::vector<FencedSegment>& segments) {
  const LeaseRecoveryPlan plan = plan_lease_recovery(segments, 0);
  if (plan.is_end_decided && plan.incomplete_extents.empty())
    return plan.extents.empty() ? "drop" : fmt::format("commit {}", plan.extents.size());
  return plan.incomplete_extents.empty() ? "wait" : "rebuild";
}

TEST(LeaseRecoveryPlanTest, DecisionFollowsTheThresholds) {
  const std::map<std::string, std::string> expected_decisions{
      {"HHHHHHHHHHHHSS", "commit 1"}, {"HHHHHHHHHHHLLL", "drop"},    {"HHHHHHHHHHHLLR", "rebuild"},
      {"HHHHHHHHHHLLRR", "rebuild"},  {"HHHHHHHHHHSSSS", "rebuild"}, {"HHHHHHHHHLLLSS", "drop"},
      {"HHHHHHHHHLLRRS", "wait"},     {"HHHHHHHHHRRRRR", "drop"},    {"HHHHHHHHHLLUSS", "drop"},
      {"LLSSSSSSSSSSSS", "wait"},     {"LLLSSSSSSSSSSS", "drop"},    {"RRRRSSSSSSSSSS", "wait"},
      {"HHHHHHHHHRRRRD", "wait"},     {"HHHHHHHHHRRRRE", "drop"},    {"DDDDDDDDDDDDDD", "wait"}};
  for (const auto& [nodes, expected] : expected_decisions) {
    EXPECT_EQ(decide_write({make_segment(nodes)}), expected) << nodes;
  }
}

TEST(LeaseRecoveryPlanTest, TwoFailedNodesNeitherBlockRecoveryNorLoseAnAcknowledgedWrite) {
  for (size_t holder_count = 0; holder_count <= 14; ++holder_count) {
    for (const std::string_view failures : {"SS", "SR", "RS", "RR"}) {
      for (size_t index = 0; index < 13; ++index) {
        std::string nodes = std::string(holder_count, 'H') + std::string(14 - holder_count, 'L');
        const std::string decision =
            decide_write({make_segment(nodes.replace(index, 2, failures))});
        EXPECT_NE(decision, "wait") << nodes;
        EXPECT_TRUE(holder_count < 12 || decision != "drop") << nodes;
      }
    }
  }
}

TEST(LeaseRecoveryPlanTest, AtMostTwoDeadNodesCountAsLost) {
  const std::map<std::string, std::string> expected_decisions{
      {"HHHHHHHHHRRRRX", "drop"}, {"HHHHHHHHHRRRXX", "drop"},   {"HHHHHHHHRRRRXX", "drop"},
      {"HHHHHHHHHRRRSX", "wait"}, {"HHHHHHHHRRRRDX", "wait"},   {"HHHHHHHHHRRXXX", "wait"},
      {"RRRXXXXXXXXXXX", "wait"}, {"HHHHHHHHHHRRXX", "rebuild"}};
  for (const auto& [nodes, expected] : expected_decisions) {
    EXPECT_EQ(decide_write({make_segment(nodes)}), expected) << nodes;
    EXPECT_EQ(plan_lease_recovery({make_segment(nodes)}, 0).is_undecodable_write_dropped,
              expected == "drop")
        << nodes;
  }
}

TEST(LeaseRecoveryPlanTest, WriteIsNotUndecodableWhileRelocatedFragmentsAreUnknown) {
  for (const std::string_view nodes : {"HHHHHHHHHRRRRR", "HHHHHHHHHRRRRX"}) {
    FencedSegment segment = make_segment(nodes);
    segment.has_all_locations = false;
    EXPECT_EQ(decide_write({segment}), "wait") << nodes;
  }
}

TEST(LeaseRecoveryPlanTest, HedgedWriteAppliesOnceAndIsDroppedOnlyIfEveryCopyIs) {
  const FencedSegment durable = make_segment("HHHHHHHHHHHHHH");
  const FencedSegment dropped = make_segment("HHHHHHHHHHHLLL");
  EXPECT_EQ(decide_write({durable, durable}), "commit 1");
  EXPECT_EQ(decide_write({durable, dropped}), "commit 1");
  EXPECT_EQ(decide_write({dropped, durable}), "commit 1");
  EXPECT_EQ(decide_write({dropped, make_segment("SSSSSSSSSSSSSS")}), "wait");
}

TEST(LeaseRecoveryPlanTest, WritesAreCommittedInOrderUpToTheFirstDroppedOne) {
  const FencedSegment second = make_segment("HHHHHHHHHHHHHH", 100);
  EXPECT_EQ(decide_write({second, make_segment("HHHHHHHHHHHHHH")}), "commit 2");
  EXPECT_EQ(decide_write({second, make_segment("HHHHHHHHHHHLLL")}), "drop");
}

TEST(LeaseRecoveryPlanTest, HolderIsFencedOnlyIfTwoRevivedTokensGiveNoQuorum) {
  EXPECT_FALSE(plan_lease_recovery({make_segment("LLLLSSSSSSSSSS")}, 0).is_holder_fenced);
  EXPECT_TRUE(plan_lease_recovery({make_segment("LLLLLSSSSSSSSS")}, 0).is_holder_fenced);
}

}  // namespace
}  // namespace quorumfs
