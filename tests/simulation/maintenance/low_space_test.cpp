#include "protocol/controller_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr size_t kBlockBytes = 128 << 10;
// Placement learns the nodes' usage from heartbeats, so a node must take several of them to fill.
constexpr Duration kWriteInterval = 50ms;

// All delays have their default values.
class LowSpaceTest : public MaintenanceFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  LowSpaceTest() : MaintenanceFixture(GetParam()) {
    options_.node.storage.capacity_bytes = 4 << 20;
  }

  // Appends to the new files `names` in turn until kNoSpace. Returns the bytes written.
  uint64_t fill_cluster(const std::vector<std::string>& names,
                        Duration write_interval = kWriteInterval) {
    for (const std::string& name : names) create_file(name);
    for (size_t block_count = 0;; ++block_count) {
      ExpectedFile& file = files_.at(names[block_count % names.size()]);
      const std::string data = make_random_bytes(kBlockBytes);
      const auto result =
          run_as_writer(writer_->write_file(file.handle, kAppendOffset, Buffer::copy_from(data)));
      if (!result) {
        EXPECT_TRUE(is_error(result, ErrorCode::kNoSpace));
        return block_count * kBlockBytes;
      }
      file.contents += data;
      simulator_.run_for(write_interval);
    }
  }

  uint64_t get_writable_bytes() {
    return get_value(run_as_administrator(administrator_->get_usage())).available_bytes;
  }
};

TEST_P(LowSpaceTest, DeleteOfRecentDataFreesSpaceWithinThirtySeconds) {
  start_cluster(14, /*separate_roles=*/false);
  const uint64_t initial_bytes = get_writable_bytes();
  for (uint64_t bytes = 0; bytes < initial_bytes * 9 / 10; bytes += kBlockBytes) {
    append_to_file("file", kBlockBytes);
    simulator_.run_for(kWriteInterval);
  }
  remove_file("file");
  simulator_.run_for(30s);
  EXPECT_GE(get_writable_bytes(), initial_bytes * 99 / 100);
}

TEST_P(LowSpaceTest, DeleteOfHalfOfEverySegmentFreesSpaceWithinThirtySeconds) {
  start_cluster(18, /*separate_roles=*/false);
  const uint64_t removed_bytes = fill_cluster({"kept", "removed"}) / 2;
  remove_file("removed");
  simulator_.run_for(30s);
  EXPECT_GE(get_writable_bytes(), removed_bytes * 8 / 10);
  EXPECT_TRUE(are_files_intact());
}

TEST_P(LowSpaceTest, NewLeaderKnowsThatSpaceWasLow) {
  start_cluster(kShardCount);
  const uint64_t initial_bytes = get_writable_bytes();
  append_to_file("first", kBlockBytes, static_cast<int>(initial_bytes / 2 / kBlockBytes));
  fill_cluster({"second"});
  remove_file("first");
  ASSERT_TRUE(wait_until([&] { return get_writable_bytes() > initial_bytes / 3; }, 30s));
  simulator_.run_for(3s);
  const std::set<int> leader_indexes{get_leader_index(0), get_leader_index(1)};
  crash_nodes({leader_indexes.begin(), leader_indexes.end()});
  start_nodes({leader_indexes.begin(), leader_indexes.end()});
  append_to_file("second", kBlockBytes, static_cast<int>(initial_bytes / 5 / kBlockBytes));
  remove_file("second");
  simulator_.run_for(30s);
  EXPECT_GE(get_writable_bytes(), initial_bytes * 95 / 100);
}

TEST_P(LowSpaceTest, IdleFullClusterStartsNoExtraEpochAndMovesNothing) {
  start_cluster(14, /*separate_roles=*/false);
  fill_cluster({"file"});
  simulator_.run_for(1min);
  const Epoch epoch = get_view().get_map()->epoch();
  simulator_.run_for(2min);
  EXPECT_EQ(get_view().get_map()->epoch(), epoch);
  EXPECT_EQ(get_metric("fragment_relocations_total"), 0);
}

