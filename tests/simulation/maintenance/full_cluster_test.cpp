#include "simulation/maintenance/maintenance_fixture.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr size_t kBlockBytes = 128 << 10;

class FullClusterTest : public MaintenanceFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  FullClusterTest() : MaintenanceFixture(GetParam()) {}

  Result<void> append_block(const std::string& name) {
    ExpectedFile& file = files_.at(name);
    const std::string data = make_random_bytes(kBlockBytes);
    QFS_RETURN_IF_ERROR(
        run_as_writer(writer_->write_file(file.handle, kAppendOffset, Buffer::copy_from(data))));
    file.contents += data;
    return {};
  }

  // Fills the cluster and deletes a quarter of every segment's data.
  void fill_cluster_and_remove_file() {
    const std::vector<std::string> names = {"a", "b", "c", "d"};
    for (const std::string& name : names) create_file(name);
    Result<void> result;
    for (size_t i = 0; result; ++i) result = append_block(names[i % names.size()]);
    ASSERT_TRUE(is_error(result, ErrorCode::kNoSpace));
    freed_bytes_ = files_.at("a").contents.size();
    remove_file("a");
  }

  void expect_writes_to_resume(Duration timeout) {
    create_file("new");
    const auto has_refilled = [&] {
      while (append_block("new")) {
      }
      return files_.at("new").contents.size() >= freed_bytes_ * 3 / 4;
    };
    EXPECT_TRUE(wait_until(has_refilled, timeout))
        << files_.at("new").contents.size() << " of " << freed_bytes_;
    EXPECT_TRUE(are_files_intact());
  }

  size_t freed_bytes_ = 0;
};

TEST_P(FullClusterTest, CompactionFromTheReserveLetsWritesResumeWithoutAnOperator) {
  shorten_reclamation_delays();
  options_.partition_count = 4;
  options_.node.storage.capacity_bytes = 6 << 20;
  start_cluster(14 + static_cast<int>(GetParam() % 2) * 4, /*separate_roles=*/false);
  ASSERT_NO_FATAL_FAILURE(fill_cluster_and_remove_file());
  expect_writes_to_resume(2min);
}

TEST_P(FullClusterTest, BackfillCompletesOnAFullCluster) {
  options_.node.storage.capacity_bytes = 6 << 20;
  start_cluster(14);
  create_file("file");
  // The cluster becomes full while one node misses less than its reserve.
  const uint64_t available_bytes = 14 * options_.node.storage.capacity_bytes * 95 / 100;
  while (get_stored_bytes() + (2 << 20) < available_bytes) append_to_file("file", 4 * kBlockBytes);
  crash_nodes({kMetadataNodeCount});
  while (append_block("file")) {
  }
  start_nodes({kMetadataNodeCount});
  EXPECT_TRUE(is_ok(wait_for_backfill(1min)));
  EXPECT_TRUE(is_error(append_block("file"), ErrorCode::kNoSpace));
  crash_nodes({10, 11, 12, 13});
  EXPECT_TRUE(are_files_intact());
}

TEST_P(FullClusterTest, CompactionWaitsForNodesThatDeleteSlowly) {
  options_.partition_count = 4;
  start_cluster(14, /*separate_roles=*/false);
  for (int i = 0; i < 14; ++i) cluster_->get_host(i).get_disk().set_capacity(12 << 20);
  simulator_.run_for(20s);
  ASSERT_NO_FATAL_FAILURE(fill_cluster_and_remove_file());

  const int slow_node_count = GetParam() % 2 == 0 ? 1 : 14;
  for (int i = 0; i < slow_node_count; ++i) {
    cluster_->get_host(i).get_disk().stall_removals(simulator_.get_time() + 50s);
  }
  EXPECT_TRUE(is_ok(run_reclamation()));
  expect_writes_to_resume(30s);
}

TEST_P(FullClusterTest, NewLeaderFinishesTheDeletionsOfItsPredecessor) {
  options_.partition_count = 1;
  options_.node.storage.capacity_bytes = 6 << 20;
  start_cluster(14);
  ASSERT_NO_FATAL_FAILURE(fill_cluster_and_remove_file());
  // Each leader fails between the deletion of a record and that of most of its fragments.
  for (int round = 0; round < 8; ++round) {
    const int leader_index = get_leader_index(0);
    const prometheus::Counter& counter =
        cluster_->get_host(leader_index)
            .get_metrics()
            .get_counter("reclaimed_segments_total", "Segments that were deleted");
    const double earlier_count = counter.Value();
    ASSERT_TRUE(simulator_.run_until([&] { return counter.Value() > earlier_count; }, 1min))
        << "round " << round;
    crash_nodes({leader_index});
    start_nodes({leader_index});
  }
  expect_writes_to_resume(2min);
}

class ManyPartitionsTest : public FullClusterTest {};

TEST_P(ManyPartitionsTest, ReserveHasRoomForAllPartitionsToCompactAtOnce) {
  options_.partition_count = 32;
  options_.node.storage.capacity_bytes = 16 << 20;
  start_cluster(14, /*separate_roles=*/false);
  ASSERT_NO_FATAL_FAILURE(fill_cluster_and_remove_file());
  EXPECT_TRUE(is_ok(run_reclamation()));
  expect_writes_to_resume(30s);
}

TEST_P(FullClusterTest, CompactionAvoidsNodesWhoseReserveIsExhausted) {
  const int node_count = GetParam() % 2 == 0 ? 14 : 18;
  start_cluster(node_count);
  for (int i = 0; i < 16; ++i) append_to_file(i % 2 == 0 ? "kept" : "removed", kBlockBytes);
  remove_file("removed");
  for (int i = 0; i < 4; ++i) {
    SimulatedDisk& disk = cluster_->get_host(kMetadataNodeCount + i).get_disk();
    const DiskUsage usage = get_value(disk.get_usage());
    // Less than the headroom that a node leaves for its journal.
    disk.set_capacity(usage.capacity_bytes - usage.available_bytes + (128 << 10));
  }
  simulator_.run_for(20s);

  const uint64_t stored_bytes = get_stored_bytes();
  const Result<ReclamationSummary> summary = run_reclamation();
  if (node_count == 14) {
    EXPECT_TRUE(is_error(summary, ErrorCode::kNoSpace));
    // The garbage is freed in place, which is less than these nodes lack.
    EXPECT_LT(get_stored_bytes(), stored_bytes * 7 / 10);
    EXPECT_EQ(get_metric("compaction_written_bytes_total"), 0);
  } else {
    EXPECT_TRUE(is_ok(summary));
    EXPECT_LT(get_stored_bytes(), stored_bytes * 6 / 10);
  }
  EXPECT_EQ(get_metric("storage_failed_shard_writes_total"), 0);
  EXPECT_TRUE(are_files_intact());
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullClusterTest, testing::ValuesIn(get_test_seeds(2)));
// One seed, because 32 partitions are slow to simulate.
INSTANTIATE_TEST_SUITE_P(Seeds, ManyPartitionsTest, testing::Values(2));

}  // namespace
}  // namespace quorumfs
