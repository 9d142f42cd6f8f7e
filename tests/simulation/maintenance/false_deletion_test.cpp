// Missing information must never count as proof that data is unreferenced.
#include <gmock/gmock.h>

#include "client/data/data_path.h"
#include "client/data/remote_segment_directory.h"
#include "common/key_encoding.h"
#include "controller/retention_planning.h"
#include "maintenance/repair/fragment_prober.h"
#include "metadata/segments/segment_service.h"
#include "protocol/controller_methods.h"
#include "protocol/fragment_layout.h"
#include "protocol/maintenance_methods.h"
#include "protocol/metadata_methods.h"
#include "protocol/segment_methods.h"
#include "protocol/storage_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {
namespace {

class FalseDeletionTest : public MaintenanceFixture {
 protected:
  void retain_data(uint64_t duration_seconds) {
    proto::RetainDataRequest request;
    request.set_duration_seconds(duration_seconds);
    call_group(kControllerGroupId, kRetainData, request);
    simulator_.run_for(2s);
  }

  // Leaves the table as `admin recover` does if the surviving replica never had the record: the id
  // counts as allocated, and the record is absent.
  void erase_segment_record(SegmentId segment_id) {
    const PartitionId owner = get_segment_owner(segment_id);
    const int leader_index = get_leader_index(owner);
    proto::SegmentUpdate update = make_segment_update(segment_id);
    update.mutable_delete_segment();
    get_value(simulator_.run_task(
        cluster_->get_host(leader_index),
        propose_segment_updates(
            *cluster_->find_node(leader_index)->find_group_host()->find_replica(owner), {update},
            simulator_.get_time() + 5s)));
  }

