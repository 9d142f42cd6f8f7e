// Which partitions a mark asks, and what is reclaimed while one of them is unavailable.
#include <gmock/gmock.h>

#include "maintenance/operations/backup_references.h"
#include "metadata/segments/segment_service.h"
#include "protocol/controller_methods.h"
#include "protocol/metadata_methods.h"
#include "protocol/replication_methods.h"
#include "protocol/segment_methods.h"
#include "simulation/maintenance/separate_groups_fixture.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;

constexpr PartitionId kOwner = 0;
constexpr PartitionId kOther = 1;

class MarkingTest : public SeparateGroupsFixture {
 protected:
  // Leaves the state of a rollback that has returned a removed file of kOther.
  SegmentId write_segment_with_obsolete_partitions(bool is_retained = false) {
    const SegmentId segment_id = write_marked_segment(kOwner, {{"returned", kOther}});
    const proto::SegmentRecord record = find_record(segment_id).value();
    proto::SegmentUpdate update = make_segment_update(segment_id);
    update.mutable_record_usage()->set_live_bytes(is_retained ? 0 : record.live_bytes());
    auto& partitions = *update.mutable_record_usage()->mutable_referring_partitions();
    partitions.set_watermark(record.referring_partitions().watermark());
    partitions.add_partition_ids(kOwner);
    const int leader_index = get_leader_index(kOwner);
    get_value(simulator_.run_task(
        cluster_->get_host(leader_index),
        propose_segment_updates(
            *cluster_->find_node(leader_index)->find_group_host()->find_replica(kOwner), {update},
            simulator_.get_time() + 5s)));
    return segment_id;
  }
};

class MarkingWithoutCompactionTest : public MarkingTest {
 protected:
  void SetUp() override {
    MarkingTest::SetUp();
    options_.node.maintenance.is_compaction_enabled = false;
    start_cluster(14);
  }

  // Starts a rollback epoch, as both a restore and a recovery do.
  void announce_rollback() {
    for (const bool is_suspended : {true, false}) {
      proto::SuspendPartitionsRequest request;
      request.set_is_suspended(is_suspended);
      call_group(kControllerGroupId, kSuspendPartitions, request);
    }
  }
};

TEST_F(MarkingWithoutCompactionTest, PartitionLeavesTheRecordWithItsLastReference) {
  const SegmentId segment_id =
      write_marked_segment(kOwner, {{"kept", kOwner}, {"removed", kOther}});
  const auto get_partition_ids = [&] {
    return find_record(segment_id).value().referring_partitions().partition_ids();
  };
  EXPECT_THAT(get_partition_ids(), ElementsAre(kOwner, kOther));
  remove_file("removed");
  simulator_.run_for(20s);
  EXPECT_THAT(get_partition_ids(), ElementsAre(kOwner));
}

