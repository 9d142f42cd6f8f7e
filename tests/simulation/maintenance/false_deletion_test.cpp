// Missing information must never count as proof that data is unreferenced.
#include <gmock/gmock.h>

#include "client/data/data_path.h"
#include "client/data/remote_segment_directory.h"
#include "common/key_encoding.h"
#include "controller/methods.h"
#include "maintenance/methods.h"
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {
namespace {

using FalseDeletionTest = MaintenanceFixture;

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
  const SegmentId segment_id = inspect("file").extents.at(0).segment_id();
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
  const std::vector<proto::Extent> extents = inspect("file").extents;
  const std::string contents = files_.at("file").contents;
  proto::RetainDataRequest request;
  request.set_duration_seconds(3600);
  call_group(kControllerGroupId, kRetainData, request);
  simulator_.run_for(2s);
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

}  // namespace
}  // namespace quorumfs
