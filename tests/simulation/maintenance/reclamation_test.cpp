#include <gmock/gmock.h>

#include "client/data/data_path.h"
#include "client/data/remote_segment_directory.h"
#include "common/checksum.h"
#include "maintenance/file_extents.h"
#include "protocol/controller_methods.h"
#include "protocol/maintenance_methods.h"
#include "protocol/metadata_methods.h"
#include "protocol/segment_methods.h"
#include "protocol/storage_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

using testing::IsEmpty;

class ReclamationTest : public MaintenanceFixture {
 protected:
  using MaintenanceFixture::MaintenanceFixture;

  // Returns a data path whose writes the test commits, or not, by itself.
  DataPath& get_data_path() {
    if (!data_path_) {
      RpcClient& rpc_client = administrator_->get_rpc_client();
      directory_.emplace(rpc_client.get_runtime(), *group_client_, get_view());
      data_path_.emplace(rpc_client.get_runtime(), rpc_client, get_view(), *directory_,
                         DataPathOptions());
    }
    return *data_path_;
  }

  std::vector<proto::Extent> write_uncommitted_data(size_t length) {
    const std::string data = make_random_bytes(length);
    return get_value(run_as_administrator(
        get_data_path().write_data(Buffer::copy_from(data), simulator_.get_time() + 2s)));
  }

  Result<proto::MutationResponse> commit_extent(FileHandle handle, const proto::Extent& extent) {
    proto::MutationRequest request;
    request.mutable_session()->set_client_id(simulator_.get_random_engine()() | 1);
    request.mutable_session()->set_sequence(1);
    request.mutable_session()->set_epoch(get_view().get_map()->epoch());
    request.mutable_commit_write()->set_inode_id(handle.inode_id);
    request.mutable_commit_write()->set_generation(handle.generation);
    *request.mutable_commit_write()->add_extents() = extent;
    return run_as_administrator(
        call_partition(*group_client_, get_inode_partition(handle.inode_id), kMutate, request));
  }

