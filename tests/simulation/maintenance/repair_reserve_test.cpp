// Clients leave space for backfill and repair, and repair leaves space for clients.
#include "common/saturating_arithmetic.h"
#include "protocol/controller_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"
#include "support/known_issue.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr size_t kBlockBytes = 64 << 10;
constexpr uint64_t kCapacityBytes = 2 << 20;

class RepairReserveTest : public MaintenanceFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  RepairReserveTest() : MaintenanceFixture(GetParam()) {
    options_.node.storage.capacity_bytes = kCapacityBytes;
    options_.node.controller.dead_timeout = 15s;
    options_.node.maintenance.is_compaction_enabled = false;
  }

  // Appends `max_bytes`, or until kNoSpace. Returns the bytes written.
  uint64_t append_bytes(uint64_t max_bytes = UINT64_MAX) {
    if (!files_.contains("file")) create_file("file");
    ExpectedFile& file = files_.at("file");
    uint64_t written_bytes = 0;
    for (; written_bytes < max_bytes; written_bytes += kBlockBytes) {
      const std::string data = make_random_bytes(kBlockBytes);
      const auto result =
          run_as_writer(writer_->write_file(file.handle, kAppendOffset, Buffer::copy_from(data)));
      if (!result) {
        EXPECT_TRUE(is_error(result, ErrorCode::kNoSpace));
        break;
      }
      file.contents += data;
      simulator_.run_for(10ms);
    }
    return written_bytes;
  }

  // Like append_bytes(), but stops only if kNoSpace persists until the limits are updated.
  uint64_t fill_cluster(uint64_t max_bytes = UINT64_MAX) {
    uint64_t written_bytes = 0;
    while (const uint64_t byte_count =
               append_bytes(subtract_saturating(max_bytes, written_bytes))) {
      written_bytes += byte_count;
      simulator_.run_for(3s);
    }
    return written_bytes;
  }

  void fill_to_percent(int node_count, int used_percent) {
    const uint64_t byte_count =
        node_count * kCapacityBytes * used_percent / 100 / kShardCount * kDataShardCount;
    const uint64_t written_bytes = append_bytes(byte_count);
    check_intermittent_issue(written_bytes >= byte_count, "a fast writer gets a brief no_space",
                             written_bytes);
    simulator_.run_for(3s);
    const uint64_t remaining_bytes = subtract_saturating(byte_count, written_bytes);
    EXPECT_GE(fill_cluster(remaining_bytes), remaining_bytes);
    seal_segments();
  }

  void seal_segments() { get_value(run_reclamation()); }

  uint64_t get_writable_bytes() {
    simulator_.run_for(3s);
    return get_value(run_as_administrator(administrator_->get_usage())).available_bytes;
  }

  static std::vector<int> list_storage_nodes(int first_index, int node_count) {
    std::vector<int> indexes(node_count);
    std::iota(indexes.begin(), indexes.end(), kMetadataNodeCount + first_index);
    return indexes;
  }

  void crash_and_remove_nodes(const std::vector<int>& indexes) {
    crash_nodes(indexes);
    simulator_.run_for(6s);
    remove_nodes(indexes);
  }

  void remove_nodes(const std::vector<int>& indexes) {
    for (const int index : indexes) {
      proto::RemoveNodeRequest request;
      request.set_node_id(get_node_id(index));
      call_group(kControllerGroupId, kRemoveNode, request);
    }
  }

  void set_free_bytes(int node_index, uint64_t free_bytes) {
    SimulatedDisk& disk = cluster_->get_host(node_index).get_disk();
    const DiskUsage usage = get_value(disk.get_usage());
    disk.set_capacity(usage.capacity_bytes - usage.available_bytes +
                      options_.node.storage.journal_bytes + free_bytes);
  }

  // Removes a node whose fragments have only two possible targets, each with `target_free_bytes`.
  void start_blocked_repair(uint64_t target_free_bytes) {
    options_.node.storage.capacity_bytes = 2 * kCapacityBytes;
    options_.node.controller.dead_timeout = 30min;
    start_cluster(kShardCount);
    append_bytes(4 << 20);
    seal_segments();
    // In later segments, the new nodes replace the two old ones.
    const std::vector<int> old_nodes = list_storage_nodes(0, 2);
    const std::vector<int> new_nodes = list_storage_nodes(kShardCount, 2);
    add_nodes(2);
    crash_nodes(old_nodes);
    simulator_.run_for(10s);
    append_bytes(8 << 20);
    start_nodes(old_nodes);
    simulator_.run_for(10s);
    seal_segments();
    // Repair needs space on the new nodes. Their fragments can move only to old_nodes[0], which is
    // 40% full. The mean usage is about 33%.
    for (const int index : new_nodes) set_free_bytes(index, target_free_bytes);
    set_free_bytes(old_nodes[0], 600 << 10);
    crash_nodes({old_nodes[1]});
    simulator_.run_for(20s);
    remove_nodes({old_nodes[1]});
  }

  void expect_full_redundancy() {
    ASSERT_TRUE(is_ok(wait_for_backfill(5min)));
    crash_nodes(list_storage_nodes(10, 4));
    EXPECT_TRUE(are_files_intact());
  }
};

