// `admin recover` from lagging voters, and `admin restore`, with the procedures of src/admin.
#include <gmock/gmock.h>

#include "admin/procedure_resumer.h"
#include "admin/recovery/group_recovery.h"
#include "admin/recovery/link_count_repair.h"
#include "client/sessions/file_watcher.h"
#include "cluster/namespace_repair_state.h"
#include "protocol/replication_methods.h"
#include "simulation/maintenance/administration_fixture.h"
#include "support/lease_holder.h"

namespace quorumfs {
namespace {

constexpr PartitionId kHealthy = 0;
constexpr PartitionId kRecovered = 1;

class RecoveryTest : public AdministrationFixture {
 protected:
  // Selects four followers of kRecovered as the voters that will lag and survive.
  void start_cluster_and_select_voters() {
    start_cluster(kShardCount);
    lost_indexes_ = list_member_indexes(kRecovered);
    const int leader_index = get_leader_index(kRecovered);
    std::erase_if(lost_indexes_, [&](int index) {
      if (index == leader_index || lagging_indexes_.size() == 4) return false;
      lagging_indexes_.push_back(index);
      return true;
    });
  }

  // Leaves the namespace repair pending, like a command that is interrupted.
  void recover_from_lagging_voters() {
    crash_nodes(lost_indexes_);
    start_nodes(lagging_indexes_);
    simulator_.run_for(6s);
    ASSERT_TRUE(is_ok(run_as_administrator(
        recover_partition(get_admin(), kRecovered, /*discards_unresponsive_members=*/true))));
  }

  // Returns a file with the second name "/link", whose link count the recovery has undone.
  FileHandle undo_link_count() {
    write_segment(kHealthy, {{"file", kRecovered}});
    const FileHandle file = files_.at("file").handle;
    simulator_.run_for(1s);
    crash_nodes(lagging_indexes_);
    get_value(run_as_writer(writer_->create_hard_link(file.inode_id, kRootInodeId, "link")));
    recover_from_lagging_voters();
    return file;
  }

  void start_cluster_without_spare_voters() {
    options_.partition_count = 8;
    // No other node can replace the members that are down.
    options_.metadata_node_count = kVoterCount;
    start_cluster_and_select_voters();
  }

  // kRecovered stays read-only until `lost_indexes_` return.
  void recover_as_read_only() {
    crash_nodes(lagging_indexes_);
    crash_nodes(lost_indexes_);
    start_nodes(lagging_indexes_);
    simulator_.run_for(2s);
    ASSERT_TRUE(is_ok(run_as_administrator(recover_controller(get_admin(), ""))));
    simulator_.run_for(6s);
    ASSERT_TRUE(is_ok(run_as_administrator(recover_partition(get_admin(), kRecovered, true))));
    simulator_.run_for(5s);
  }

  bool has_pending_repair() { return is_repair_pending(get_view().get_map()->namespace_repair()); }

