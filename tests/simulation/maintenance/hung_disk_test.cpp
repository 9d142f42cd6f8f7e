// A disk of a node with 12 disks stops completing operations, without an error.
#include "simulation/maintenance/maintenance_fixture.h"
#include "support/fragment_faults.h"

namespace quorumfs {
namespace {

class HungDiskClusterTest : public MaintenanceFixture {
 protected:
  HungDiskClusterTest() {
    options_.disks_per_node = 12;
    options_.node.maintenance.is_compaction_enabled = false;
    start_cluster(kShardCount, /*separate_roles=*/false);
  }
};

TEST_F(HungDiskClusterTest, FragmentIsRebuiltOnAnotherDiskAfterTheTimeout) {
  append_to_file("file", 200'000, 3);
  const FragmentKey key{get_inspection("file").extents.at(0).segment_id(), 0};
  const std::vector<int> nodes = get_shard_nodes("file");
  for (int i = 0; i < options_.disks_per_node; ++i) {
    SimulatedDisk& disk = cluster_->get_host(nodes[0]).get_disk(i);
    disk.set_hung(disk.open_file(get_fragment_path(key), {}).has_value());
  }
  append_to_file("file", 200'000, 3);
  EXPECT_EQ(get_inspection("file").get_lowest_shard_count(), kShardCount - 1);
  EXPECT_TRUE(wait_until([&] { return get_status().lowest_shard_count() < kShardCount; }, 30s));

  ASSERT_TRUE(is_ok(wait_for_backfill(2min)));
  EXPECT_TRUE(wait_until([&] { return get_metric("storage_failed_disks") == 1; }, 10s));
  crash_nodes({nodes.begin() + 1, nodes.begin() + 5});
  EXPECT_EQ(get_inspection("file").get_lowest_shard_count(), kDataShardCount);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(HungDiskClusterTest, NodeGivesUpItsMetadataRoleWhileTheDiskOfItsReplicasHangs) {
  const auto get_record = [&] {
    return *cluster_->find_node(1)->get_cluster_view().find_node(get_node_id(0));
  };
  cluster_->get_host(0).get_disk(0).set_hung(true);
  append_to_file("file", 5000, 10);
  ASSERT_TRUE(wait_until([&] { return !get_record().has_metadata_role(); }, 90s));
  EXPECT_EQ(get_record().state(), proto::NODE_STATE_UP);
  cluster_->get_host(0).get_disk(0).set_hung(false);
  EXPECT_TRUE(wait_until([&] { return get_record().has_metadata_role(); }, 10s));
}

}  // namespace
}  // namespace quorumfs