TEST_P(LowSpaceTest, AddedNodesMakeAFullClusterWritable) {
  start_cluster(18, /*separate_roles=*/false);
  const uint64_t initial_bytes = fill_cluster({"old"});
  for (int i = 0; i < 6; ++i) cluster_->add_node();
  for (int i = 0; i < 300; ++i) {
    simulator_.run_for(200ms);
    const proto::MaintenanceStatus status = get_status();
    ASSERT_TRUE(status.is_redundancy_known());
    ASSERT_EQ(status.repair_segment_count(), 0);
  }

  // An even distribution has a quarter of the fragment bytes on the new nodes.
  const double moved_bytes = get_metric("rebalanced_bytes_total");
  EXPECT_LE(moved_bytes, 1.4 * static_cast<double>(initial_bytes) / 4);
  simulator_.run_for(1min);
  EXPECT_EQ(get_metric("rebalanced_bytes_total"), moved_bytes);

  const uint64_t reported_bytes = get_writable_bytes();
  EXPECT_GE(fill_cluster({"new"}), std::max(reported_bytes, initial_bytes / 3) * 9 / 10);
  EXPECT_TRUE(is_ok(wait_for_backfill(1min)));
  crash_nodes({0, 1, 18, 19});
  EXPECT_TRUE(are_files_intact());
}

TEST_P(LowSpaceTest, NodesThatReturnAfterTheirRepairAreFilledAgain) {
  options_.node.controller.dead_timeout = 10s;
  options_.node.maintenance.is_compaction_enabled = false;
  start_cluster(18);
  for (uint64_t count = get_writable_bytes() * 7 / 10 / kBlockBytes; count > 0; --count) {
    append_to_file("file", kBlockBytes);
    simulator_.run_for(kWriteInterval);
  }
  call_group(kControllerGroupId, kRaiseEpoch);
  simulator_.run_for(90s);
  const uint64_t writable_bytes = get_writable_bytes();
  const std::vector<int> nodes = {10, 11, 12, 13};
  crash_nodes(nodes);
  for (const int node : nodes) {
    ASSERT_TRUE(wait_until([&] { return count_segments(node) == 0; }, 8min))
        << get_status().ShortDebugString();
  }
  start_nodes(nodes);
  simulator_.run_for(3min);
  // Rebalancing tolerates a difference of 10 percentage points, a third of the free space.
  EXPECT_GE(get_writable_bytes(), writable_bytes * 2 / 3);
  EXPECT_TRUE(are_files_intact());
}

TEST_P(LowSpaceTest, SpaceOnTooFewNodesIsNotReportedAsWritable) {
  options_.node.maintenance.is_relocation_enabled = false;
  start_cluster(14, /*separate_roles=*/false);
  fill_cluster({"old"});
  for (int i = 0; i < 6; ++i) cluster_->add_node();
  simulator_.run_for(30s);
  EXPECT_EQ(get_writable_bytes(), 0);
  EXPECT_EQ(fill_cluster({"new"}), 0);
}

TEST_P(LowSpaceTest, WriterThatIsFasterThanHeartbeatsCanUseTheReportedSpace) {
  start_cluster(24, /*separate_roles=*/false);
  for (uint64_t count = get_writable_bytes() * 7 / 10 / kBlockBytes; count > 0; --count) {
    append_to_file("old", kBlockBytes);
    simulator_.run_for(kWriteInterval);
  }
  // Seals the segments, so that they are rebalanced.
  ASSERT_TRUE(is_ok(run_reclamation()));
  simulator_.run_for(30s);
  const uint64_t reported_bytes = get_writable_bytes();
  EXPECT_GE(fill_cluster({"new"}, /*write_interval=*/0s), reported_bytes * 8 / 10);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LowSpaceTest, testing::ValuesIn(get_test_seeds(2)));

}  // namespace
}  // namespace quorumfs