  std::vector<int> lagging_indexes_;
  std::vector<int> lost_indexes_;
};

enum class Rewrite { kCompaction, kMerge };
enum class Lag { kDown, kHungDisk };

class SwapRecoveryTest : public RecoveryTest,
                         public testing::WithParamInterface<std::tuple<Rewrite, Lag>> {
 protected:
  // Makes a rewrite of "kept" due, and has four voters lag.
  void SetUp() override {
    RecoveryTest::SetUp();
    const auto [rewrite, lag] = GetParam();
    start_cluster_and_select_voters();
    if (rewrite == Rewrite::kCompaction) {
      write_marked_segment(kHealthy, {{"kept", kRecovered}, {"removed", kHealthy}});
      remove_file("removed");
    } else {
      create_file_in_partition("kept", kRecovered);
      append_to_file("kept", 100, 32);
    }
    old_segment_id_ = get_segment_id();
    simulator_.run_for(500ms);
    if (lag == Lag::kHungDisk) {
      set_lagging_disks_hung(true);
    } else {
      crash_nodes(lagging_indexes_);
    }
    simulator_.run_for(50s);
    ASSERT_NE(get_segment_id(), old_segment_id_);
    if (lag == Lag::kHungDisk) {
      crash_nodes(lagging_indexes_);
      set_lagging_disks_hung(false);
    }
  }

  SegmentId get_segment_id() { return get_inspection("kept").extents.at(0).segment_id(); }

  void set_lagging_disks_hung(bool is_hung) {
    for (const int index : lagging_indexes_) cluster_->get_host(index).get_disk().set_hung(is_hung);
  }

  SegmentId old_segment_id_ = 0;
};

TEST_P(SwapRecoveryTest, UnchangedFileSurvivesARecoveryFromTheLaggingVoters) {
  recover_from_lagging_voters();
  EXPECT_TRUE(are_files_intact());
  EXPECT_TRUE(wait_for_deletion(old_segment_id_));
  EXPECT_TRUE(are_files_intact());
}

TEST_P(SwapRecoveryTest, OnlyTheOldSegmentWaitsForTheLaggingVoters) {
  const SegmentId deleted_id = write_marked_segment(kHealthy, {{"deleted", kRecovered}});
  remove_file("deleted");
  EXPECT_TRUE(wait_for_deletion(deleted_id));
  EXPECT_TRUE(find_record(old_segment_id_));
  start_nodes(lagging_indexes_);
  EXPECT_TRUE(wait_for_deletion(old_segment_id_));
  EXPECT_TRUE(are_files_intact());
}

TEST_P(SwapRecoveryTest, OnlyRepairStartsFurtherSwaps) {
  const SegmentId sparse_id =
      write_marked_segment(kHealthy, {{"sparse", kRecovered}, {"deleted", kHealthy}});
  remove_file("deleted");
  create_file_in_partition("log", kRecovered);
  append_to_file("log", 100, 32);
  const double rewritten_bytes = get_metric("compaction_written_bytes_total");
  simulator_.run_for(30s);
  EXPECT_EQ(get_metric("compaction_written_bytes_total"), rewritten_bytes);

  proto::ReportDamageRequest request;
  request.add_segment_ids(sparse_id);
  request.set_needs_rewrite(true);
  call_group(kHealthy, kReportDamage, request);
  simulator_.run_for(50s);
  EXPECT_NE(get_inspection("sparse").extents.at(0).segment_id(), sparse_id);
  EXPECT_TRUE(find_record(sparse_id));
}

TEST_P(SwapRecoveryTest, ReclamationRunReplacesTheVotersThatAreDown) {
  ASSERT_TRUE(is_ok(run_reclamation()));
  EXPECT_FALSE(find_record(old_segment_id_));
  EXPECT_TRUE(are_files_intact());
}

INSTANTIATE_TEST_SUITE_P(, SwapRecoveryTest,
                         testing::Combine(testing::Values(Rewrite::kCompaction, Rewrite::kMerge),
                                          testing::Values(Lag::kDown, Lag::kHungDisk)));

class LostRecordTest : public RecoveryTest {
 protected:
  void SetUp() override {
    RecoveryTest::SetUp();
    // Neither a periodic sweep nor a regular epoch occurs.
    options_.node.maintenance.reclamation_interval = 100h;
    options_.node.maintenance.commit_grace_period = 1h;
    options_.node.controller.epoch_interval = 100h;
    start_cluster_and_select_voters();
    crash_nodes(lagging_indexes_);
    segment_id_ = write_segment(kRecovered, {{"file", kHealthy}});
  }

  bool is_segment_closed() {
    return get_segment_epoch(segment_id_) <
           call_group(kHealthy, kGetPartitionStatistics).commit_watermark();
  }

