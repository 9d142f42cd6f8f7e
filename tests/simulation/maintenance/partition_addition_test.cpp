// `admin partitions add`, with old maps, failures, snapshots, quotas and backups.
#include <gmock/gmock.h>

#include "admin/partitions/partition_adder.h"
#include "admin/recovery/group_recovery.h"
#include "admin/recovery/link_count_repair.h"
#include "client/snapshots/diff_search.h"
#include "client/snapshots/snapshot_reader.h"
#include "client/snapshots/snapshots.h"
#include "client/volumes/volumes.h"
#include "cluster/partition_counts.h"
#include "maintenance/operations/backfill_wait.h"
#include "protocol/controller_methods.h"
#include "protocol/replication_methods.h"
#include "simulation/maintenance/administration_fixture.h"

namespace quorumfs {
namespace {

using testing::IsEmpty;

constexpr PartitionId kAdded = 2;

class PartitionAdditionTest : public AdministrationFixture {
 protected:
  void SetUp() override {
    AdministrationFixture::SetUp();
    // The first added partition shares no node with another group.
    options_.metadata_node_count = 4 * kVoterCount;
  }

  Result<uint64_t> start_addition(uint32_t added_count = 1) {
    return run_as_administrator(start_partition_addition(get_admin(), added_count));
  }
  void wait_for_addition(uint64_t request_id) {
    get_value(run_as_administrator(wait_for_partition_addition(get_admin(), request_id)));
  }
  void add_partition() { wait_for_addition(get_value(start_addition())); }

  // Gives `view` the present map, with a version that no later map exceeds.
  void freeze_map(ClusterView& view) {
    proto::ClusterMap map = *get_view().get_map();
    map.set_version(view.get_map()->version() + 1'000'000);
    // The duplicate record makes every other process refuse this map.
    map.set_oldest_delta_base_version(map.version());
    *map.add_groups() = *get_view().find_group(kControllerGroupId);
    view.update_map(std::move(map));
  }
  void freeze_member_maps(PartitionId partition_id) {
    for (const int index : list_member_indexes(partition_id))
      freeze_map(cluster_->find_node(index)->get_cluster_view());
  }

  // Like `gc run`, which also reaches a leader with an old map.
  void close_open_segments() {
    proto::RaiseCommitWatermarkRequest request;
    request.set_epoch(call_group(kControllerGroupId, kRaiseEpoch).epoch());
    for (PartitionId id = 0; id <= kAdded; ++id) call_group(id, kRaiseCommitWatermark, request);
  }

  SnapshotKey take_snapshot(const std::string& name) {
    get_value(run_as_writer(create_snapshot(*writer_, kRootVolumeId, name)));
    return {kRootVolumeId, get_snapshot_record(name).snapshot_id()};
  }
  proto::SnapshotRecord get_snapshot_record(const std::string& name) {
    return get_value(run_as_writer(find_snapshot(*writer_, kRootVolumeId, name)));
  }
  Result<Buffer> read_snapshot_file(SnapshotKey snapshot, const std::string& name) {
    const SnapshotReader reader(*writer_);
    return run_as_writer(reader.read_file({snapshot, files_.at(name).handle.inode_id}, 0, 1 << 20));
  }