  // Makes the fragment files of the first `count` shard indexes unreadable below offset `end`.
  void fail_fragment_reads(const std::vector<int>& shard_nodes, SegmentId segment_id, uint8_t count,
                           uint64_t end) {
    for (uint8_t index = 0; index < count; ++index) {
      const std::string path = fmt::format("storage/fragments/{}/{}", get_segment_owner(segment_id),
                                           format_fragment_key({segment_id, index}));
      cluster_->get_host(shard_nodes[index]).get_disk().fail_file_reads(path, 0, end);
    }
  }
};

TEST_F(FalseDeletionTest, UnreadableSegmentRecordDeletesNoFragment) {
  // No periodic work meets the read error before the sweep of `gc run` does.
  options_.node.maintenance.reclamation_interval = 100h;
  // Every change leaves the write buffer at once, so that reads reach the store.
  options_.node.replication.write_buffer_bytes = 1;
  start_cluster(14);
  append_to_file("file", 5000);
  writer_.reset();
  ASSERT_TRUE(is_ok(run_reclamation()));
  simulator_.run_for(1min);
  const uint64_t stored_bytes = get_stored_bytes();
  const SegmentId segment_id = get_inspection("file").extents.at(0).segment_id();
  const PartitionId owner = get_segment_owner(segment_id);

  // The leader is paused while the listings arrive, so it handles them in one loop iteration.
  SimulatedHost& leader = cluster_->get_host(get_leader_index(owner));
  for (int i = kMetadataNodeCount; i < cluster_->get_node_count(); ++i) {
    cluster_->get_host(i).set_network_delay(20ms);
  }
  proto::RunReclamationRequest request;
  request.set_step(proto::RunReclamationRequest::STEP_DELETE_SEGMENTS);
  call_group(owner, kRunReclamation, request);
  simulator_.run_for(10ms);
  leader.set_paused(true);
  simulator_.run_for(30ms);
  leader.get_disk().fail_store_reads("replication/store", [&](std::string_view key) {
    return key.ends_with(encode_key('s', segment_id));
  });
  leader.set_paused(false);
  simulator_.run_for(5s);

  EXPECT_EQ(get_metric("raft_disk_failed"), 1);
  EXPECT_EQ(get_stored_bytes(), stored_bytes);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(FalseDeletionTest, SegmentOfABackupSurvivesALongOutageOfFiveNodes) {
  shorten_reclamation_delays();
  options_.node.controller.dead_timeout = 8s;
  start_cluster(19);
  append_to_file("file", 5000);
  const std::vector<int> shard_nodes = get_shard_nodes("file");
  const std::vector<proto::Extent> extents = get_inspection("file").extents;
  const std::string contents = files_.at("file").contents;
  retain_data(3600);
  remove_file("file");
  ASSERT_TRUE(is_ok(run_reclamation()));

  const std::vector<int> stopped_nodes(shard_nodes.begin(), shard_nodes.begin() + 5);
  crash_nodes(stopped_nodes);
  simulator_.run_for(1min);
  start_nodes(stopped_nodes);
  simulator_.run_for(1min);

  // A restored backup would read these extents.
  RpcClient& rpc_client = administrator_->get_rpc_client();
  RemoteSegmentDirectory directory(rpc_client.get_runtime(), *group_client_, get_view());
  DataPath data_path(rpc_client.get_runtime(), rpc_client, get_view(), directory, {});
  const Result<Buffer> data = run_as_administrator(
      data_path.read_data(extents, 0, contents.size(), simulator_.get_time() + 10s));
  ASSERT_TRUE(is_ok(data));
  EXPECT_TRUE(data->get_view() == contents);
}

TEST_F(FalseDeletionTest, SegmentOfABackupSurvivesTheLossOfItsRecord) {
  start_cluster(14);
  append_to_file("file", 5000);
  const SegmentId segment_id = get_inspection("file").extents.at(0).segment_id();
  create_backup();
  remove_file("file");
  ASSERT_TRUE(is_ok(run_reclamation()));

  // The controller's part of `admin recover`, without the new lineage.
  const int leader = get_leader_index(kControllerGroupId);
  Node& node = *cluster_->find_node(leader);
  const std::shared_ptr<const proto::ClusterMap> map = node.get_cluster_view().get_map();
  proto::ControllerCommand command;
  command.mutable_change()->set_base_version(map->version());
  plan_retention_for_recovery(*map, *command.mutable_change());
  get_value(
      simulator_.run_task(cluster_->get_host(leader),
                          node.find_group_host()
                              ->find_replica(kControllerGroupId)
                              ->propose(command.SerializeAsString(), simulator_.get_time() + 5s)));
  erase_segment_record(segment_id);
  ASSERT_TRUE(is_ok(run_reclamation()));
  EXPECT_TRUE(are_backups_intact());

  release_backups();
  EXPECT_TRUE(wait_until([&] { return get_stored_bytes() == 0; }, 3min));
}

TEST_F(FalseDeletionTest, NewLeaderDeletesTheFragmentsOfARecordThatItsPredecessorDeleted) {
  options_.partition_count = 1;
  start_cluster(14);
  append_to_file("file", 500'000);
  get_value(run_reclamation());
  const uint64_t stored_bytes = get_stored_bytes();
  remove_file("file");
  for (int step = 0; step < 2400 && get_stored_bytes() == stored_bytes; ++step)
    simulator_.run_for(50ms);
  ASSERT_LT(get_stored_bytes(), stored_bytes);
  crash_nodes({get_leader_index(0)});
  ASSERT_GT(get_stored_bytes(), stored_bytes / 2);
  EXPECT_TRUE(wait_until([&] { return get_stored_bytes() == 0; }, 1min));
}

TEST_F(FalseDeletionTest, SwapThatNamesAReclaimedSegmentDoesNotBringItsRecordBack) {
  options_.partition_count = 1;
  options_.node.maintenance.is_compaction_enabled = false;
  start_cluster(14);
  append_to_file("old", 100'000);
  proto::Extent reclaimed_extent = get_inspection("old").extents.at(0);
  get_value(run_reclamation());
  append_to_file("live", 100'000);
  const proto::Extent live_extent = get_inspection("live").extents.at(0);
  ASSERT_NE(live_extent.segment_id(), reclaimed_extent.segment_id());
  // The swap stays unconfirmed while a voter lacks it.
  crash_nodes({(get_leader_index(0) + 1) % kMetadataNodeCount});
  remove_file("old");
  erase_segment_record(reclaimed_extent.segment_id());

  proto::SwapExtentsRequest request;
  request.set_inode_id(files_.at("live").handle.inode_id);
  reclaimed_extent.set_file_offset(live_extent.length());
  *request.add_expected_extents() = live_extent;
  *request.add_expected_extents() = reclaimed_extent;
  *request.add_replacement_extents() = live_extent;
  *request.add_replacement_extents() = live_extent;
  request.mutable_replacement_extents(1)->set_file_offset(live_extent.length());
  ASSERT_GT(call_group(0, kSwapExtents, request).swapped_bytes(), 0);
  simulator_.run_for(2min);
  proto::GetLayoutsRequest query;
  query.add_segment_ids(reclaimed_extent.segment_id());
  EXPECT_EQ(call_group(0, kGetLayouts, query).layouts(0).locations_size(), 0);
}

TEST_F(FalseDeletionTest, TransientReadErrorsOnFiveNodesLoseNoData) {
  start_cluster(14);
  append_to_file("file", 500'000);
  simulator_.run_for(30s);
  const std::vector<int> shard_nodes = get_shard_nodes("file");
  const SegmentId segment_id = get_inspection("file").extents.at(0).segment_id();
  fail_fragment_reads(shard_nodes, segment_id, 5, UINT64_MAX);
  EXPECT_FALSE(are_files_intact());
  fail_fragment_reads(shard_nodes, segment_id, 5, 0);
  simulator_.run_for(5s);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(FalseDeletionTest, PersistentReadErrorMovesTheDataToAnotherSegment) {
  shorten_reclamation_delays();
  options_.node.maintenance.is_compaction_enabled = false;
  start_cluster(14);
  append_to_file("file", 500'000);
  simulator_.run_for(30s);
  const SegmentId segment_id = get_inspection("file").extents.at(0).segment_id();
  fail_fragment_reads(get_shard_nodes("file"), segment_id, 1, 1);
  EXPECT_TRUE(are_files_intact());
  EXPECT_TRUE(wait_until(
      [&] { return get_inspection("file").extents.at(0).segment_id() != segment_id; }, 2min));
  EXPECT_TRUE(are_files_intact());
}

TEST_F(FalseDeletionTest, LeaderWithAStaleMapKeepsTheSegmentOfABackup) {
  start_cluster(14);
  append_to_file("file", 5000);
  const PartitionId owner = get_segment_owner(get_inspection("file").extents.at(0).segment_id());
  // A view ignores maps with a lower version than its own.
  ClusterView& leader_view = cluster_->find_node(get_leader_index(owner))->get_cluster_view();
  proto::ClusterMap stale_map = *leader_view.get_map();
  stale_map.set_version(stale_map.version() + 1000);
  leader_view.update_map(stale_map);
  retain_data(3600);
  ASSERT_EQ(leader_view.get_map()->backup_retention().duration_seconds(), 0);
  const uint64_t stored_bytes = get_stored_bytes();

  remove_file("file");
  ASSERT_TRUE(is_ok(run_reclamation()));
  simulator_.run_for(1min);
  EXPECT_EQ(get_stored_bytes(), stored_bytes);
}

TEST_F(FalseDeletionTest, ForwardJumpOfAllWallClocksKeepsTheSegmentOfABackup) {
  shorten_reclamation_delays();
  start_cluster(14);
  append_to_file("file", 5000);
  retain_data(3600);
  const uint64_t stored_bytes = get_stored_bytes();
  remove_file("file");
  ASSERT_TRUE(is_ok(run_reclamation()));

  for (int i = 0; i < cluster_->get_node_count(); ++i) cluster_->get_host(i).shift_wall_clock(48h);
  simulator_.run_for(1min);
  EXPECT_EQ(get_stored_bytes(), stored_bytes);
}

TEST_F(FalseDeletionTest, ReferencedSegmentWithoutARecordIsAdopted) {
  // A periodic sweep could adopt and repair the segment while the nodes return one by one.
  options_.node.maintenance.reclamation_interval = 100h;
  start_cluster(16);
  append_to_file("file", 5000);
  writer_.reset();
  const std::vector<int> shard_nodes = get_shard_nodes("file");
  const uint64_t stored_bytes = get_stored_bytes();
  erase_segment_record(get_inspection("file").extents.at(0).segment_id());

  // Nine fragments are too few for an adoption, and must stay.
  crash_nodes({shard_nodes.begin(), shard_nodes.begin() + 5});
  simulator_.run_for(10s);
  ASSERT_TRUE(is_ok(run_reclamation()));
  start_nodes({shard_nodes.begin(), shard_nodes.begin() + 5});
  simulator_.run_for(5s);
  EXPECT_EQ(get_stored_bytes(), stored_bytes);

  ASSERT_TRUE(is_ok(run_reclamation()));
  EXPECT_TRUE(are_files_intact());
  EXPECT_THAT(check_consistency().problems, testing::IsEmpty());
}

TEST_F(FalseDeletionTest, AdoptionRebuildsTheShardsOfLostNodes) {
  start_cluster(16);
  append_to_file("file", 5000);
  writer_.reset();
  const std::vector<int> shard_nodes = get_shard_nodes("file");
  erase_segment_record(get_inspection("file").extents.at(0).segment_id());
  crash_nodes({shard_nodes[0], shard_nodes[1]});
  simulator_.run_for(10s);
  ASSERT_TRUE(is_ok(run_reclamation()));
  ASSERT_TRUE(is_ok(wait_for_backfill(1min)));
  crash_nodes({shard_nodes.begin() + 2, shard_nodes.begin() + 6});
  EXPECT_TRUE(are_files_intact());
}

// A restored table may use a location that the discarded one had retired.
TEST_F(FalseDeletionTest, DelayedDeletionOfADiscardedLineageIsRefused) {
  start_cluster(kShardCount);
  append_to_file("file", 200'000);
  const SegmentId segment_id = get_inspection("file").extents.at(0).segment_id();
  const Peer peer = *get_view().find_peer(get_node_id(get_shard_nodes("file")[0]));
  proto::DeleteFragmentsRequest deletion;
  *deletion.add_fragments() = make_fragment_id(segment_id, 0);

  proto::SuspendPartitionsRequest suspension;
  suspension.set_is_suspended(true);
  call_group(kControllerGroupId, kSuspendPartitions, suspension);
  suspension.set_restored_map_version(1);
  call_group(kControllerGroupId, kSuspendPartitions, suspension);
  simulator_.run_for(2s);
  const uint64_t stored_bytes = get_stored_bytes();
  EXPECT_TRUE(is_error(run_as_administrator(administrator_->get_rpc_client().call(
                           peer, kDeleteFragments, deletion, simulator_.get_time() + 10s)),
                       ErrorCode::kConflict));
  EXPECT_EQ(get_stored_bytes(), stored_bytes);
}

}  // namespace
}  // namespace quorumfs
