// Inodes must not enter or leave a volume while one of its snapshots is being taken.
#include "admin/recovery/link_count_repair.h"
#include "client/snapshots/snapshots.h"
#include "protocol/repair_methods.h"
#include "simulation/volumes/volume_fixture.h"

namespace quorumfs {
namespace {

class UndoneConversionTest : public VolumeFixture {
 protected:
  void SetUp() override {
    add_directories("/tree/shot");
    get_value(run_task(start_conversion("/tree")));
    volume_id = get_attributes("/tree").volume_id;
  }

  // Returns one inode to the root volume, like a lossy recovery whose repair is skipped.
  void undo_conversion(const std::string& path) {
    proto::CorrectNamespaceRequest request;
    request.mutable_state()->set_repair_id(1);
    request.set_inode_id(get_attributes(path).handle.inode_id);
    request.set_volume_id(kRootVolumeId);
    get_value(run_task(client->get_group_client().call(
        get_inode_partition(request.inode_id()), kCorrectNamespace, request,
        client->get_operation_deadline(), {.is_long_running = true})));
    get_value(run_task(skip_link_count_repair(admin)));
  }

  int find_leader_index(PartitionId partition_id) {
    for (int index = 0; index < cluster.get_node_count(); ++index) {
      const auto replica = cluster.find_node(index)->find_group_host()->find_replica(partition_id);
      if (replica != nullptr && replica->is_leader()) return index;
    }
    throw std::runtime_error(fmt::format("partition {} has no leader", partition_id));
  }

  // The round waits for a partition that has none of the tree's inodes, until finish_snapshot().
  void start_snapshot(VolumeId snapshot_volume_id) {
    PartitionId partition_id = 1;
    while (partition_id == get_inode_partition(volume_id) ||
           partition_id == get_inode_partition(get_attributes("/tree/shot").handle.inode_id)) {
      ++partition_id;
    }
    simulator.block_both_directions(fmt::format("node.{}", find_leader_index(kCatalogPartitionId)),
                                    fmt::format("node.{}", find_leader_index(partition_id)));
    proto::ChangeSnapshotsRequest request;
    request.set_volume_id(snapshot_volume_id);
    request.set_name("monday");
    request.set_request_id(1);
    request.mutable_create_snapshot();
    const proto::SnapshotRecord record = get_value(run_task(client->get_group_client().call(
        kCatalogPartitionId, kChangeSnapshots, request, client->get_operation_deadline(),
        {.is_long_running = true})));
    ASSERT_LT(record.state(), proto::SnapshotRecord::LISTED);
  }

  void finish_snapshot(VolumeId snapshot_volume_id) {
    EXPECT_EQ(count_listed_snapshots(snapshot_volume_id), 0);
    simulator.unblock_all_links();
    simulator.run_for(5s);
    EXPECT_EQ(count_listed_snapshots(snapshot_volume_id), 1);
  }

  int count_listed_snapshots(VolumeId snapshot_volume_id) {
    return get_value(run_task(list_snapshots(*client, snapshot_volume_id))).snapshots_size();
  }

  VolumeId volume_id = 0;
  AdminContext admin{client->get_runtime(), client->get_rpc_client(), client->get_cluster_view(),
                     client->get_group_client(), [](std::string_view) {}};
};

TEST_F(UndoneConversionTest, RepairAddsNoInodeToAnUnfinishedSnapshot) {
  undo_conversion("/tree");
  start_snapshot(kRootVolumeId);
  EXPECT_TRUE(is_ok(run_task(repair_link_counts(admin, 1))));
  finish_snapshot(kRootVolumeId);
  EXPECT_EQ(get_attributes("/tree/shot").volume_id, volume_id);
}

TEST_F(UndoneConversionTest, RepairTakesNoInodeFromAnUnfinishedSnapshot) {
  undo_conversion("/tree");
  start_snapshot(volume_id);
  EXPECT_TRUE(is_ok(run_task(repair_link_counts(admin, 1))));
  finish_snapshot(volume_id);
  EXPECT_EQ(get_attributes("/tree/shot").volume_id, volume_id);
}

TEST_F(UndoneConversionTest, RepairDeletesTheScheduleAndSnapshotsOfAnEmptyVolumeAfterItsRound) {
  get_value(run_task(set_snapshot_schedule(*client, volume_id, 2, std::nullopt)));
  simulator.run_for(3s);
  ASSERT_EQ(count_listed_snapshots(volume_id), 1);
  undo_conversion("/tree");
  start_snapshot(volume_id);
  get_value(run_task(client->remove_directory(volume_id, "shot")));
  simulator.schedule_event(client->get_runtime().get_time() + 2s,
                           [&] { simulator.unblock_all_links(); });
  EXPECT_TRUE(is_ok(run_task(repair_link_counts(admin, 1))));
  simulator.run_for(5s);
  const proto::SnapshotList list = get_value(run_task(list_snapshots(*client, volume_id)));
  EXPECT_EQ(list.snapshots_size(), 0);
  EXPECT_EQ(list.schedule().hourly_count(), 0);
  EXPECT_TRUE(is_ok(run_task(create_snapshot(*client, kRootVolumeId, "tuesday"))));
  expect_consistent();
}

TEST_F(UndoneConversionTest, RepeatedConversionTakesNoInodeFromAnUnfinishedSnapshot) {
  undo_conversion("/tree/shot");
  start_snapshot(kRootVolumeId);
  EXPECT_TRUE(is_error(run_task(start_conversion("/tree")), ErrorCode::kBusy));
  finish_snapshot(kRootVolumeId);
  EXPECT_EQ(get_attributes("/tree/shot").volume_id, kRootVolumeId);
}

}  // namespace
}  // namespace quorumfs