TEST_P(RepairReserveTest, FullClusterRepairsTwoDeadNodes) {
  start_cluster(GetParam() % 2 == 0 ? 16 : 24);
  const uint64_t reported_bytes = get_writable_bytes();
  EXPECT_NEAR(fill_cluster(), reported_bytes, reported_bytes / 50.0);
  seal_segments();
  crash_nodes(list_storage_nodes(0, 2));
  simulator_.run_for(20s);
  EXPECT_LT(fill_cluster(), reported_bytes / 50);
  expect_full_redundancy();
}

TEST_P(RepairReserveTest, FullClusterOfUnequalNodesRepairsTwoLargeDeadNodes) {
  options_.node.storage.capacity_bytes = 3 * kCapacityBytes;
  start_cluster(17);
  for (const int index : list_storage_nodes(6, 11)) set_free_bytes(index, kCapacityBytes);
  simulator_.run_for(20s);
  fill_cluster();
  seal_segments();
  crash_nodes(list_storage_nodes(0, 2));
  simulator_.run_for(20s);
  expect_full_redundancy();
}

TEST_P(RepairReserveTest, NodeAboveTheMeanUsageReceivesFragmentsThatBlockRepair) {
  start_blocked_repair(/*target_free_bytes=*/32 << 10);
  expect_full_redundancy();
}

TEST_P(RepairReserveTest, FragmentLargerThanTheFreeSpaceOfItsTargetsIsRepaired) {
  // This is more than 4% of a target's capacity, and less than a fragment.
  start_blocked_repair(/*target_free_bytes=*/52 << 10);
  EXPECT_TRUE(is_ok(wait_for_backfill(1min)));
  expect_full_redundancy();
}

TEST_P(RepairReserveTest, WriterLeavesSpaceForPendingRepairOfFourRemovedNodes) {
  options_.node.storage.repair_bytes_per_second = 16 << 10;
  start_cluster(22);
  fill_to_percent(22, 62);
  crash_and_remove_nodes(list_storage_nodes(0, 4));
  EXPECT_GT(fill_cluster(), 0);
  ASSERT_GT(get_status().repair_bytes(), 0);
  ASSERT_TRUE(is_ok(wait_for_backfill(5min)));
  // The reserve for two further nodes is intact too.
  seal_segments();
  crash_and_remove_nodes(list_storage_nodes(4, 2));
  expect_full_redundancy();
}

TEST_P(RepairReserveTest, DeadRackWhoseRepairDoesNotFitLeavesWritableSpace) {
  start_cluster(21);
  fill_to_percent(21, 84);
  const uint64_t initial_bytes = get_writable_bytes();
  const std::vector<int> rack = list_storage_nodes(0, 3);
  crash_nodes(rack);
  simulator_.run_for(2min);
  // The nodes have no rack labels, so some segments have lost three shards.
  EXPECT_EQ(get_status().lowest_shard_count(), kWriteQuorum);
  const uint64_t reported_bytes = get_writable_bytes();
  EXPECT_GT(reported_bytes, initial_bytes / 2);
  const uint64_t written_bytes = fill_cluster();
  EXPECT_GE(written_bytes + 2 * kBlockBytes, reported_bytes);
  check_intermittent_issue(written_bytes <= reported_bytes + 2 * kBlockBytes,
                           "more space is writable than reported", written_bytes - reported_bytes);
  // The last shard on each of the 18 live nodes may end beyond its limit.
  EXPECT_LE(written_bytes, reported_bytes + 18 * kBlockBytes);
  start_nodes(rack);
  expect_full_redundancy();
}

