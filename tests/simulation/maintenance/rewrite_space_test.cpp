// Merging and compaction leave space to clients and to each other.
#include <gmock/gmock.h>

#include "cluster/placement.h"
#include "protocol/controller_methods.h"
#include "protocol/file_extent.h"
#include "protocol/segment_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {
namespace {

constexpr uint64_t kNodeBytes = 6 << 20;
constexpr uint64_t kClientBytes = kShardCount * kNodeBytes * 95 / 100;

class RewriteSpaceTest : public MaintenanceFixture {
 protected:
  // The logs are merged, and the tiles keep their old segments from being deleted.
  void write_logs_and_tiles(uint64_t used_percent) {
    options_.node.storage.capacity_bytes = kNodeBytes;
    options_.node.maintenance.compaction_delay = 2min;
    start_cluster(kShardCount);
    for (int job = 0; get_stored_bytes() < kClientBytes / 100 * used_percent; ++job) {
      for (int tile = 0; tile < 4; ++tile) {
        append_to_file(fmt::format("tile{}.{}", job, tile), 130'000);
        append_to_file(fmt::format("log{}", job), 13'000, 10);
      }
    }
    simulator_.run_for(3s);
  }

  uint64_t measure_peak_stored_bytes(Duration duration) {
    uint64_t peak_bytes = 0;
    const auto record_sample = [&] {
      peak_bytes = std::max(peak_bytes, get_stored_bytes());
      return false;
    };
    wait_until(record_sample, duration);
    return peak_bytes;
  }
};

TEST_F(RewriteSpaceTest, MergingLeavesSpaceForWritesAndFinishesLater) {
  write_logs_and_tiles(82);
  EXPECT_LT(measure_peak_stored_bytes(15min), kClientBytes);
  for (const auto& [name, file] : files_)
    EXPECT_LT(get_inspection(name).extents.size(), 16) << name;
  append_to_file("new", 1 << 20);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(RewriteSpaceTest, MergeOfAGcRunLeavesSpaceForCompaction) {
  write_logs_and_tiles(82);
  EXPECT_TRUE(is_ok(run_reclamation()));
  simulator_.run_for(3s);
  append_to_file("new", 1 << 20);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(RewriteSpaceTest, MergingDoesNotFillAClusterWithARetainedBackup) {
  write_logs_and_tiles(60);
  create_backup();
  EXPECT_LT(measure_peak_stored_bytes(15min), kClientBytes * 8 / 10);
  EXPECT_TRUE(are_files_intact());
  EXPECT_TRUE(are_backups_intact());
}

TEST_F(RewriteSpaceTest, RewritesAfterDamageDoNotFillAClusterWithARetainedBackup) {
  options_.node.maintenance.is_compaction_enabled = false;
  write_logs_and_tiles(60);
  create_backup();
  for (PartitionId owner = 0; owner < kPartitionCount; ++owner) {
    proto::ReportDamageRequest request;
    request.set_needs_rewrite(true);
    const proto::ScanSegmentsResponse page = call_group(owner, kScanSegments);
    for (const proto::SegmentRecord& record : page.segments())
      request.add_segment_ids(record.layout().segment_id());
    call_group(owner, kReportDamage, request);
  }
  EXPECT_LT(measure_peak_stored_bytes(8min), kClientBytes * 3 / 4);
  EXPECT_GT(get_metric("compaction_written_bytes_total"), 0);
  EXPECT_TRUE(are_backups_intact());
}

TEST_F(RewriteSpaceTest, RepairThatFitsOnNoNodeIsReportedAndFinishesAfterADelete) {
  options_.node.storage.capacity_bytes = 2 << 20;
  start_cluster(kShardCount);
  for (int i = 0; i < 60; ++i) append_to_file(std::to_string(i % 3), 256 << 10);
  get_value(run_reclamation());
  // The only target has space for half of the lost fragments.
  SimulatedDisk& disk = cluster_->get_host(cluster_->add_node()).get_disk();
  const DiskUsage usage = get_value(disk.get_usage());
  disk.set_capacity(usage.capacity_bytes - usage.available_bytes +
                    options_.node.storage.journal_bytes + (900 << 10));
  simulator_.run_for(20s);
  crash_nodes({kMetadataNodeCount});
  simulator_.run_for(8min);
  EXPECT_EQ(get_status().lowest_shard_count(), kShardCount - 1);
  EXPECT_FALSE(wait_for_backfill(30s));
  remove_file("0");
  remove_file("1");
  simulator_.run_for(5min);
  EXPECT_TRUE(is_ok(wait_for_backfill(5min)));
  EXPECT_TRUE(are_files_intact());
}

TEST_F(RewriteSpaceTest, FilesThatWereSkippedForABackupAreMergedAfterItsRelease) {
  options_.node.maintenance.sweep_period = 10min;
  write_logs_and_tiles(70);
  create_backup();
  simulator_.run_for(10min);
  ASSERT_EQ(get_inspection("log0").extents.size(), 40);
  release_backups();
  EXPECT_TRUE(wait_until([&] { return get_inspection("log0").extents.size() < 16; }, 5min));
}

TEST(SegmentByteLimitTest, FragmentFitsIntoTheReserveOfTheSmallestNeededNode) {
  proto::ClusterMap map;
  map.set_partition_count(1);
  map.add_nodes()->set_capacity_bytes(1 << 30);
  while (map.nodes_size() < kShardCount) map.add_nodes()->set_capacity_bytes(100ULL << 30);
  EXPECT_LT(get_segment_byte_limit(map) / kDataShardCount, (1 << 30) / 100 * 4);
  map.add_nodes()->set_capacity_bytes(100ULL << 30);
  EXPECT_GT(get_segment_byte_limit(map) / kDataShardCount, (1 << 30) / 2);
}

// Release 0.6.0 used up the reserve, and wrote segments that exceed the reserve of a small node.
class ExhaustedReserveTest : public MaintenanceFixture {
 protected:
  // Interleaves three files in one segment, and leaves one node `free_percent` of its fragment.
  void fill_cluster(size_t write_length, uint64_t free_percent) {
    options_.node.maintenance.is_compaction_enabled = false;
    start_cluster(kShardCount);
    for (size_t i = 0; i < (6 << 20) / write_length; ++i)
      append_to_file(std::to_string(i % 3), write_length);
    close_segments();
    limit_free_space(free_percent);
  }

  void limit_free_space(uint64_t free_percent) {
    stored_bytes_ = get_stored_bytes();
    SimulatedDisk& disk = cluster_->get_host(kMetadataNodeCount).get_disk();
    const DiskUsage usage = get_value(disk.get_usage());
    disk.set_capacity(usage.capacity_bytes - usage.available_bytes +
                      options_.node.storage.journal_bytes +
                      stored_bytes_ / kShardCount * free_percent / 100);
    simulator_.run_for(30s);
  }

  void close_segments() {
    call_group(kControllerGroupId, kRaiseEpoch);
    simulator_.run_for(2min);
  }

  void expect_recovery() {
    EXPECT_TRUE(is_ok(run_reclamation()));
    EXPECT_LT(get_stored_bytes(), stored_bytes_ * 3 / 4);
    simulator_.run_for(30s);
    append_to_file("new", 100'000);
    // No freed range counts as lost data of a later backup.
    create_backup();
    EXPECT_TRUE(is_ok(wait_for_backfill(1min)));
    EXPECT_THAT(check_consistency().problems, testing::IsEmpty());
    crash_nodes({kMetadataNodeCount + 1, kMetadataNodeCount + 2, kMetadataNodeCount + 3,
                 kMetadataNodeCount + 4});
    EXPECT_TRUE(are_files_intact());
  }

  uint64_t stored_bytes_ = 0;
};

TEST_F(ExhaustedReserveTest, GarbageIsFreedWithoutAnySpace) {
  fill_cluster(256 << 10, /*free_percent=*/0);
  remove_file("0");
  expect_recovery();
}

TEST_F(ExhaustedReserveTest, SegmentThatExceedsTheReserveOfAFullClusterIsCompacted) {
  fill_cluster(256 << 10, /*free_percent=*/10);
  remove_file("0");
  expect_recovery();
}

TEST_F(ExhaustedReserveTest, LargeSegmentThatExceedsTheReserveIsCompactedWithTheDefaultOptions) {
  start_cluster(kShardCount);
  for (int i = 0; i < 60; ++i) append_to_file(std::to_string(i % 3), 256 << 10);
  get_value(run_reclamation());
  simulator_.run_for(30s);
  limit_free_space(/*free_percent=*/10);
  remove_file("0");
  simulator_.run_for(5min);
  expect_recovery();
}

TEST_F(ExhaustedReserveTest, SegmentWithoutAnUnreferencedBlockIsCompactedInParts) {
  fill_cluster(20'000, /*free_percent=*/10);
  remove_file("0");
  expect_recovery();
}

// Compaction has packed small files into common stripes, and each stripe keeps a live file.
class PackedGarbageTest : public ExhaustedReserveTest {
 protected:
  static constexpr int kFileCount = 90;

  PackedGarbageTest() {
    // Half of the headroom must hold the largest shard.
    options_.node.storage.journal_bytes = 2 << 20;
    options_.node.maintenance.is_compaction_enabled = false;
    start_cluster(kShardCount);
    for (int i = 0; i < kFileCount; ++i) {
      append_to_file(std::to_string(i), 50'000);
      append_to_file("scratch", 20'000);
    }
    remove_file("scratch");
    get_value(run_reclamation());
    close_segments();
    limit_free_space(/*free_percent=*/0);
  }

  void remove_files() {
    for (int i = 0; i < kFileCount; ++i) {
      if (i % 3 != 0) remove_file(std::to_string(i));
    }
  }
};

TEST_F(PackedGarbageTest, GarbageOfPackedFilesIsFreedWithoutAnySpace) {
  remove_files();
  expect_recovery();
  EXPECT_LT(get_stored_bytes(), stored_bytes_ / 2);
}

TEST_F(PackedGarbageTest, NothingIsCopiedWhileANodeHasNoHeadroomForAShard) {
  SimulatedDisk& disk = cluster_->get_host(kMetadataNodeCount).get_disk();
  const DiskUsage usage = get_value(disk.get_usage());
  disk.set_capacity(usage.capacity_bytes - options_.node.storage.journal_bytes / 2 + (64 << 10));
  remove_files();
  const double write_count = get_metric("storage_shard_writes_total");
  EXPECT_TRUE(is_error(run_reclamation(), ErrorCode::kNoSpace));
  EXPECT_EQ(get_metric("storage_shard_writes_total"), write_count);
  disk.set_capacity(usage.capacity_bytes);
  simulator_.run_for(5s);
  expect_recovery();
}

TEST_F(PackedGarbageTest, DataOfABackupIsNotCopiedIntoTheHeadroom) {
  create_backup();
  remove_files();
  std::ignore = run_reclamation();
  EXPECT_EQ(get_stored_bytes(), stored_bytes_);
  EXPECT_TRUE(are_backups_intact());
  release_backups();
  expect_recovery();
}

TEST_F(ExhaustedReserveTest, GarbageIsFreedWhileANodeIsDead) {
  options_.node.controller.dead_timeout = 15s;
  fill_cluster(256 << 10, /*free_percent=*/0);
  crash_nodes({kMetadataNodeCount + 5});
  remove_file("0");
  simulator_.run_for(1min);
  std::ignore = run_reclamation();
  EXPECT_LT(get_stored_bytes(), stored_bytes_ * 3 / 4);
  start_nodes({kMetadataNodeCount + 5});
  simulator_.run_for(30s);
  expect_recovery();
}

class MissedDiscardTest : public ExhaustedReserveTest {
 protected:
  MissedDiscardTest() {
    fill_cluster(256 << 10, /*free_percent=*/0);
    const PartitionId owner = get_segment_owner(get_inspection("1").extents.at(0).segment_id());
    leader_index_ = get_leader_index(owner);
    remove_file("0");
    simulator_.block_link(fmt::format("node.{}", leader_index_),
                          fmt::format("node.{}", kMetadataNodeCount));
    std::ignore = run_reclamation();
    EXPECT_LT(get_stored_bytes(), stored_bytes_ * 9 / 10);
  }

  void restart_leader_and_unblock_link() {
    crash_nodes({leader_index_});
    simulator_.unblock_all_links();
    start_nodes({leader_index_});
    simulator_.run_for(30s);
  }

  int leader_index_ = 0;
};

TEST_F(MissedDiscardTest, DiscardThatANodeMissesIsRepeatedByTheNextLeader) {
  restart_leader_and_unblock_link();
  expect_recovery();
}

TEST_F(MissedDiscardTest, BackupDuringADiscardHasNoUnavailableData) {
  create_backup();
  restart_leader_and_unblock_link();
  EXPECT_THAT(check_consistency().problems, testing::IsEmpty());
  EXPECT_TRUE(is_ok(wait_for_backfill(1min)));
  EXPECT_EQ(get_status().unavailable_bytes(), 0);
  EXPECT_TRUE(are_backups_intact());
  expect_recovery();
}

TEST_F(ExhaustedReserveTest, OldExtentsOfDiscardedBlocksCountAsReclaimed) {
  fill_cluster(256 << 10, /*free_percent=*/0);
  const FileExtent extent = FileExtent::from_proto(get_inspection("0").extents.at(1));
  remove_file("0");
  // The segment stays, because four more nodes have no space for a copy.
  for (int i = 1; i < 5; ++i) cluster_->get_host(kMetadataNodeCount + i).get_disk().set_capacity(0);
  std::ignore = run_reclamation();
  ASSERT_EQ(get_metric("compaction_written_bytes_total"), 0);
  EXPECT_TRUE(
      is_error(run_as_administrator(administrator_->read_extents({extent}, extent.get_range())),
               ErrorCode::kSegmentReclaimed));
}

TEST_F(ExhaustedReserveTest, DataOfABackupIsFreedOnlyAfterItsRelease) {
  fill_cluster(256 << 10, /*free_percent=*/0);
  create_backup();
  remove_file("0");
  std::ignore = run_reclamation();
  EXPECT_TRUE(are_backups_intact());
  release_backups();
  expect_recovery();
}

}  // namespace
}  // namespace quorumfs
