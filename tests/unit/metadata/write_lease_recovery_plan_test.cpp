#include "metadata/lease_migration/write_lease_recovery_plan.h"

#include <gtest/gtest.h>

#include "metadata/segments/segment_layout.h"
#include "support/metadata_requests.h"

namespace quorumfs {
namespace {

// One character per node, for one write of 100 bytes. H: holds it. R: responds, and lacks it.
// S: silent, or has an unavailable disk. X: the same, and dead.
ScannedSegment make_segment(std::string_view nodes, uint64_t file_offset = 0) {
  ScannedSegment segment{.segment_id = kTestSegmentId, .has_all_locations = true};
  for (const char node : nodes) {
    ScannedFragment fragment{make_location(segment.fragments.size(), 1)};
    fragment.may_hold_unlisted_ranges = node == 'S' || node == 'X';
    fragment.is_dead = node == 'X';
    if (node == 'H') {
      fragment.durable_ranges.add({0, 1000});
      segment.copies[file_offset][0] = make_extent(100, 0, kTestSegmentId, file_offset);
    }
    segment.fragments.push_back(fragment);
  }
  return segment;
}

std::string decide_write(const std::vector<ScannedSegment>& segments) {
  const LeaseRecoveryPlan plan = plan_lease_recovery(segments, 0);
  if (plan.is_end_decided && plan.incomplete_extents.empty())
    return plan.extents.empty() ? "drop" : fmt::format("commit {}", plan.extents.size());
  return plan.incomplete_extents.empty() ? "wait" : "rebuild";
}

TEST(LeaseRecoveryPlanTest, DecisionFollowsTheThresholds) {
  const std::map<std::string, std::string> expected_decisions{
      {"HHHHHHHHHHHHSS", "commit 1"}, {"HHHHHHHHHHHRRR", "rebuild"}, {"HHHHHHHHHHRRRR", "rebuild"},
      {"HHHHHHHHHHSSSS", "rebuild"},  {"HHHHHHHHHRRRRS", "wait"},    {"HHHHHHHHHRRRRR", "drop"},
      {"HHHHHHHRRRRRSS", "drop"},     {"RRRRSSSSSSSSSS", "wait"},    {"RRRRRSSSSSSSSS", "drop"}};
  for (const auto& [nodes, expected] : expected_decisions) {
    EXPECT_EQ(decide_write({make_segment(nodes)}), expected) << nodes;
  }
}

TEST(LeaseRecoveryPlanTest, AtMostTwoDeadNodesCountAsLost) {
  const std::map<std::string, std::string> expected_decisions{
      {"HHHHHHHHHRRRRX", "drop"}, {"HHHHHHHHHRRRXX", "drop"},   {"HHHHHHHHRRRRXX", "drop"},
      {"HHHHHHHHHRRRSX", "wait"}, {"HHHHHHHHRRRRSX", "wait"},   {"HHHHHHHHHRRXXX", "wait"},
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
    ScannedSegment segment = make_segment(nodes);
    segment.has_all_locations = false;
    EXPECT_EQ(decide_write({segment}), "wait") << nodes;
  }
}

TEST(LeaseRecoveryPlanTest, HedgedWriteAppliesOnceAndIsDroppedOnlyIfEveryCopyIs) {
  const ScannedSegment durable = make_segment("HHHHHHHHHHHHHH");
  const ScannedSegment dropped = make_segment("HHHHHHHHHRRRRR");
  EXPECT_EQ(decide_write({durable, durable}), "commit 1");
  EXPECT_EQ(decide_write({durable, dropped}), "commit 1");
  EXPECT_EQ(decide_write({dropped, durable}), "commit 1");
  EXPECT_EQ(decide_write({dropped, make_segment("SSSSSSSSSSSSSS")}), "wait");
}

TEST(LeaseRecoveryPlanTest, WritesAreCommittedInOrderUpToTheFirstDroppedOne) {
  const ScannedSegment second = make_segment("HHHHHHHHHHHHHH", 100);
  EXPECT_EQ(decide_write({second, make_segment("HHHHHHHHHHHHHH")}), "commit 2");
  EXPECT_EQ(decide_write({second, make_segment("HHHHHHHHHRRRRR")}), "drop");
}

}  // namespace
}  // namespace quorumfs
