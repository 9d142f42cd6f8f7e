// Data that only a retained backup refers to is repaired and reported like any other.
#include <gmock/gmock.h>

#include "maintenance/repair/fragment_prober.h"
#include "protocol/controller_methods.h"
#include "protocol/segment_methods.h"
#include "protocol/storage_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"
#include "support/disk_faults.h"
#include "support/fragment_faults.h"
#include "support/known_issue.h"

namespace quorumfs {
namespace {

class BackupRepairTest : public MaintenanceFixture {
 protected:
  // Returns the nodes of the segment.
  std::vector<int> start_with_retained_segment(int storage_node_count) {
    start_cluster(storage_node_count);
    append_to_file("file", 200'000);
    get_value(wait_for_backfill(1min));
    std::vector<int> nodes = get_shard_nodes("file");
    segment_id_ = get_inspection("file").extents[0].segment_id();
    create_backup();
    remove_file("file");
    get_value(run_reclamation());
    return nodes;
  }

  void delete_fragments(const std::vector<int>& nodes) {
    for (uint8_t i = 0; i < kShardCount; ++i) {
      proto::DeleteFragmentsRequest request;
      *request.add_fragments() = make_fragment_id(segment_id_, i);
      get_value(run_as_administrator(administrator_->get_rpc_client().call(
          *get_view().find_peer(get_node_id(nodes[i])), kDeleteFragments, request,
          simulator_.get_time() + 10s)));
    }
  }

  SegmentId segment_id_ = 0;
};

TEST_F(BackupRepairTest, WaitEndsOnlyOnceTheBackupHasAllShards) {
  const std::vector<int> nodes = start_with_retained_segment(kShardCount + 1);
  crash_nodes({nodes[0]});
  ASSERT_TRUE(is_ok(wait_for_backfill(1min)));
  crash_nodes({nodes.begin() + 1, nodes.begin() + 5});
  EXPECT_TRUE(are_backups_intact());
}

TEST_F(BackupRepairTest, OnlySpareNodeIsUsedAlthoughItWasRetiredForTheMissingShard) {
  const std::vector<int> nodes = start_with_retained_segment(kShardCount);
  add_nodes(1);
  crash_nodes({nodes[0]});
  ASSERT_TRUE(is_ok(wait_for_backfill(1min)));
  ASSERT_TRUE(wait_until([&] { return count_segments(nodes[0]) == 0; }, 7min));
  start_nodes({nodes[0]});
  crash_nodes({cluster_->get_node_count() - 1});
  ASSERT_TRUE(is_ok(wait_for_backfill(2min)));
  crash_nodes({nodes.end() - 4, nodes.end()});
  EXPECT_TRUE(are_backups_intact());
}

TEST_F(BackupRepairTest, UnreadableSectorIsRebuilt) {
  options_.node.storage.scrub_interval = 1min;
  const std::vector<int> nodes = start_with_retained_segment(kShardCount);
  SimulatedDisk& disk = cluster_->get_host(nodes[0]).get_disk();
  const std::string path = get_fragment_path({segment_id_, 0});
  flip_bit(disk, path, kPageLength);
  disk.fail_file_reads(path, kPageLength, 2 * kPageLength);
  ASSERT_TRUE(wait_until([&] { return get_metric("repair_rebuilt_bytes_total") > 0; }, 5min));
  // A device remaps the sector when it is written.
  disk.fail_file_reads(path, 0, 0);
  simulator_.run_for(20s);
  crash_nodes({nodes.end() - 4, nodes.end()});
  EXPECT_TRUE(are_backups_intact());
  EXPECT_EQ(get_metric("repair_rebuilt_bytes_total"), kBlockLength);
}

TEST_F(BackupRepairTest, UnsealedSegmentStaysOnItsNodesWhileAllAreDead) {
  start_cluster(2 * kShardCount);
  append_to_file("file", 200'000);
  get_value(wait_for_backfill(1min));
  const std::vector<int> nodes = get_shard_nodes("file");
  create_backup();
  remove_file("file");
  writer_.reset();
  crash_nodes(nodes);
  simulator_.run_for(8min);
  start_nodes(nodes);
  EXPECT_TRUE(is_ok(wait_for_backfill(1min)));
  simulator_.run_for(1min);
  EXPECT_TRUE(are_backups_intact());
  EXPECT_GT(count_segments(nodes[0]), 0);
}

TEST_F(BackupRepairTest, WaitEndsAfterEachOfManyFailuresWithOneSpareNode) {
  shorten_reclamation_delays();
  start_with_retained_segment(kShardCount + 1);
  append_to_file("live", 200'000);
  for (int round = 0; round < 25; ++round) {
    const int node = kMetadataNodeCount + static_cast<int>(simulator_.get_random_engine()() % 15);
    crash_nodes({node});
    ASSERT_TRUE(is_ok(wait_for_backfill(2min))) << "round " << round;
    start_nodes({node});
  }
  EXPECT_TRUE(are_files_intact());
  EXPECT_TRUE(are_backups_intact());
}

TEST_F(BackupRepairTest, LossIsReportedUntilTheReleaseAndNotForLaterBackups) {
  shorten_reclamation_delays();
  options_.node.maintenance.is_compaction_enabled = false;
  start_cluster(kShardCount);
  append_to_file("kept", 200'000);
  append_to_file("removed", 200'000, 4);
  simulator_.run_for(30s);
  const SegmentId segment_id = get_inspection("removed").extents[0].segment_id();
  ASSERT_EQ(get_inspection("kept").extents[0].segment_id(), segment_id);
  const std::vector<int> nodes = get_shard_nodes("kept");
  create_backup();
  remove_file("removed");
  simulator_.run_for(15s);
  for (uint8_t i = 0; i < 5; ++i) {
    truncate_file(cluster_->get_host(nodes[i]).get_disk(), get_fragment_path({segment_id, i}),
                  15 * kPageLength);
  }

  const Result<void> result = wait_for_backfill(30s);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("retained backup"));
  EXPECT_GT(get_status().unavailable_bytes(), 0);
  release_backups();
  simulator_.run_for(10s);
  create_backup();
  EXPECT_TRUE(is_ok(wait_for_backfill(30s)));
  EXPECT_TRUE(are_backups_intact());
}

// The backups of earlier releases share one retention, which a later backup may have extended after
// the segment was reclaimed. A restore then brings its record back.
TEST_F(BackupRepairTest, ReclaimedSegmentIsNoLossOfAVersion1Backup) {
  const std::vector<int> nodes = start_with_retained_segment(kShardCount);
  simulator_.run_for(30s);
  const uint64_t segment_count = count_segments(nodes[0]);
  delete_fragments(nodes);
  EXPECT_THAT(check_consistency().problems, testing::IsEmpty());
  EXPECT_TRUE(is_ok(wait_for_backfill(2min)));
  EXPECT_TRUE(wait_until([&] { return count_segments(nodes[0]) < segment_count; }, 2min));
}

// A restore or a recovery can lose a backup's scope, and return the records of the segments that
// the scope has freed.
class LostScopeTest : public BackupRepairTest {
 protected:
  void delete_retained_fragments(bool has_scope, int64_t creation_time_ns = 1) {
    start_cluster(kShardCount);
    append_to_file("file", 200'000);
    get_value(wait_for_backfill(1min));
    const std::vector<int> nodes = get_shard_nodes("file");
    segment_id_ = get_inspection("file").extents[0].segment_id();
    proto::RetainDataRequest request;
    request.set_backup_id(1);
    request.set_duration_seconds(24h / 1s);
    request.set_creation_time_ns(creation_time_ns);
    call_group(kControllerGroupId, kRetainData, request);
    proto::RetentionScope scope;
    scope.set_holder_id(request.backup_id());
    scope.add_first_segment_ids(segment_id_);
    scope.add_last_segment_ids(segment_id_);
    if (has_scope) call_group(get_segment_owner(segment_id_), kSetRetentionScope, scope);
    remove_file("file");
    get_value(run_reclamation());
    simulator_.run_for(30s);
    delete_fragments(nodes);
  }

  void expect_loss_reported() {
    const Result<void> result = wait_for_backfill(30s);
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, testing::HasSubstr("retained backup"));
    EXPECT_THAT(check_consistency().problems, testing::Not(testing::IsEmpty()));
  }
};

TEST_F(LostScopeTest, FreedSegmentIsNoLossOfABackupWithoutItsScope) {
  delete_retained_fragments(/*has_scope=*/false);
  EXPECT_TRUE(is_ok(wait_for_backfill(2min)));
  get_value(run_reclamation());
  EXPECT_THAT(check_consistency().problems, testing::IsEmpty());
}

TEST_F(LostScopeTest, CheckAcceptsAFreedSegmentBeforeTheNextReclamation) {
  delete_retained_fragments(/*has_scope=*/false);
  EXPECT_THAT(check_consistency().problems, testing::IsEmpty());
}

// The cluster has the same state as in the two previous tests.
TEST_F(LostScopeTest, LossOfABackupWithoutItsScopeIsReported) {
  delete_retained_fragments(/*has_scope=*/false);
  const size_t problem_count = check_consistency().problems.size();
  check_known_issue(problem_count > 0, "backup-without-scope", problem_count);
}

TEST_F(LostScopeTest, LossWithinAScopeIsReported) {
  delete_retained_fragments(/*has_scope=*/true);
  expect_loss_reported();
}

TEST_F(LostScopeTest, LossOfABackupOfRelease05IsReported) {
  delete_retained_fragments(/*has_scope=*/false, /*creation_time_ns=*/0);
  expect_loss_reported();
}

class ExpiredBackupTest : public BackupRepairTest, public testing::WithParamInterface<bool> {};

// A restore brings back the records of such segments. With the parameter false, both backups have
// the id 0, like those of earlier releases.
TEST_P(ExpiredBackupTest, SegmentThatOnlyAnExpiredBackupReferredToIsNoLoss) {
  const auto retain_data = [&](uint64_t backup_id) {
    proto::RetainDataRequest request;
    request.set_backup_id(GetParam() ? backup_id : 0);
    request.set_duration_seconds(100);
    call_group(kControllerGroupId, kRetainData, request);
  };
  options_.node.maintenance.is_reclamation_enabled = false;
  start_cluster(kShardCount);
  append_to_file("file", 200'000);
  const SegmentId segment_id = get_inspection("file").extents[0].segment_id();
  const std::vector<int> nodes = get_shard_nodes("file");
  retain_data(1);
  remove_file("file");
  get_value(run_reclamation());
  simulator_.run_for(60s);
  retain_data(2);
  simulator_.run_for(60s);
  for (uint8_t i = 0; i < kShardCount; ++i) {
    truncate_file(cluster_->get_host(nodes[i]).get_disk(), get_fragment_path({segment_id, i}), 0);
  }
  EXPECT_TRUE(is_ok(wait_for_backfill(10s)));
}

INSTANTIATE_TEST_SUITE_P(HasIds, ExpiredBackupTest, testing::Bool());

}  // namespace
}  // namespace quorumfs