TEST_F(MarkingWithoutCompactionTest,
       NewLeaderDeletesOnlySegmentsThatAnUnavailablePartitionCannotReferTo) {
  const SegmentId shared_id = write_marked_segment(kOwner, {{"kept", kOther}, {"first", kOwner}});
  const SegmentId private_id = write_marked_segment(kOwner, {{"second", kOwner}});
  const SegmentId unmarked_id = write_segment(kOwner, {{"recent", kOther}});
  const std::vector<int> crashed_nodes = crash_partition(kOther);
  crash_nodes({get_leader_index(kOwner)});
  remove_file("first");
  remove_file("second");

  EXPECT_TRUE(wait_for_deletion(private_id));
  simulator_.run_for(30s);
  EXPECT_TRUE(find_record(shared_id));
  EXPECT_TRUE(find_record(unmarked_id));
  start_nodes(crashed_nodes);
  get_leader_index(kOther);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(MarkingWithoutCompactionTest, HintForAnUnavailableOwnerIsKeptAndDelaysNoOther) {
  const SegmentId unavailable_id = write_marked_segment(kOther, {{"first", kOwner}});
  const SegmentId available_id = write_marked_segment(kOwner, {{"second", kOwner}});
  const std::vector<int> crashed_nodes = crash_partition(kOther);
  remove_file("first");
  remove_file("second");
  EXPECT_TRUE(wait_for_deletion(available_id));
  simulator_.run_for(15s);
  proto::ListHintsRequest request;
  request.set_segment_epoch_limit(get_view().get_map()->epoch());
  request.set_segment_limit(1);
  std::vector<SegmentId> hinted_ids;
  for (proto::HintList page;
       !(page = call_group(kOwner, kListHints, request)).segments().empty();) {
    const SegmentId segment_id = page.segments(0).segment_id();
    ASSERT_THAT(hinted_ids, testing::Not(testing::Contains(segment_id)));
    hinted_ids.push_back(segment_id);
    request.set_start_segment_id(segment_id + 1);
    EXPECT_EQ(get_segment_owner(segment_id), kOther);
  }
  EXPECT_THAT(hinted_ids, testing::Contains(unavailable_id));

  start_nodes(crashed_nodes);
  get_leader_index(kOther);
  EXPECT_TRUE(wait_for_deletion(unavailable_id));
}

TEST_F(MarkingTest, CompactionSkipsOnlySegmentsOfAnUnavailablePartition) {
  start_cluster(14);
  const SegmentId shared_id =
      write_marked_segment(kOwner, {{"remote", kOther}, {"unmoved", kOwner}, {"first", kOwner}});
  const SegmentId private_id =
      write_marked_segment(kOwner, {{"moved", kOwner}, {"second", kOwner}});
  const std::vector<int> crashed_nodes = crash_partition(kOther);
  const int old_leader_index = get_leader_index(kOwner);
  crash_nodes({old_leader_index});
  ASSERT_NE(get_leader_index(kOwner), old_leader_index);
  // Compaction needs all voters.
  start_nodes({old_leader_index});
  proto::ReportDamageRequest request;
  request.add_segment_ids(shared_id);
  request.set_needs_rewrite(true);
  call_group(kOwner, kReportDamage, request);
  remove_file("second");

  EXPECT_TRUE(wait_for_deletion(private_id));
  EXPECT_EQ(get_metric("compaction_written_bytes_total"), kFileBytes);
  start_nodes(crashed_nodes);
  get_leader_index(kOther);
  EXPECT_TRUE(wait_for_deletion(shared_id));
  EXPECT_TRUE(are_files_intact());
}

TEST_F(MarkingWithoutCompactionTest, ReferenceThatARecoveryReturnsKeepsItsSegment) {
  const SegmentId segment_id = write_segment_with_obsolete_partitions();
  announce_rollback();
  simulator_.run_for(20s);
  request_mark(segment_id);
  simulator_.run_for(5s);
  ASSERT_TRUE(are_files_intact());
  EXPECT_THAT(find_record(segment_id).value().referring_partitions().partition_ids(),
              ElementsAre(kOther));
}

TEST_F(MarkingWithoutCompactionTest, ReferenceThatARestoreReturnsSurvivesALeaderWithAStaleMap) {
  const SegmentId segment_id = write_segment_with_obsolete_partitions();
  // A view ignores maps with a lower version than its own.
  ClusterView& leader_view = cluster_->find_node(get_leader_index(kOwner))->get_cluster_view();
  proto::ClusterMap stale_map = *leader_view.get_map();
  stale_map.set_version(stale_map.version() + 1000);
  leader_view.update_map(stale_map);
  announce_rollback();
  request_mark(segment_id);
  simulator_.run_for(10s);
  ASSERT_EQ(leader_view.get_map()->rollback_epoch(), 0);
  EXPECT_TRUE(are_files_intact());
}

// A rollback has returned a file whose segment is retained for backup 1.
class ReturnedFileBackupTest : public MarkingWithoutCompactionTest {
 protected:
  void SetUp() override {
    MarkingWithoutCompactionTest::SetUp();
    retain_backup(1, 5min);
    segment_id_ = write_segment_with_obsolete_partitions(/*is_retained=*/true);
    request_mark(segment_id_);
    // Advances the retention clock.
    simulator_.run_for(10s);
  }

  void retain_backup(uint64_t backup_id, Duration duration) {
    proto::RetainDataRequest request;
    request.set_backup_id(backup_id);
    request.set_duration_seconds(duration / 1s);
    call_group(kControllerGroupId, kRetainData, request);
  }

  void back_up_and_remove_file() {
    retain_backup(2, 5min);
    remove_file("returned");
    // A removed file keeps its references for some seconds.
    simulator_.run_for(15s);
  }

  Result<void> check_backup_references() {
    BackupReferences check;
    for (const PartitionId id : {kOwner, kOther}) {
      proto::ReadSnapshotRequest request;
      request.set_group_id(id);
      const proto::ReadSnapshotResponse response =
          get_value(run_as_administrator(administrator_->get_rpc_client().call(
              get_view().find_peer(get_node_id(get_leader_index(id))).value(), kReadSnapshot,
              request, simulator_.get_time() + 5s)));
      EXPECT_TRUE(response.next_key().empty());
      proto::KeyValueRecordList page;
      EXPECT_TRUE(page.ParseFromString(response.encoded_records()));
      check.add_page(page.records());
    }
    return check.check_references();
  }

  bool is_segment_kept_by_second_backup() {
    retain_backup(1, 0s);
    return !wait_for_deletion(segment_id_);
  }

  SegmentId segment_id_ = 0;
};

TEST_F(ReturnedFileBackupTest, BackupAfterTheNextMarkKeepsItsData) {
  announce_rollback();
  simulator_.run_for(20s);
  back_up_and_remove_file();
  EXPECT_TRUE(is_segment_kept_by_second_backup());
  retain_backup(2, 0s);
  EXPECT_TRUE(wait_for_deletion(segment_id_));
}

TEST_F(ReturnedFileBackupTest, BackupIsRefusedUntilTheNextMark) {
  EXPECT_TRUE(has_error(check_backup_references(), ErrorCode::kConflict));
  announce_rollback();
  simulator_.run_for(20s);
  EXPECT_TRUE(is_ok(check_backup_references()));
  back_up_and_remove_file();
  ASSERT_TRUE(wait_until([&] { return find_record(segment_id_).value().is_retained(); }, 1min));
  EXPECT_TRUE(is_ok(check_backup_references()));
}

}  // namespace
}  // namespace quorumfs