  SegmentId segment_id_ = 0;
};

TEST_F(LostRecordTest, RecoveryClosesAndAdoptsTheSegmentWithOnlyTenStorageNodes) {
  std::vector<int> stopped_indexes = get_shard_nodes("file");
  stopped_indexes.resize(4);
  crash_nodes(stopped_indexes);
  recover_from_lagging_voters();
  EXPECT_TRUE(find_record(segment_id_));
  EXPECT_TRUE(is_segment_closed());
  ASSERT_TRUE(are_files_intact());

  start_nodes(stopped_indexes);
  ASSERT_TRUE(is_ok(wait_for_backfill(2min)));
  const std::vector<int> shard_nodes = get_shard_nodes("file");
  crash_nodes({shard_nodes.end() - 4, shard_nodes.end()});
  EXPECT_TRUE(are_files_intact());
}

TEST_F(LostRecordTest, SegmentIsAdoptedWhileTheReferringPartitionIsUnavailable) {
  const std::vector<int> stopped_indexes = crash_partition(kHealthy);
  recover_from_lagging_voters();
  EXPECT_TRUE(find_record(segment_id_));
  start_nodes(stopped_indexes);
  EXPECT_TRUE(are_files_intact());
  EXPECT_TRUE(wait_until([&] { return is_segment_closed(); }, 20s));
}

TEST_F(LostRecordTest, SegmentThatOnlyABackupNeedsIsAdopted) {
  create_backup();
  remove_file("file");
  // A removed file keeps its references for some seconds.
  simulator_.run_for(15s);
  recover_from_lagging_voters();
  EXPECT_TRUE(are_backups_intact());
}

TEST_F(RecoveryTest, MembersThatReturnArePromotedWithoutThePeriodicAudit) {
  start_cluster_without_spare_voters();
  lagging_indexes_.push_back(lost_indexes_.back());
  lost_indexes_.pop_back();
  recover_as_read_only();
  start_nodes(lost_indexes_);
  EXPECT_TRUE(wait_until(
      [&] { return call_group(kRecovered, kCheckReplication).voter_count() == kVoterCount; }, 15s));
}

TEST_F(RecoveryTest, FileOfAReadOnlyPartitionIsWatchedAtOnce) {
  struct CountingObserver final : FileWatcher::Observer {
    Task<void> handle_registration(const proto::WatchedFileState&) override { co_return; }
    Task<void> handle_change(const proto::WatchNotification&) override {
      ++change_count;
      co_return;
    }
    int change_count = 0;
  };
  start_cluster_without_spare_voters();
  create_file_in_partition("file", kRecovered);
  const FileHandle file = files_.at("file").handle;
  simulator_.run_for(1s);
  recover_as_read_only();
  ASSERT_FALSE(run_as_writer(writer_->set_attributes(file, {.size = 1})));
  FileWatcher watcher(*administrator_);
  const auto observer = std::make_shared<CountingObserver>();
  const TimePoint start_time = simulator_.get_time();
  ASSERT_TRUE(is_ok(run_as_administrator(watcher.watch_file(file, observer))));
  EXPECT_LT(simulator_.get_time(), start_time + 2s);
  start_nodes(lost_indexes_);
  ASSERT_TRUE(wait_until(
      [&] { return run_as_writer(writer_->set_attributes(file, {.size = 2})).has_value(); }, 1min));
  EXPECT_GT(observer->change_count, 0);
}

TEST_F(RecoveryTest, ControllerFinishesTheRepairOfAnInterruptedCommand) {
  start_cluster_and_select_voters();
  const FileHandle file = undo_link_count();
  EXPECT_TRUE(
      is_error(run_as_writer(writer_->remove_file(kRootInodeId, "link")), ErrorCode::kBusy));
  const std::vector<int> stopped_indexes = crash_partition(kHealthy);
  simulator_.run_for(50s);
  crash_nodes({get_leader_index(kControllerGroupId)});
  EXPECT_TRUE(has_pending_repair());
  start_nodes(stopped_indexes);

  ASSERT_TRUE(wait_until([&] { return !has_pending_repair(); }, 45s));
  EXPECT_EQ(get_value(run_as_writer(writer_->get_attributes(file))).link_count, 2);
  EXPECT_TRUE(is_ok(run_as_writer(writer_->remove_file(kRootInodeId, "link"))));
  EXPECT_THAT(check_consistency().problems, testing::IsEmpty());
}

TEST_F(RecoveryTest, ControllerStartsTheLineageThatAnInterruptedCommandAnnounced) {
  start_cluster_and_select_voters();
  write_segment(kHealthy, {{"file", kRecovered}});
  simulator_.run_for(1s);
  crash_nodes(lost_indexes_);
  simulator_.run_for(6s);
  interrupt_command(recover_partition(get_admin(), kRecovered, false),
                    [&] { return has_pending_repair(); });
  ASSERT_THAT(list_new_lineage_nodes(kRecovered), testing::IsEmpty());
  ASSERT_TRUE(wait_until([&] { return !has_pending_repair(); }, 2min));
  append_to_file("file", 100);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(RecoveryTest, ControllerDoesNotReplaceALineageThatHasAcceptedChanges) {
  start_cluster_and_select_voters();
  undo_link_count();
  append_to_file("file", 100);
  const std::vector<int> stopped_indexes = list_new_lineage_nodes(kRecovered);
  const uint64_t lineage = get_view().find_group(kRecovered)->lineage();
  crash_nodes(stopped_indexes);
  start_nodes(lost_indexes_);
  simulator_.run_for(2 * ProcedureResumer::kTakeoverTimeout);
  EXPECT_EQ(get_view().find_group(kRecovered)->lineage(), lineage);
  start_nodes(stopped_indexes);
  simulator_.run_for(5s);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(RecoveryTest, ControllerLeavesTheRepairToARunningCommand) {
  start_cluster_and_select_voters();
  undo_link_count();
  const auto run_command = [&]() -> Task<void> {
    TaskScope scope(get_admin().runtime);
    scope.spawn(postpone_procedure_takeover(get_admin()));
    co_await get_admin().runtime.sleep_for(3 * ProcedureResumer::kTakeoverTimeout);
  };
  run_as_administrator(run_command());
  EXPECT_TRUE(has_pending_repair());
  EXPECT_TRUE(is_ok(run_as_administrator(repair_link_counts(get_admin(), kRecovered))));
  EXPECT_THAT(check_consistency().problems, testing::IsEmpty());
}

TEST_F(RecoveryTest, RestoreReturnsRemovedAndCompactedFiles) {
  start_cluster_and_select_voters();
  write_marked_segment(kHealthy, {{"kept", kRecovered}, {"removed", kHealthy}});
  const auto backed_up_files = files_;
  ASSERT_TRUE(is_ok(write_backup_file("backup")));
  remove_file("removed");
  EXPECT_TRUE(is_ok(run_reclamation()));
  EXPECT_TRUE(is_ok(run_as_administrator(start_restore("backup"))));
  files_ = backed_up_files;
  EXPECT_TRUE(are_files_intact());
  EXPECT_THAT(check_consistency().problems, testing::IsEmpty());
}

TEST_F(RecoveryTest, RestoreEndsTheLeaseOfAWatchThatItsBackupLacks) {
  start_cluster(kShardCount);
  create_file_in_partition("file", kRecovered);
  const FileHandle file = files_.at("file").handle;
  ASSERT_TRUE(is_ok(write_backup_file("backup")));
  const std::unique_ptr<Client> reader = cluster_->connect_client("reader");
  SimulatedHost& host = simulator_.get_host("reader");
  FileWatcher watcher(*reader);
  const auto holder = std::make_shared<LeaseHolder>(*reader, file);
  get_value(simulator_.run_task(host, watcher.watch_file(file, holder)));
  ASSERT_TRUE(simulator_.run_until([&] { return holder->has_lease(); }, 1s));
  // The reader reaches the partition only through relays.
  for (const int index : list_member_indexes(kRecovered))
    simulator_.block_both_directions("reader", cluster_->get_host(index).get_name());
  simulator_.run_for(1s);
  ASSERT_TRUE(holder->has_lease());
  ASSERT_TRUE(is_ok(run_as_administrator(start_restore("backup"))));
  holder->record_acknowledged_version(
      get_value(run_as_writer(writer_->set_attributes(file, {.size = 1}))).version);
  EXPECT_FALSE(simulator_.run_until([&] { return holder->has_lease(); }, 1s));
  simulator_.unblock_all_links();
  EXPECT_TRUE(simulator_.run_until([&] { return holder->has_lease(); }, 15s));
  holder->record_acknowledged_version(
      get_value(run_as_writer(writer_->set_attributes(file, {.size = 2}))).version);
}

enum class RestoreStep { kSuspended, kSwitchAnnounced, kPartitionSwitched };

class InterruptedRestoreTest : public RecoveryTest,
                               public testing::WithParamInterface<RestoreStep> {
 protected:
  bool is_suspended() { return get_view().get_map()->are_partitions_suspended(); }

  bool has_reached_step() {
    if (GetParam() == RestoreStep::kSuspended) return is_suspended();
    if (GetParam() == RestoreStep::kSwitchAnnounced)
      return get_view().find_group(0)->lineage() != 0;
    return !list_new_lineage_nodes(0).empty();
  }
};

TEST_P(InterruptedRestoreTest, NewLeaderOfTheControllerEndsTheSuspension) {
  start_cluster_and_select_voters();
  write_segment(kHealthy, {{"first", kRecovered}, {"second", kHealthy}});
  const auto backed_up_files = files_;
  ASSERT_TRUE(is_ok(write_backup_file("backup")));
  for (const char* name : {"first", "second"}) write_file(name, 0, 100);
  interrupt_command(start_restore("backup"), [&] { return has_reached_step(); });
  crash_nodes({get_leader_index(kControllerGroupId)});
  ASSERT_TRUE(is_suspended());
  ASSERT_TRUE(wait_until([&] { return !is_suspended(); }, 1min));
  if (GetParam() != RestoreStep::kSuspended) files_ = backed_up_files;
  append_to_file("third", 100);
  EXPECT_TRUE(are_files_intact());
  EXPECT_THAT(check_consistency().problems, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, InterruptedRestoreTest,
                         testing::Values(RestoreStep::kSuspended, RestoreStep::kSwitchAnnounced,
                                         RestoreStep::kPartitionSwitched));

}  // namespace
}  // namespace quorumfs
