#include "controller/space_planning.h"

#include <gtest/gtest.h>

#include "cluster/map_records.h"
#include "controller/usage_tracker.h"

namespace quorumfs {
namespace {

constexpr uint64_t kBytesPerPercent = 100'000'000'000;

class SpacePlanningTest : public testing::Test {
 protected:
  SpacePlanningTest() { map_.set_partition_count(1); }

  // Node ids start at 1.
  void add_nodes(int node_count, uint64_t used_percent) {
    for (int i = 0; i < node_count; ++i) {
      proto::NodeRecord& node = *map_.add_nodes();
      node.set_node_id(map_.nodes_size());
      node.set_has_storage_role(true);
      report_usage(node.node_id(), used_percent);
    }
  }

  void report_usage(NodeId node_id, uint64_t used_percent, TimePoint now = {}) {
    proto::HeartbeatRequest heartbeat;
    heartbeat.mutable_node()->set_node_id(node_id);
    heartbeat.mutable_usage()->set_usable_bytes(100 * kBytesPerPercent);
    heartbeat.mutable_usage()->set_used_bytes(used_percent * kBytesPerPercent);
    tracker_.record_heartbeat(map_, heartbeat, now);
  }

  // Reports half the usual capacity, on one working disk.
  void report_half_capacity(int node_count, uint32_t failed_disk_count, uint64_t used_percent) {
    for (int i = 0; i < node_count; ++i) {
      map_.mutable_nodes(i)->set_working_disk_count(1);
      map_.mutable_nodes(i)->set_failed_disk_count(failed_disk_count);
      proto::HeartbeatRequest heartbeat;
      *heartbeat.mutable_node() = map_.nodes(i);
      heartbeat.mutable_usage()->set_usable_bytes(50 * kBytesPerPercent);
      heartbeat.mutable_usage()->set_used_bytes(used_percent * kBytesPerPercent / 2);
      tracker_.record_heartbeat(map_, heartbeat, {});
    }
  }

  // Reports a complete count of the fragments of the nodes 1 to `node_count`.
  void report_debt(int node_count, uint64_t missing_percent) {
    proto::HeartbeatRequest heartbeat;
    proto::PartitionDebt& debt = *heartbeat.add_partition_debts();
    debt.set_map_version(map_.version());
    for (int i = 0; i < node_count; ++i) {
      proto::PartitionDebt::Entry& entry = *debt.add_entries();
      entry.set_node_id(i + 1);
      entry.set_missing_bytes(missing_percent * kBytesPerPercent);
      entry.set_is_node_lost(true);
    }
    tracker_.record_heartbeat(map_, heartbeat, {});
  }

  void set_node_states(int node_count, proto::NodeState state) {
    map_.set_version(map_.version() + 1);
    for (int i = 0; i < node_count; ++i) {
      map_.mutable_nodes(i)->set_state(state);
      map_.mutable_nodes(i)->set_modified_version(map_.version());
    }
  }

  const proto::SpaceLimits& update_limits() {
    return *map_.mutable_space_limits() =
               plan_space_limits(tracker_.collect_usage(map_), map_.space_limits());
  }