  // Leaves the file "kept" in a segment that is mostly garbage.
  void write_sparse_segment() {
    for (int i = 0; i < 4; ++i) {
      append_to_file("kept", 70'000);
      append_to_file("removed", 100'000, 2);
    }
    remove_file("removed");
  }

  testing::AssertionResult is_usage_near_live_bytes() {
    uint64_t live_bytes = 0;
    for (const auto& [name, file] : files_) live_bytes += file.contents.size();
    const uint64_t stored_bytes = get_stored_bytes();
    if (stored_bytes <= live_bytes * 3 / 2) return testing::AssertionSuccess();
    return testing::AssertionFailure() << stored_bytes << " stored for " << live_bytes << " live";
  }

  std::optional<RemoteSegmentDirectory> directory_;
  std::optional<DataPath> data_path_;
};

TEST_F(ReclamationTest, AllKindsOfGarbageAreReclaimedWithoutAnOperator) {
  shorten_reclamation_delays();
  start_cluster(15);
  write_sparse_segment();
  append_to_file("overwritten", 300'000);
  write_file("overwritten", 1000, 250'000);
  append_to_file("truncated", 400'000);
  get_value(run_as_writer(writer_->set_attributes(files_.at("truncated").handle, {.size = 1000})));
  files_.at("truncated").contents.resize(1000);
  write_uncommitted_data(500'000);
  ASSERT_FALSE(is_usage_near_live_bytes());
  EXPECT_TRUE(wait_until([&] { return bool(is_usage_near_live_bytes()); }, 90s));
  EXPECT_TRUE(are_files_intact());
  EXPECT_THAT(check_consistency().problems, IsEmpty());

  // Deletions after the first mark are found through hints.
  for (const std::string name : {"kept", "overwritten", "truncated"}) remove_file(name);
  writer_.reset();
  data_path_.reset();
  EXPECT_TRUE(wait_until(
      [&] { return get_stored_bytes() == 0 && get_status().segment_count() == 0; }, 90s));
}

TEST_F(ReclamationTest, NodesOfASegmentDeleteItsFragmentsAtDifferentTimes) {
  shorten_reclamation_delays();
  start_cluster(14);
  append_to_file("file", 100'000);
  const uint64_t fragment_bytes = get_stored_bytes() / kShardCount;
  remove_file("file");
  const Deadline deadline = simulator_.get_time() + 1min;
  for (uint64_t count = kShardCount; count > 0;) {
    ASSERT_LT(simulator_.get_time(), deadline);
    simulator_.run_for(10ms);
    const uint64_t earlier_count = std::exchange(count, get_stored_bytes() / fragment_bytes);
    ASSERT_LE(earlier_count - count, kShardCount - kWriteQuorum);
  }
}

TEST_F(ReclamationTest, IdleDataIsNotRewrittenAgain) {
  shorten_reclamation_delays();
  start_cluster(14);
  write_sparse_segment();
  append_to_file("log", 100, 100);
  simulator_.run_for(45s);
  const double written_bytes = get_metric("compaction_written_bytes_total");
  EXPECT_GT(written_bytes, 0);
  simulator_.run_for(45s);
  EXPECT_EQ(get_metric("compaction_written_bytes_total"), written_bytes);
}

TEST_F(ReclamationTest, MergingKeepsContentsAndTimestamps) {
  start_cluster(14);
  append_to_file("log", 100, 700);
  write_file("log", 100'000, 10);
  const proto::InodeAttributes before = get_inspection("log").attributes;
  ASSERT_TRUE(is_ok(run_reclamation()));
  const FileInspection after = get_inspection("log");
  EXPECT_EQ(after.extents.size(), 2);
  EXPECT_EQ(after.attributes.mtime_ns(), before.mtime_ns());
  EXPECT_EQ(after.attributes.ctime_ns(), before.ctime_ns());
  EXPECT_TRUE(are_files_intact());
  EXPECT_TRUE(is_usage_near_live_bytes());
}

TEST_F(ReclamationTest, BatchOfMoreExtentsThanOneReadHasIsMerged) {
  start_cluster(14);
  append_to_file("log", 100, 1100);
  get_value(run_reclamation());
  EXPECT_EQ(get_inspection("log").extents.size(), 1);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(ReclamationTest, BackgroundCompactionOfSmallFilesWritesStripesOfAtMostOneMebibyte) {
  shorten_reclamation_delays();
  start_cluster(14);
  for (int i = 0; i < 40; ++i) append_to_file(i % 2 == 0 ? std::to_string(i) : "removed", 100'000);
  remove_file("removed");
  ASSERT_TRUE(wait_until([&] { return bool(is_usage_near_live_bytes()); }, 2min));
  for (const auto& [name, file] : files_) {
    EXPECT_EQ(get_inspection(name).extents.at(0).stripe_length(), 1'000'000);
  }
  EXPECT_TRUE(are_files_intact());
}

TEST_F(ReclamationTest, FileIsMergedOnlyOnceItsWriterPauses) {
  shorten_reclamation_delays();
  options_.node.controller.epoch_interval = 1h;
  start_cluster(14);
  for (int i = 0; i < 40; ++i) {
    append_to_file("log", 100);
    simulator_.run_for(300ms);
  }
  EXPECT_EQ(get_inspection("log").extents.size(), 40);
  EXPECT_TRUE(wait_until([&] { return get_inspection("log").extents.size() == 1; }, 10s));
}

TEST_F(ReclamationTest, CommitAfterTheSegmentWasReclaimedIsRefused) {
  start_cluster(14);
  const FileHandle handle = create_file("file");
  const proto::Extent extent = write_uncommitted_data(5000).at(0);
  ASSERT_TRUE(is_ok(run_reclamation()));
  EXPECT_EQ(get_stored_bytes(), 0);
  EXPECT_TRUE(is_error(commit_extent(handle, extent), ErrorCode::kSegmentClosed));
}

TEST_F(ReclamationTest, WriterPausedAcrossReclamationWritesIntoANewSegment) {
  start_cluster(14);
  append_to_file("removed", 5000);
  create_file("file");
  remove_file("removed");
  simulator_.get_host("writer").set_paused(true);
  ASSERT_TRUE(is_ok(run_reclamation()));
  simulator_.get_host("writer").set_paused(false);
  append_to_file("file", 5000);
  // The first attempt's shards are orphans of the reclaimed segment.
  ASSERT_TRUE(is_ok(run_reclamation()));
  EXPECT_TRUE(are_files_intact());
  EXPECT_TRUE(is_usage_near_live_bytes());
}

TEST_F(ReclamationTest, SegmentIsKeptWhileOnePartitionCanStillCommitIntoIt) {
  shorten_reclamation_delays();
  options_.node.controller.epoch_interval = 1h;
  options_.node.maintenance.commit_grace_period = 1h;
  start_cluster(14);
  const proto::Extent extent = write_uncommitted_data(5000).at(0);
  const PartitionId owner = get_segment_owner(extent.segment_id());
  FileHandle handle = create_file("0");
  for (int i = 1; get_inode_partition(handle.inode_id) == owner; ++i)
    handle = create_file(std::to_string(i));
  proto::RaiseCommitWatermarkRequest request;
  request.set_epoch(call_group(kControllerGroupId, kRaiseEpoch).epoch());
  call_group(owner, kRaiseCommitWatermark, request);
  simulator_.run_for(15s);
  ASSERT_TRUE(is_ok(commit_extent(handle, extent)));
  EXPECT_THAT(check_consistency().problems, IsEmpty());
}

TEST_F(ReclamationTest, NothingIsReclaimedWhileAPartitionDoesNotAnswer) {
  shorten_reclamation_delays();
  options_.node.maintenance.is_compaction_enabled = false;
  // With 18 nodes, the groups have different members, so one can lose its majority alone.
  start_cluster(18, /*separate_roles=*/false);
  append_to_file("0", 5000);
  const SegmentId segment_id = get_inspection("0").extents.at(0).segment_id();
  const PartitionId owner = get_segment_owner(segment_id);
  std::string name = "0";
  while (get_inode_partition(files_.at(name).handle.inode_id) == owner) {
    remove_file(std::exchange(name, name + "0"));
    append_to_file(name, 5000);
  }
  ASSERT_EQ(get_inspection(name).extents.at(0).segment_id(), segment_id);
  ASSERT_TRUE(wait_until(
      [&] { return call_group(owner, kGetMaintenanceStatus).closed_epoch() > 1; }, 1min));

  const auto map = get_view().get_map();
  const auto& owner_members = map->groups(owner).member_ids();
  std::vector<int> stopped_nodes;
  for (int i = 0; i < cluster_->get_node_count(); ++i) {
    if (std::ranges::count(owner_members, get_node_id(i)) == 0) stopped_nodes.push_back(i);
  }
  crash_nodes(stopped_nodes);
  ASSERT_FALSE(
      run_as_administrator(query_partition(*group_client_, 1 - owner, kGetPartitionStatistics)));
  proto::ReportLostReferencesRequest request;
  request.add_segment_ids(segment_id);
  call_group(owner, kReportLostReferences, request);
  simulator_.run_for(30s);
  start_nodes(stopped_nodes);
  simulator_.run_for(5s);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(ReclamationTest, ReaderWithExtentsFromBeforeCompactionRestartsItsRead) {
  start_cluster(14);
  write_sparse_segment();
  const FileInspection before = get_inspection("kept");
  const auto read_old_extents = [&] {
    return run_as_administrator(
        get_data_path().read_data(before.extents, 0, before.attributes.size(),
                                  simulator_.get_time() + 5s, ReadMode::kUncached));
  };
  ASSERT_TRUE(is_ok(read_old_extents()));

  // Stops the reader after it has fetched the extents and before it has any data.
  const std::unique_ptr<Client> reader = cluster_->connect_client("paused_reader");
  for (int i = kMetadataNodeCount; i < cluster_->get_node_count(); ++i) {
    simulator_.block_link("paused_reader", cluster_->get_host(i).get_name());
  }
  std::optional<Result<Buffer>> data;
  const auto read_file = [&]() -> Task<void> {
    data = co_await reader->read_file(files_.at("kept").handle, 0, before.attributes.size());
  };
  TaskScope scope(reader->get_runtime());
  scope.spawn(read_file());
  simulator_.run_for(100ms);
  simulator_.get_host("paused_reader").set_paused(true);
  ASSERT_TRUE(is_ok(run_reclamation()));
  EXPECT_TRUE(is_error(read_old_extents(), ErrorCode::kSegmentReclaimed));

  simulator_.unblock_all_links();
  simulator_.get_host("paused_reader").set_paused(false);
  ASSERT_TRUE(simulator_.run_until([&] { return data.has_value(); }, 20s));
  EXPECT_EQ(get_value(*data).get_view(), files_.at("kept").contents);
}

TEST_F(ReclamationTest, FourLossesDirectlyAfterASwapLoseNothing) {
  options_.node.maintenance.is_backfill_enabled = false;
  start_cluster(14);
  write_sparse_segment();
  const SegmentId old_segment_id = get_inspection("kept").extents.at(0).segment_id();
  // A swap at 12 shards would not wait for these two.
  const int first_node = kMetadataNodeCount;
  for (const int index : {first_node, first_node + 1}) {
    cluster_->get_host(index).get_disk().set_injected_delay(1s);
  }
  const auto reclaim = [&]() -> Task<void> {
    (void)co_await quorumfs::run_reclamation(*group_client_, get_view());
  };
  TaskScope scope(administrator_->get_runtime());
  scope.spawn(reclaim());
  // get_inspection() would wait for the slow disks.
  const auto get_first_segment = [&] {
    return get_value(run_as_administrator(
                         read_extent_page(*group_client_, files_.at("kept").handle, {0, 1})))
        .extents(0)
        .segment_id();
  };
  while (get_first_segment() == old_segment_id) {
    ASSERT_GT(scope.get_task_count(), 0);
    simulator_.run_for(10ms);
  }
  scope.cancel_all();
  // A power loss ends the delivery of late shards. Four of the fast nodes do not return.
  std::vector<int> nodes(cluster_->get_node_count());
  std::iota(nodes.begin(), nodes.end(), 0);
  crash_nodes(nodes);
  nodes.resize(nodes.size() - kParityShardCount);
  for (const int index : nodes) cluster_->get_host(index).get_disk().set_injected_delay(0s);
  start_nodes(nodes);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(ReclamationTest, CompactionFailsAndDeletionWorksWithThirteenNodes) {
  start_cluster(14);
  write_sparse_segment();
  append_to_file("large", 1 << 20);
  ASSERT_TRUE(is_ok(wait_for_backfill(10s)));
  remove_file("large");
  const uint64_t stored_bytes = get_stored_bytes();
  crash_nodes({kMetadataNodeCount});
  append_to_file("log", 100, 20);
  const size_t extent_count = get_inspection("log").extents.size();
  EXPECT_FALSE(run_reclamation());
  EXPECT_EQ(get_inspection("log").extents.size(), extent_count);
  EXPECT_LT(get_stored_bytes(), stored_bytes - (1 << 20));
  EXPECT_TRUE(are_files_intact());
}

TEST_F(ReclamationTest, RunOutlastsAShortOutageOfAStorageNode) {
  start_cluster(14);
  write_sparse_segment();
  ASSERT_TRUE(is_ok(wait_for_backfill(10s)));
  crash_nodes({kMetadataNodeCount});
  std::optional<Result<ReclamationSummary>> result;
  const auto reclaim = [&]() -> Task<void> {
    result = co_await quorumfs::run_reclamation(*group_client_, get_view());
  };
  TaskScope scope(administrator_->get_runtime());
  scope.spawn(reclaim());
  simulator_.run_for(20s);
  start_nodes({kMetadataNodeCount});
  ASSERT_TRUE(simulator_.run_until([&] { return result.has_value(); }, 1min));
  EXPECT_TRUE(is_ok(*result));
  EXPECT_TRUE(is_usage_near_live_bytes());
}

TEST_F(ReclamationTest, RunEndsWhileLeadersChangeFasterThanAStepTakes) {
  options_.node.controller.down_timeout = 4min;
  options_.partition_count = 1;
  start_cluster(14);
  append_to_file("file", 200'000);
  const int slow_node = get_shard_nodes("file")[0];
  remove_file("file");
  simulator_.run_for(30s);
  // Each deletion step waits 10 s for this node's list of fragments.
  cluster_->get_host(slow_node).set_paused(true);
  std::optional<Result<ReclamationSummary>> result;
  TaskScope scope(simulator_.get_host("administrator"));
  scope.spawn(detail::store_result(
      quorumfs::run_reclamation(*group_client_, get_view(), [](std::string_view) {}), result));
  for (const Deadline deadline = simulator_.get_time() + 3min;
       !result && simulator_.get_time() < deadline;) {
    const int leader_index = get_leader_index(0);
    simulator_.run_for(3s);
    crash_nodes({leader_index});
    start_nodes({leader_index});
  }
  EXPECT_TRUE(result.has_value());
}

TEST_F(ReclamationTest, RunOutlastsAMinuteOfElections) {
  options_.node.controller.down_timeout = 10min;
  options_.partition_count = 1;
  start_cluster(14);
  // The survey of the storage nodes, and then each deletion step, waits for this node.
  cluster_->get_host(kMetadataNodeCount).set_paused(true);
  bool is_deleting = false;
  const auto record_activity = [&](std::string_view activity) {
    is_deleting = activity == "deleting segments";
  };
  std::optional<Result<ReclamationSummary>> result;
  TaskScope scope(administrator_->get_runtime());
  scope.spawn(detail::store_result(
      quorumfs::run_reclamation(*group_client_, get_view(), record_activity), result));
  ASSERT_TRUE(simulator_.run_until([&] { return is_deleting; }, 2min));
  for (int election_count = 0; election_count < 8; ++election_count) {
    simulator_.run_for(7s);
    const std::vector<int> leader_indexes{get_leader_index(0)};
    crash_nodes(leader_indexes);
    start_nodes(leader_indexes);
  }
  ASSERT_TRUE(wait_until([&] { return result.has_value(); }, 3min));
  EXPECT_TRUE(is_ok(*result));
}

TEST_F(ReclamationTest, RepeatedCompactionStepIgnoresSegmentsOfLaterEpochs) {
  shorten_reclamation_delays();
  options_.node.maintenance.is_reclamation_enabled = false;
  start_cluster(14);
  const Epoch run_epoch = get_value(run_reclamation()).epoch;
  write_sparse_segment();
  const Epoch later_epoch = call_group(kControllerGroupId, kRaiseEpoch).epoch();
  simulator_.run_for(15s);

  const auto compact_segments = [&](Epoch epoch) {
    proto::RunReclamationRequest request;
    request.set_run_id(epoch + 1000);
    request.set_epoch(epoch);
    request.set_step(proto::RunReclamationRequest::STEP_COMPACT_SEGMENTS);
    uint64_t rewritten_bytes = 0;
    for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
      proto::RunReclamationResponse response;
      EXPECT_TRUE(wait_until(
          [&] {
            response = call_group(partition_id, kRunReclamation, request);
            return response.is_complete();
          },
          60s));
      EXPECT_FALSE(response.has_error());
      rewritten_bytes += response.rewritten_bytes();
    }
    return rewritten_bytes;
  };
  EXPECT_EQ(compact_segments(run_epoch), 0);
  EXPECT_GT(compact_segments(later_epoch), 0);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(ReclamationTest, NodeThatReturnsAfterTheDeletionLosesItsFragments) {
  shorten_reclamation_delays();
  start_cluster(15);
  append_to_file("file", 100'000);
  ASSERT_TRUE(is_ok(wait_for_backfill(10s)));
  const std::vector<int> node = {get_shard_nodes("file")[0]};
  crash_nodes(node);
  remove_file("file");
  ASSERT_TRUE(wait_until([&] { return get_stored_bytes() == 0; }, 1min));
  for (PartitionId partition_id = 0; partition_id < kPartitionCount; ++partition_id) {
    const std::vector<int> leader = {get_leader_index(partition_id)};
    crash_nodes(leader);
    start_nodes(leader);
  }
  start_nodes(node);
  ASSERT_GT(get_stored_bytes(), 0);
  EXPECT_TRUE(wait_until([&] { return get_stored_bytes() == 0; }, 1min));
}

TEST_F(ReclamationTest, LateShardOfAReclaimedSegmentIsSwept) {
  shorten_reclamation_delays();
  start_cluster(14);
  proto::WriteShardRequest request;
  request.set_checksum(compute_crc32c("late"));
  request.set_segment_id(write_uncommitted_data(5000).at(0).segment_id());
  ASSERT_TRUE(is_ok(run_reclamation()));
  simulator_.run_for(5s);
  get_value(run_as_administrator(administrator_->get_rpc_client().call_with_payload(
      *get_view().find_peer(get_node_id(kMetadataNodeCount)), kWriteShard, request,
      Buffer::copy_from("late"), simulator_.get_time() + 1s)));
  ASSERT_EQ(get_stored_bytes(), 4);
  EXPECT_TRUE(wait_until([&] { return get_stored_bytes() == 0; }, 1min));
}

TEST_F(ReclamationTest, SegmentOfABackupIsKeptForTheRetentionPeriod) {
  shorten_reclamation_delays();
  start_cluster(14);
  append_to_file("file", 5000);
  proto::RetainDataRequest request;
  request.set_duration_seconds(40);
  call_group(kControllerGroupId, kRetainData, request);
  simulator_.run_for(2s);
  remove_file("file");
  ASSERT_TRUE(is_ok(run_reclamation()));
  simulator_.run_for(25s);
  EXPECT_GT(get_stored_bytes(), 0);
  EXPECT_TRUE(wait_until([&] { return get_stored_bytes() == 0; }, 40s));
}

TEST_F(ReclamationTest, ReportedChecksumMismatchMovesTheData) {
  shorten_reclamation_delays();
  options_.node.maintenance.is_compaction_enabled = false;
  start_cluster(14);
  append_to_file("file", 5000);
  const SegmentId segment_id = get_inspection("file").extents.at(0).segment_id();
  proto::ReportDamageRequest request;
  request.add_segment_ids(segment_id);
  request.set_needs_rewrite(true);
  call_group(get_segment_owner(segment_id), kReportDamage, request);
  EXPECT_TRUE(wait_until(
      [&] { return get_inspection("file").extents.at(0).segment_id() != segment_id; }, 1min));
  EXPECT_TRUE(are_files_intact());
}

// Overwrites race with merging and compaction, while leaders and storage nodes crash at random
// points of them.
class ReclamationCrashTest : public ReclamationTest, public testing::WithParamInterface<uint64_t> {
 protected:
  ReclamationCrashTest() : ReclamationTest(GetParam()) {}
};

TEST_P(ReclamationCrashTest, CrashesLoseNoDataAndLeakNoSpace) {
  start_cluster(16, /*separate_roles=*/false);
  std::mt19937_64& random = simulator_.get_random_engine();
  for (int round = 0; round < 5; ++round) {
    const std::string log_name = fmt::format("log{}", round);
    append_to_file(log_name, 2000, 30);
    append_to_file("scratch" + log_name, 60'000);
    remove_file("scratch" + log_name);

    const auto reclaim = [&]() -> Task<void> {
      (void)co_await quorumfs::run_reclamation(*group_client_, get_view());
    };
    TaskScope scope(administrator_->get_runtime());
    scope.spawn(reclaim());
    // The run's steps start after 1.5 s and take about 100 ms.
    simulator_.run_for(1500ms);
    const TimePoint crash_time = simulator_.get_time() + 1us * (random() % 120'000);
    while (simulator_.get_time() < crash_time)
      write_file(log_name, random() % 50'000, 1 + random() % 3000);
    const std::vector<int> node = {random() % 3 == 0
                                       ? static_cast<int>(random() % 16)
                                       : get_leader_index(random() % kPartitionCount)};
    crash_nodes(node);
    ASSERT_TRUE(simulator_.run_until([&] { return scope.get_task_count() == 0; }, 5min));
    ASSERT_TRUE(are_files_intact());
    start_nodes(node);
    simulator_.run_for(3s);
  }
  ASSERT_TRUE(is_ok(wait_for_backfill(1min)));
  ASSERT_TRUE(is_ok(run_reclamation()));
  EXPECT_TRUE(are_files_intact());
  const ConsistencyReport report = check_consistency();
  EXPECT_THAT(report.problems, IsEmpty());
  EXPECT_EQ(report.degraded_segment_count, 0);

  while (!files_.empty()) remove_file(files_.begin()->first);
  ASSERT_TRUE(is_ok(run_reclamation()));
  EXPECT_EQ(get_stored_bytes(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReclamationCrashTest, testing::ValuesIn(get_test_seeds(5)));

}  // namespace
}  // namespace quorumfs