TEST_P(RepairReserveTest, RemovalStartsDeferredRepair) {
  start_cluster(21);
  fill_to_percent(21, 80);
  const std::vector<int> rack = list_storage_nodes(0, 3);
  crash_nodes(rack);
  simulator_.run_for(1min);
  EXPECT_GT(get_status().repair_bytes(), 0);
  remove_nodes(rack);
  expect_full_redundancy();
}

TEST_P(RepairReserveTest, WritesSucceedWhileADeadRackReturns) {
  const bool does_repair_fit = GetParam() % 2 == 0;
  start_cluster(21);
  fill_to_percent(21, does_repair_fit ? 77 : 81);
  const std::vector<int> rack = list_storage_nodes(0, 3);
  crash_nodes(rack);
  simulator_.run_for(1min);
  ASSERT_EQ(wait_for_backfill(30s).has_value(), does_repair_fit);
  simulator_.run_for(3s);
  start_nodes(rack);
  for (int i = 0; i < 60; ++i) {
    append_to_file("file", 100);
    simulator_.run_for(500ms);
  }
}

TEST_P(RepairReserveTest, SmallNodesThatAreDownLimitWritesToTheirCapacity) {
  start_cluster(kShardCount);
  const std::vector<int> small_nodes = list_storage_nodes(0, 2);
  for (const int index : small_nodes) set_free_bytes(index, kCapacityBytes / 2);
  simulator_.run_for(20s);
  crash_nodes(small_nodes);
  simulator_.run_for(GetParam() % 2 == 0 ? 0s : 30s);
  const uint64_t reported_bytes = get_writable_bytes();
  EXPECT_NEAR(fill_cluster(), reported_bytes, reported_bytes / 20.0);
  start_nodes(small_nodes);
  expect_full_redundancy();
}

TEST_P(RepairReserveTest, NearlyFullNodesThatAreDownDoNotReplaceFullNodes) {
  options_.node.controller.dead_timeout = 5min;
  // Rebalancing would free space on the old nodes.
  options_.node.maintenance.compaction_bytes_per_second = 1;
  start_cluster(kShardCount);
  fill_to_percent(kShardCount, 93);
  add_nodes(12);
  const std::vector<int> old_nodes = list_storage_nodes(0, 2);
  crash_nodes(old_nodes);
  simulator_.run_for(10s);
  const uint64_t reported_bytes = get_writable_bytes();
  EXPECT_NEAR(fill_cluster(), reported_bytes, reported_bytes / 4.0);
  start_nodes(old_nodes);
  expect_full_redundancy();
}

TEST_P(RepairReserveTest, RepairWithoutSpaceDoesNotAlternateBetweenTargets) {
  options_.node.controller.dead_timeout = 5min;
  start_cluster(kShardCount);
  append_to_file("file", 1 << 20);
  seal_segments();
  // Each of these nodes has space, but less than one fragment.
  add_nodes(2);
  for (const int index : list_storage_nodes(kShardCount, 2)) set_free_bytes(index, 64 << 10);
  simulator_.run_for(20s);
  // Too few nodes are then up for a rewrite of the segment.
  crash_nodes(list_storage_nodes(1, 2));
  crash_and_remove_nodes(list_storage_nodes(0, 1));
  simulator_.run_for(4min);
  EXPECT_EQ(get_metric("fragment_relocations_total"), 2);
  // Either target may be the one that gains space.
  set_free_bytes(kMetadataNodeCount + kShardCount + static_cast<int>(GetParam() % 2), 1 << 20);
  EXPECT_TRUE(wait_until([&] { return count_segments(kMetadataNodeCount) == 0; }, 50s));
  start_nodes(list_storage_nodes(1, 2));
  expect_full_redundancy();
}

TEST_P(RepairReserveTest, ReclamationSucceedsIfAMergedShardDoesNotFit) {
  options_.node.storage.capacity_bytes = 0;
  start_cluster(kShardCount);
  append_to_file("file", 8 << 10, /*write_count=*/128);
  simulator_.run_for(20s);
  set_free_bytes(kMetadataNodeCount, 64 << 10);
  simulator_.run_for(20s);
  ASSERT_GT(get_writable_bytes(), 0);
  EXPECT_TRUE(is_ok(run_reclamation()));
  EXPECT_TRUE(are_files_intact());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepairReserveTest, testing::ValuesIn(get_test_seeds(2)));

}  // namespace
}  // namespace quorumfs
