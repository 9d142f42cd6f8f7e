// Backfill has the space and the nodes that it needs, and background work leaves space to clients.
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {
namespace {

constexpr size_t kBlockBytes = 128 << 10;
constexpr uint64_t kCapacityBytes = 6 << 20;

class SpaceLimitTest : public MaintenanceFixture {
 protected:
  SpaceLimitTest() {
    options_.node.storage.capacity_bytes = kCapacityBytes;
    options_.node.controller.dead_timeout = 20s;
  }

  // Appends to the files "0" to "3" in turn. Returns the number of blocks before the first error.
  int append_blocks(int block_count) {
    for (int i = 0; i < block_count; ++i) {
      const std::string name = std::to_string(i % 4);
      if (!files_.contains(name)) create_file(name);
      const std::string data = make_random_bytes(kBlockBytes);
      const auto result = run_as_writer(
          writer_->write_file(files_[name].handle, kAppendOffset, Buffer::copy_from(data)));
      if (!result) {
        EXPECT_TRUE(is_error(result, ErrorCode::kNoSpace));
        return i;
      }
      files_[name].contents += data;
    }
    return block_count;
  }
};

TEST_F(SpaceLimitTest, WritesAreRefusedOnceBackfillWouldLackSpace) {
  start_cluster(kShardCount);
  for (const int node : {9, 10}) cluster_->get_host(node).get_disk().set_capacity(3 << 20);
  simulator_.run_for(20s);
  ASSERT_GT(append_blocks(INT_MAX), 100);
  EXPECT_TRUE(is_ok(wait_for_backfill(1min)));
  crash_nodes({11, 12, 13, 14});
  EXPECT_TRUE(are_files_intact());
}

TEST_F(SpaceLimitTest, DrainingNodeReceivesAShardThatHasNoOtherTarget) {
  start_cluster(kShardCount + 1);
  start_drain(kMetadataNodeCount);
  simulator_.run_for(5s);
  append_blocks(1);
  const std::vector<int> nodes = get_shard_nodes("0");
  crash_nodes({nodes[0]});
  append_blocks(1);
  EXPECT_TRUE(is_ok(wait_for_backfill(1min)));
  crash_nodes({nodes.end() - 4, nodes.end()});
  EXPECT_TRUE(are_files_intact());
}

TEST_F(SpaceLimitTest, DeletionFreesSpaceAfterARepairOnAFullCluster) {
  shorten_reclamation_delays();
  start_cluster(kShardCount + 2);
  const int block_count = append_blocks(INT_MAX);
  simulator_.run_for(30s);
  crash_nodes({kMetadataNodeCount});
  simulator_.run_for(2min);
  for (int node = kMetadataNodeCount + 1; node < cluster_->get_node_count(); ++node) {
    // Compaction needs 4% of the capacity, less the last piece of a repair.
    EXPECT_LT(cluster_->get_host(node).get_metrics().get_values()["storage_used_bytes"],
              kCapacityBytes * 0.975);
  }
  for (const char* name : {"0", "1", "2"}) remove_file(name);
  simulator_.run_for(2min);
  EXPECT_TRUE(is_ok(wait_for_backfill(1min)));
  EXPECT_LT(get_stored_bytes(), block_count * kBlockBytes / 2);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(SpaceLimitTest, NearlyFullMetadataDisksRefuseGrowthAndAllowDeletion) {
  start_cluster(kShardCount);
  append_blocks(2);
  const auto set_available_bytes = [&](int node, uint64_t byte_count) {
    SimulatedDisk& disk = cluster_->get_host(node).get_disk();
    const DiskUsage usage = get_value(disk.get_usage());
    disk.set_capacity(usage.capacity_bytes - usage.available_bytes + byte_count);
    simulator_.run_for(5s);
  };
  const auto create_empty_file = [&](const std::string& name) {
    return run_as_writer(writer_->create_file(kRootInodeId, name, CreateMode::kExclusive));
  };
  const uint64_t journal_bytes = options_.node.replication.journal_bytes;
  for (const int node : {0, 1}) set_available_bytes(node, journal_bytes / 2);
  EXPECT_TRUE(is_ok(create_empty_file("first")));
  set_available_bytes(2, journal_bytes / 2);
  EXPECT_TRUE(is_error(create_empty_file("second"), ErrorCode::kNoSpace));
  EXPECT_EQ(append_blocks(1), 0);
  remove_file("1");
  EXPECT_TRUE(are_files_intact());
  set_available_bytes(2, 2 * journal_bytes);
  EXPECT_TRUE(is_ok(create_empty_file("second")));
}

TEST_F(SpaceLimitTest, CompactionUnderABackupLeavesMostWritableSpace) {
  shorten_reclamation_delays();
  start_cluster(kShardCount);
  ASSERT_EQ(append_blocks(300), 300);
  get_value(wait_for_backfill(1min));
  create_backup();
  const uint64_t initial_bytes = get_stored_bytes();
  remove_file("0");
  simulator_.run_for(90s);
  EXPECT_GT(get_stored_bytes(), initial_bytes);
  EXPECT_LT(get_stored_bytes() - initial_bytes, (kShardCount * kCapacityBytes - initial_bytes) / 3);
  EXPECT_TRUE(are_backups_intact());
  release_backups();
  EXPECT_TRUE(wait_until([&] { return get_stored_bytes() < initial_bytes * 8 / 10; }, 2min));
  EXPECT_TRUE(are_files_intact());
}

}  // namespace
}  // namespace quorumfs