  // Stores a file in kAdded, and overwrites it after a snapshot.
  void check_added_partition() {
    write_segment(kAdded, {{"new", kAdded}});
    const std::string old_contents = files_.at("new").contents;
    const SnapshotKey snapshot = take_snapshot("later");
    write_file("new", 0, 100);
    EXPECT_TRUE(get_value(read_snapshot_file(snapshot, "new")).get_view() == old_contents);
    EXPECT_TRUE(are_files_intact());
    EXPECT_THAT(check_consistency().problems, IsEmpty());
  }
};

TEST_F(PartitionAdditionTest, OwnerWithAnOldMapKeepsASegmentOfTheAddedPartition) {
  start_cluster(kShardCount);
  freeze_member_maps(1);
  add_partition();
  close_open_segments();
  const SegmentId segment_id = write_segment(1, {{"file", kAdded}});
  close_open_segments();
  simulator_.run_for(15s);
  EXPECT_TRUE(find_record(segment_id));
  EXPECT_TRUE(are_files_intact());

  freeze_member_maps(1);
  remove_file("file");
  EXPECT_TRUE(wait_for_deletion(segment_id));
}

TEST_F(PartitionAdditionTest, BackfillWaitContinuesWithAnAddedPartition) {
  start_cluster(kShardCount);
  crash_nodes({options_.metadata_node_count});
  append_to_file("file", 100'000);
  std::optional<Result<void>> result;
  TaskScope scope(simulator_.get_host("administrator"));
  scope.spawn(detail::store_result(
      quorumfs::wait_for_backfill(*group_client_, get_view(), simulator_.get_time() + 10min,
                                  [](const BackfillProgress&) {}),
      result));
  simulator_.run_for(10s);
  add_partition();
  simulator_.run_for(5s);
  ASSERT_FALSE(result);
  start_nodes({options_.metadata_node_count});
  ASSERT_TRUE(wait_until([&] { return result.has_value(); }, 1min));
  EXPECT_TRUE(is_ok(*result));
}

TEST_F(PartitionAdditionTest, EarlierBackupRetainsNoSegmentOfAnAddedPartition) {
  options_.node.controller.epoch_interval = 100h;
  start_cluster(kShardCount);
  get_value(write_backup_file("backup"));
  add_partition();
  const SegmentId segment_id = write_segment(kAdded, {{"file", kAdded}});
  remove_file("file");
  close_open_segments();
  EXPECT_TRUE(wait_for_deletion(segment_id));
}

TEST_F(PartitionAdditionTest, AddedPartitionRefersToNoEarlierSegment) {
  options_.node.controller.epoch_interval = 100h;
  options_.node.maintenance.commit_grace_period = 1h;
  start_cluster(kShardCount);
  const Epoch old_epoch = get_view().get_map()->epoch();
  append_to_file("old", 100);
  add_partition();
  EXPECT_GE(call_group(kAdded, kGetPartitionStatistics).commit_watermark(), old_epoch + 2);
  create_file_in_partition("new", kAdded);
  append_to_file("new", 100);
  EXPECT_GE(get_segment_epoch(get_inspection("new").extents.at(0).segment_id()), old_epoch + 2);
  EXPECT_LE(files_.at("new").handle.inode_id, UINT32_MAX);
}

TEST_F(PartitionAdditionTest, ClientAndLeaderWithOldMapsWaitForTheNewOne) {
  start_cluster(kShardCount);
  create_file_in_partition("old", 1);
  const std::unique_ptr<Client> client = cluster_->connect_client("writer");
  const auto freeze_maps = [&] {
    freeze_member_maps(1);
    freeze_map(client->get_cluster_view());
  };
  freeze_maps();
  add_partition();
  create_file_in_partition("new", kAdded);
  const auto get_usage = [&](Client& caller) { return get_volume_usage(caller, "/", false); };
  const UsageCounters expected_usage = get_value(run_as_writer(get_usage(*writer_))).total;

  simulator_.schedule_event(simulator_.get_time() + 300ms, freeze_maps);
  std::optional<Result<VolumeUsage>> usage;
  TaskScope scope(client->get_runtime());
  scope.spawn(detail::store_result(get_usage(*client), usage));
  EXPECT_TRUE(is_ok(run_as_writer(writer_->create_hard_link(
      files_.at("new").handle.inode_id, files_.at("old").directory_id, "link"))));
  ASSERT_TRUE(wait_until([&] { return usage.has_value(); }, 1min));
  EXPECT_EQ(get_value(*usage).total.inode_count, expected_usage.inode_count);
}

TEST_F(PartitionAdditionTest, ClientWithAnOldMapFindsChangesInTheAddedPartition) {
  start_cluster(kShardCount);
  const std::unique_ptr<Client> client = cluster_->connect_client("writer");
  freeze_map(client->get_cluster_view());
  add_partition();
  create_file_in_partition("new", kAdded);
  const SnapshotId old_id = take_snapshot("old").snapshot_id;
  append_to_file("new", 100);
  const SnapshotPair snapshots{kRootVolumeId, old_id, take_snapshot("new").snapshot_id};
  simulator_.schedule_event(simulator_.get_time() + 300ms,
                            [&] { freeze_map(client->get_cluster_view()); });
  EXPECT_EQ(get_value(run_as_writer(compare_snapshots(*client, snapshots))).list_changes().size(),
            1);
}

TEST_F(PartitionAdditionTest, AddedPartitionHasEarlierSnapshotsAndQuotas) {
  start_cluster(kShardCount);
  const SnapshotKey snapshot = take_snapshot("earlier");
  get_value(run_as_writer(set_volume_limits(*writer_, "/", {}, 2 * kFileBytes, {})));
  add_partition();
  check_added_partition();
  EXPECT_TRUE(is_error(read_snapshot_file(snapshot, "new"), ErrorCode::kNotFound));
  append_to_file("new", 2 * kFileBytes);
  simulator_.run_for(3s);
  EXPECT_TRUE(is_error(run_as_writer(writer_->write_file(files_.at("new").handle, kAppendOffset,
                                                         Buffer::copy_from("x"))),
                       ErrorCode::kQuotaExceeded));
}

TEST_F(PartitionAdditionTest, AdditionOutlastsItsFounderAndTheControllersLeader) {
  options_.node.controller.dead_timeout = 10s;
  start_cluster(kShardCount);
  const int leader_index = get_leader_index(kControllerGroupId);
  const uint64_t request_id = get_value(start_addition());
  ASSERT_TRUE(simulator_.run_until([&] { return !list_new_lineage_nodes(kAdded).empty(); }, 1min));
  crash_nodes({leader_index, list_new_lineage_nodes(kAdded).front()});
  wait_for_addition(request_id);
  EXPECT_EQ(call_group(kAdded, kReplaceVoter).membership().voter_ids_size(), kVoterCount);
  check_added_partition();
}

TEST_F(PartitionAdditionTest, PendingAdditionAllowsBackupRestoreAndReclamation) {
  options_.metadata_node_count = kVoterCount;
  start_cluster(kShardCount);
  const uint64_t request_id = get_value(start_addition());
  crash_nodes({0});
  ASSERT_TRUE(wait_until([&] { return !is_group_starting(*get_view().get_map(), kAdded); }, 1min));
  EXPECT_TRUE(is_error(start_addition(), ErrorCode::kBusy));
  take_snapshot("earlier");
  const SegmentId segment_id = write_marked_segment(0, {{"removed", 1}});
  remove_file("removed");
  EXPECT_TRUE(wait_for_deletion(segment_id));
  for (const char* name : {"a", "b", "c"})
    EXPECT_NE(get_inode_partition(create_file(name).inode_id), kAdded);
  ASSERT_TRUE(is_ok(write_backup_file("backup")));
  ASSERT_TRUE(is_ok(run_as_administrator(start_restore("backup"))));

  start_nodes({0});
  wait_for_addition(request_id);
  check_added_partition();
  simulator_.run_for(11s);
  EXPECT_FALSE(get_snapshot_record("earlier").is_damaged());
}

TEST_F(PartitionAdditionTest, RestoreOfAnEarlierBackupEmptiesTheAddedPartition) {
  start_cluster(kShardCount);
  write_segment(0, {{"old", 1}});
  take_snapshot("earlier");
  const auto backed_up_files = files_;
  ASSERT_TRUE(is_ok(write_backup_file("backup")));
  add_partition();
  const SegmentId segment_id = write_segment(kAdded, {{"discarded", kAdded}});
  const FileHandle discarded_file = files_.at("discarded").handle;
  take_snapshot("discarded");

  ASSERT_TRUE(is_ok(run_as_administrator(start_restore("backup"))));
  files_ = backed_up_files;
  EXPECT_FALSE(find_record(segment_id));
  check_added_partition();
  EXPECT_GT(files_.at("new").handle.inode_id, discarded_file.inode_id);
  EXPECT_TRUE(
      is_error(run_as_writer(writer_->write_file(discarded_file, 0, Buffer::copy_from("x"))),
               ErrorCode::kFileGone));
  simulator_.run_for(11s);
  EXPECT_FALSE(get_snapshot_record("earlier").is_damaged());
  EXPECT_EQ(get_value(run_as_writer(list_snapshots(*writer_, kRootVolumeId))).snapshots_size(), 2);
}

TEST_F(PartitionAdditionTest, AddedPartitionIsBackedUpAndRecovered) {
  start_cluster(kShardCount);
  ASSERT_TRUE(is_ok(write_backup_file("base")));
  add_partition();
  write_segment(kAdded, {{"file", kAdded}});
  const auto backed_up_files = files_;
  ASSERT_TRUE(is_ok(write_backup_file("backup", "base")));
  std::vector<int> lost_indexes = list_member_indexes(kAdded);
  lost_indexes.resize(5);
  crash_nodes(lost_indexes);
  simulator_.run_for(6s);
  ASSERT_TRUE(is_ok(run_as_administrator(recover_partition(get_admin(), kAdded, false))));
  EXPECT_TRUE(is_error(start_addition(), ErrorCode::kBusy));
  ASSERT_TRUE(is_ok(run_as_administrator(repair_link_counts(get_admin(), kAdded))));
  check_added_partition();
  remove_file("file");
  ASSERT_TRUE(is_ok(run_as_administrator(start_restore("backup"))));
  files_ = backed_up_files;
  EXPECT_TRUE(are_files_intact());
}

TEST_F(PartitionAdditionTest, InvalidRequestsChangeNothing) {
  options_.metadata_node_count = kVoterCount;
  start_cluster(kShardCount);
  EXPECT_TRUE(is_error(start_addition(0), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(is_error(start_addition(kMaxPartitionCount - 1), ErrorCode::kTooLarge));
  EXPECT_TRUE(is_error(start_addition(UINT32_MAX), ErrorCode::kTooLarge));
  crash_nodes({0});
  simulator_.run_for(8s);
  EXPECT_TRUE(is_error(start_addition(), ErrorCode::kBusy));
  EXPECT_EQ(get_view().get_map()->partition_count(), kPartitionCount);
}

TEST_F(PartitionAdditionTest, AdditionNeedsAFinalizedUpgrade) {
  options_.node.max_feature_version = 1;
  start_cluster(kShardCount);
  EXPECT_TRUE(is_error(start_addition(), ErrorCode::kNotSupported));
}

}  // namespace
}  // namespace quorumfs
