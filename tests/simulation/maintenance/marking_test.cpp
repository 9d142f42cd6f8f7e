// Which partitions a mark asks, and what is reclaimed while one of them is unavailable.
#include <gmock/gmock.h>

#include "maintenance/operations/backup_references.h"
#include "metadata/segments/segment_service.h"
#include "protocol/controller_methods.h"
#include "protocol/metadata_methods.h"
#include "protocol/replication_methods.h"
#include "protocol/segment_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;

constexpr PartitionId kOwner = 0;
constexpr PartitionId kOther = 1;

class MarkingTest : public MaintenanceFixture {
 protected:
  void SetUp() override {
    shorten_reclamation_delays();
    // The two partitions and the controller have no node in common.
    options_.metadata_node_count = 3 * kVoterCount;
  }

  // Returns a new segment of `owner` that holds only `partitions_by_name`, after its first mark.
  SegmentId write_marked_segment(PartitionId owner,
                                 const std::map<std::string, PartitionId>& partitions_by_name) {
    const SegmentId segment_id = write_segment(owner, partitions_by_name);
    EXPECT_TRUE(wait_until(
        [&] {
          const proto::SegmentRecord record = find_record(segment_id).value();
          return record.is_sealed() &&
                 record.live_bytes() == partitions_by_name.size() * kFileBytes;
        },
        1min));
    return segment_id;
  }

  SegmentId write_segment(PartitionId owner,
                          const std::map<std::string, PartitionId>& partitions_by_name) {
    for (const auto& [name, partition_id] : partitions_by_name) {
      do {
        const std::string directory_name = std::to_string(++directory_count_);
        create_file(directory_name);
        files_[name] = files_.extract(directory_name).mapped();
      } while (get_inode_partition(files_[name].handle.inode_id) != partition_id);
    }
    while (true) {
      writer_ = cluster_->connect_client("writer");
      std::set<SegmentId> segment_ids;
      for (const auto& [name, partition_id] : partitions_by_name) {
        write_file(name, 0, kFileBytes);
        segment_ids.insert(get_inspection(name).extents.at(0).segment_id());
      }
      if (segment_ids.size() == 1 && get_segment_owner(*segment_ids.begin()) == owner)
        return *segment_ids.begin();
    }
  }

  std::optional<proto::SegmentRecord> find_record(SegmentId segment_id) {
    proto::ScanSegmentsRequest request;
    request.set_start_segment_id(segment_id);
    const auto page = call_group(get_segment_owner(segment_id), kScanSegments, request);
    if (page.segments().empty() || page.segments(0).layout().segment_id() != segment_id)
      return std::nullopt;
    return page.segments(0);
  }

  bool wait_for_deletion(SegmentId segment_id) {
    return wait_until([&] { return !find_record(segment_id); }, 1min);
  }

  void request_mark(SegmentId segment_id) {
    proto::ReportLostReferencesRequest request;
    request.add_segment_ids(segment_id);
    call_group(get_segment_owner(segment_id), kReportLostReferences, request);
  }

  // Returns the indexes of the crashed nodes.
  std::vector<int> crash_partition(PartitionId partition_id) {
    const auto member_ids =
        get_view().get_map()->groups(static_cast<int>(partition_id)).member_ids();
    std::vector<int> indexes;
    for (int i = 0; i < options_.metadata_node_count; ++i) {
      if (std::ranges::count(member_ids, get_node_id(i)) > 0) indexes.push_back(i);
    }
    crash_nodes(indexes);
    return indexes;
  }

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

  static constexpr size_t kFileBytes = 50'000;
  int directory_count_ = 0;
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
  crash_nodes({get_leader_index(kOwner)});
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
