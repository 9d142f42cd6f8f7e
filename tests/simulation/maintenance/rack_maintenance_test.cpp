// Nine racks have one metadata node and two storage nodes each.
#include "admin/rack_maintenance.h"

#include "cluster/map_records.h"
#include "maintenance/operations/backfill_wait.h"
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {
namespace {

class RackMaintenanceTest : public MaintenanceFixture {
 protected:
  static constexpr int kRackCount = 9;

  RackMaintenanceTest() {
    options_.node.maintenance.is_compaction_enabled = false;
    options_.node.maintenance.relocation_delay = 5s;
    options_.node.controller.dead_timeout = 20s;
    for (int i = 0; i < 3 * kRackCount; ++i)
      options_.racks.push_back(std::to_string(i % kRackCount));
    start_cluster(2 * kRackCount);
    append_to_file("old", 100'000);
    shard_nodes_ = get_shard_nodes("old");
    rack_index_ = std::ranges::max(shard_nodes_, {},
                                   [&](int node) {
                                     return std::ranges::count(shard_nodes_, node + kRackCount);
                                   }) %
                  kRackCount;
    rack_nodes_ = {rack_index_, rack_index_ + kRackCount, rack_index_ + 2 * kRackCount};
  }

  AdminContext get_context() {
    return {simulator_.get_host("administrator"), administrator_->get_rpc_client(), get_view(),
            *group_client_, [](std::string_view) {}};
  }
  Result<void> start_maintenance(int rack_index, Duration duration = 4h) {
    AdminContext context = get_context();
    return run_as_administrator(
        start_rack_maintenance(context, std::to_string(rack_index), duration));
  }
  proto::NodeState get_node_state(int index) {
    return get_view().find_node(get_node_id(index))->state();
  }
  int64_t count_fragments_in_rack(const std::string& name) {
    return std::ranges::count_if(get_shard_nodes(name),
                                 [&](int node) { return node % kRackCount == rack_index_; });
  }
  int find_shard_node_in_other_rack() {
    return *std::ranges::find_if(shard_nodes_,
                                 [&](int node) { return node % kRackCount != rack_index_; });
  }

  std::vector<int> shard_nodes_;
  // It has two of `shard_nodes_`.
  int rack_index_ = 0;
  std::vector<int> rack_nodes_;
};

TEST_F(RackMaintenanceTest, StoppedRackIsNotRepairedAndNewDataGetsAllShards) {
  ASSERT_TRUE(is_ok(start_maintenance(rack_index_)));
  append_to_file("new", 100'000);
  EXPECT_EQ(count_fragments_in_rack("new"), 0);
  crash_nodes(rack_nodes_);
  simulator_.run_for(10s);
  // The restart of a storage node makes the leader check the segment.
  for (const int node : {find_shard_node_in_other_rack(), get_leader_index(kControllerGroupId)}) {
    crash_nodes({node});
    start_nodes({node});
  }
  simulator_.run_for(2min);
  EXPECT_TRUE(has_error(wait_for_backfill(1min), ErrorCode::kBusy));
  EXPECT_EQ(get_node_state(rack_nodes_[1]), proto::NODE_STATE_DOWN);
  EXPECT_EQ(get_status().lowest_shard_count(), kWriteQuorum);
  EXPECT_EQ(get_status().debt_bytes(), 0);

  start_nodes(rack_nodes_);
  AdminContext context = get_context();
  ASSERT_TRUE(
      is_ok(run_as_administrator(end_rack_maintenance(context, std::to_string(rack_index_)))));
  simulator_.run_for(5s);
  ASSERT_TRUE(is_ok(wait_for_backfill(1min)));
  EXPECT_EQ(get_shard_nodes("old"), shard_nodes_);
  crash_nodes({shard_nodes_.begin(), shard_nodes_.begin() + 4});
  EXPECT_TRUE(are_files_intact());
}

TEST_F(RackMaintenanceTest, BackfillWaitIsNotRefusedForTheMaintenanceOfAnOldMap) {
  ASSERT_TRUE(is_ok(start_maintenance(rack_index_)));
  AdminContext context = get_context();
  ClusterView old_view;
  old_view.update_map(*context.view.get_map());
  ASSERT_TRUE(
      is_ok(run_as_administrator(end_rack_maintenance(context, std::to_string(rack_index_)))));
  EXPECT_TRUE(is_ok(run_as_administrator(
      quorumfs::wait_for_backfill(context.group_client, old_view, simulator_.get_time() + 1min,
                                  [](const BackfillProgress&) {}))));
}

TEST_F(RackMaintenanceTest, SegmentWithAThirdLossIsRepairedWholly) {
  ASSERT_TRUE(is_ok(start_maintenance(rack_index_)));
  crash_nodes(rack_nodes_);
  crash_nodes({find_shard_node_in_other_rack()});
  simulator_.run_for(10s);
  EXPECT_TRUE(wait_until([&] { return get_status().lowest_shard_count() == kShardCount; }, 2min));
  EXPECT_EQ(count_fragments_in_rack("old"), 0);
  EXPECT_EQ(get_node_state(rack_nodes_[1]), proto::NODE_STATE_DOWN);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(RackMaintenanceTest, ExpiryStartsANewDeadTimeout) {
  ASSERT_TRUE(is_ok(start_maintenance(rack_index_, 90s)));
  crash_nodes(rack_nodes_);
  const auto has_expired = [&] { return get_view().get_map()->rack_maintenance().rack().empty(); };
  EXPECT_FALSE(wait_until(has_expired, 70s));
  ASSERT_TRUE(wait_until(has_expired, 30s));
  simulator_.run_for(15s);
  EXPECT_EQ(get_node_state(rack_nodes_[1]), proto::NODE_STATE_DOWN);
  EXPECT_TRUE(wait_until([&] { return count_fragments_in_rack("old") == 0; }, 1min));
}

TEST_F(RackMaintenanceTest, LeadersLeaveTheRack) {
  const int leader = get_leader_index(0);
  ASSERT_TRUE(is_ok(start_maintenance(leader)));
  EXPECT_TRUE(wait_until([&] { return get_leader_index(0) != leader; }, 10s));
}

TEST_F(RackMaintenanceTest, RepeatedStartIsRefusedRightAfterAFailureElsewhere) {
  ASSERT_TRUE(is_ok(start_maintenance(rack_index_)));
  const int other_node = find_shard_node_in_other_rack();
  crash_nodes({other_node});
  EXPECT_TRUE(has_error(start_maintenance(rack_index_, 8h), ErrorCode::kBusy));
  EXPECT_GT(get_view().get_map()->rack_maintenance().remaining_ms(), 7h / 1ms);
  start_nodes({other_node});
  simulator_.run_for(10s);
  EXPECT_TRUE(is_ok(start_maintenance(rack_index_)));
}

TEST_F(RackMaintenanceTest, StartIsRefusedWhileVotersThatAreUpCannotStoreEntries) {
  int hung_count = 0;
  for (int node = 0; hung_count < 2; ++node) {
    if (node == rack_index_) continue;
    cluster_->get_host(node).get_disk().set_hung(true);
    ++hung_count;
  }
  simulator_.run_for(10s);
  append_to_file("new", 1000);
  simulator_.run_for(10s);
  EXPECT_TRUE(has_error(start_maintenance(rack_index_), ErrorCode::kBusy));
}

TEST_F(RackMaintenanceTest, UnsafeStartIsRefused) {
  EXPECT_TRUE(has_error(start_maintenance(kRackCount), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(start_maintenance(rack_index_, 49h), ErrorCode::kInvalidArgument));
  const int other_node = find_shard_node_in_other_rack();
  crash_nodes({other_node});
  simulator_.run_for(10s);
  EXPECT_TRUE(has_error(start_maintenance(rack_index_), ErrorCode::kBusy));
  start_nodes({other_node});
  simulator_.run_for(10s);
  ASSERT_TRUE(is_ok(start_maintenance(rack_index_)));
  EXPECT_TRUE(has_error(start_maintenance(other_node % kRackCount), ErrorCode::kBusy));
  crash_nodes(rack_nodes_);
  EXPECT_TRUE(is_ok(start_maintenance(rack_index_, 8h)));
}

}  // namespace
}  // namespace quorumfs