  proto::ClusterMap map_;
  UsageTracker tracker_;
};

TEST_F(SpacePlanningTest, ReserveIsTheShareOfTwoNodesWhereOthersCanReplaceThem) {
  for (const auto& [node_count, expected_permille] :
       {std::pair{14, 0}, {15, 67}, {16, 125}, {24, 84}, {1000, 3}}) {
    add_nodes(node_count - map_.nodes_size(), 0);
    EXPECT_NEAR(update_limits().repair_reserve_permille(), expected_permille, 1) << node_count;
  }
}

TEST_F(SpacePlanningTest, FailedDisksConsumeTheReserve) {
  for (const auto& [node_count, expected_permille] : {std::pair{15, 0}, {16, 67}, {24, 44}}) {
    add_nodes(node_count - map_.nodes_size(), 56);
    report_half_capacity(2, /*failed_disk_count=*/1, 56);
    EXPECT_NEAR(update_limits().repair_reserve_permille(), expected_permille, 1) << node_count;
    EXPECT_GE(update_limits().max_node_bytes(), 100 * kBytesPerPercent) << node_count;
  }
}

TEST_F(SpacePlanningTest, SmallNodesDoNotConsumeTheReserve) {
  add_nodes(24, 56);
  report_half_capacity(2, /*failed_disk_count=*/0, 56);
  EXPECT_NEAR(update_limits().repair_reserve_permille(), 2000 / 23.0, 1);
}

TEST_F(SpacePlanningTest, StripesMustFitOnTheWorkingDisks) {
  add_nodes(14, 20);
  report_half_capacity(1, /*failed_disk_count=*/1, 40);
  EXPECT_EQ(update_limits().max_node_bytes(), 50 * kBytesPerPercent);
}

TEST_F(SpacePlanningTest, EvenGrowthNeedsNoNewLimits) {
  add_nodes(1000, 0);
  std::string limits = update_limits().ShortDebugString();
  int change_count = 0;
  for (uint64_t used_percent = 5; used_percent <= 95; used_percent += 5) {
    for (NodeId node_id = 1; node_id <= 1000; ++node_id)
      report_usage(node_id, used_percent + node_id % 3);
    const std::string previous_limits = std::exchange(limits, update_limits().ShortDebugString());
    change_count += limits != previous_limits ? 1 : 0;
  }
  // The exact share is 2 permille, which rounding may raise once.
  EXPECT_LE(change_count, 1);
}

TEST_F(SpacePlanningTest, SmallChangesOfDebtNeedNoNewLimitsAtAReserveOfZero) {
  add_nodes(14, 0);
  ASSERT_EQ(update_limits().repair_reserve_permille(), 0);
  ClusterUsage usage = tracker_.collect_usage(map_);
  usage.nodes[0].missing_bytes = 4096;
  *map_.mutable_space_limits() = plan_space_limits(usage, map_.space_limits());
  ASSERT_EQ(map_.space_limits().repair_reserve_permille(), 1);
  EXPECT_EQ(update_limits().repair_reserve_permille(), 1);
}

TEST_F(SpacePlanningTest, LimitsAreKeptUntilTheFragmentsOfDeadNodesAreCounted) {
  add_nodes(21, 88);
  set_node_states(3, proto::NODE_STATE_DOWN);
  const proto::SpaceLimits limits = update_limits();
  EXPECT_TRUE(limits.is_repair_deferred());
  set_node_states(3, proto::NODE_STATE_DEAD);
  EXPECT_EQ(update_limits().ShortDebugString(), limits.ShortDebugString());
  report_debt(3, 88);
  EXPECT_TRUE(update_limits().is_repair_deferred());
  // Files were deleted.
  for (NodeId node_id = 4; node_id <= 21; ++node_id) report_usage(node_id, 70);
  report_debt(3, 70);
  EXPECT_FALSE(update_limits().is_repair_deferred());
}

TEST_F(SpacePlanningTest, RemovedNodeCountsBeforeAnyPartitionHasReported) {
  add_nodes(21, 60);
  tracker_.record_removal(map_, 1);
  erase_node_record(map_, 1);
  map_.set_version(1);
  map_.set_oldest_delta_base_version(1);
  EXPECT_NEAR(update_limits().repair_reserve_permille(), (2000 + 600) / 20.0, 1);
  report_debt(1, 20);
  EXPECT_NEAR(update_limits().repair_reserve_permille(), (2000 + 200) / 20.0, 1);
}

TEST_F(SpacePlanningTest, ObsoleteFragmentsCountOnlyIfTheirDeletionStalls) {
  add_nodes(20, 50);
  set_node_states(1, proto::NODE_STATE_DEAD);
  report_debt(1, 10);
  report_usage(1, 50);
  set_node_states(1, proto::NODE_STATE_UP);
  report_usage(1, 30, TimePoint(50s));
  report_usage(1, 31, TimePoint(100s));
  EXPECT_EQ(tracker_.collect_usage(map_).nodes[0].used_bytes, 11 * kBytesPerPercent);
  EXPECT_EQ(tracker_.collect_usage(map_).nodes[0].missing_bytes, 0);
  report_usage(1, 31, TimePoint(120s));
  EXPECT_EQ(tracker_.collect_usage(map_).nodes[0].used_bytes, 31 * kBytesPerPercent);
}

}  // namespace
}  // namespace quorumfs
