// Merging and compaction leave space to clients and to each other.
#include "cluster/placement.h"
#include "simulation/maintenance/maintenance_fixture.h"
#include "support/known_issue.h"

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

TEST(SegmentByteLimitTest, FragmentFitsIntoTheReserveOfTheSmallestNeededNode) {
  proto::ClusterMap map;
  map.set_partition_count(1);
  map.add_nodes()->set_capacity_bytes(1 << 30);
  while (map.nodes_size() < kShardCount) map.add_nodes()->set_capacity_bytes(100ULL << 30);
  EXPECT_LT(get_segment_byte_limit(map) / kDataShardCount, (1 << 30) / 100 * 4);
  map.add_nodes()->set_capacity_bytes(100ULL << 30);
  EXPECT_GT(get_segment_byte_limit(map) / kDataShardCount, (1 << 30) / 2);
}

// Release 0.6.0 wrote such segments if one node was much smaller than the others.
TEST_F(RewriteSpaceTest, SegmentThatExceedsTheReserveOfAFullClusterIsCompacted) {
  start_cluster(kShardCount);
  for (int i = 0; i < 60; ++i) append_to_file(std::to_string(i % 3), 256 << 10);
  get_value(run_reclamation());
  simulator_.run_for(30s);
  const uint64_t stored_bytes = get_stored_bytes();
  SimulatedDisk& disk = cluster_->get_host(kMetadataNodeCount).get_disk();
  const DiskUsage usage = get_value(disk.get_usage());
  disk.set_capacity(usage.capacity_bytes - usage.available_bytes +
                    options_.node.storage.journal_bytes + stored_bytes / kShardCount / 10);
  simulator_.run_for(30s);
  remove_file("0");
  simulator_.run_for(5min);
  const Result<ReclamationSummary> result = run_reclamation();
  EXPECT_LE(get_stored_bytes(), stored_bytes);
  EXPECT_TRUE(are_files_intact());
  EXPECT_TRUE(result || has_error(result, ErrorCode::kNoSpace));
  check_known_issue(result.has_value(), "compaction needs space for a segment's live data",
                    get_stored_bytes());
}

}  // namespace
}  // namespace quorumfs
