// Damage that a process has seen counts as missing until it is repaired.
#include "io/disk/journal_format.h"
#include "protocol/segment_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"
#include "storage/fragment_file.h"
#include "support/fragment_faults.h"

namespace quorumfs {
namespace {

class KnownDamageTest : public MaintenanceFixture {
 protected:
  KnownDamageTest() {
    options_.partition_count = 1;
    options_.node.storage.checkpoint_interval = 1s;
    options_.node.storage.scrub_bytes_per_second = 0;
    options_.node.maintenance.is_compaction_enabled = false;
  }

  // Returns the fragment of shard 0 of "file", after its checkpoint.
  FragmentKey start_with_file() {
    start_cluster(kShardCount);
    append_to_file("file", 500'000);
    get_value(wait_for_backfill(1min));
    simulator_.run_for(5s);
    shard_nodes_ = get_shard_nodes("file");
    return {get_inspection("file").extents.at(0).segment_id(), 0};
  }

  SimulatedDisk& get_damaged_disk() { return cluster_->get_host(shard_nodes_[0]).get_disk(); }
  void crash_four_other_nodes() {
    crash_nodes({shard_nodes_.begin() + 1, shard_nodes_.begin() + 5});
  }

  std::vector<int> shard_nodes_;
};

TEST_F(KnownDamageTest, NodeRestartsWithAnUnreadableJournalSuperblock) {
  start_with_file();
  crash_four_other_nodes();
  crash_nodes({shard_nodes_[0]});
  get_damaged_disk().fail_file_reads("storage/journal", 0, kJournalBlockBytes);
  ASSERT_TRUE(is_ok(cluster_->start_node(shard_nodes_[0])));
  simulator_.run_for(10s);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(KnownDamageTest, WaitCoversAWrongShardThatAnExitingReaderFound) {
  const FragmentKey key = start_with_file();
  flip_bit_under_valid_checksum(get_damaged_disk(), key, 100);
  {
    const std::unique_ptr<Client> reader = cluster_->connect_client("reader");
    Runtime& host = simulator_.get_host("reader");
    const auto read_and_exit = [&]() -> Task<void> {
      get_value(co_await reader->read_file(files_.at("file").handle, 0, 1000));
      co_await reader->shut_down(host.get_time() + 5s);
    };
    simulator_.run_task(simulator_.get_host("reader"), read_and_exit());
  }
  ASSERT_TRUE(is_ok(wait_for_backfill(1min)));
  crash_four_other_nodes();
  EXPECT_TRUE(are_files_intact());
}

TEST_F(KnownDamageTest, StatusCountsAWrongShardUntilItIsCorrected) {
  const FragmentKey key = start_with_file();
  flip_bit_under_valid_checksum(get_damaged_disk(), key, 100);
  proto::ReportDamageRequest report;
  report.add_segment_ids(key.segment_id);
  report.set_needs_rewrite(true);
  call_group(0, kReportDamage, report);
  ASSERT_TRUE(wait_until([&] { return get_status().lowest_shard_count() == kShardCount; }, 1min));
  crash_four_other_nodes();
  EXPECT_TRUE(are_files_intact());
}

TEST_F(KnownDamageTest, WaitCoversAWrongShardThatAReadOfABackupFound) {
  const FragmentKey key = start_with_file();
  create_backup();
  remove_file("file");
  simulator_.run_for(15s);
  get_value(run_reclamation());
  flip_bit_under_valid_checksum(get_damaged_disk(), key, 100);
  proto::ReportDamageRequest report;
  report.add_segment_ids(key.segment_id);
  report.set_needs_rewrite(true);
  call_group(0, kReportDamage, report);
  ASSERT_TRUE(is_ok(wait_for_backfill(1min)));
  crash_four_other_nodes();
  EXPECT_TRUE(are_backups_intact());
}

TEST_F(KnownDamageTest, WaitCoversAReadErrorBeforeItsSecondRead) {
  const FragmentKey key = start_with_file();
  get_damaged_disk().fail_file_reads(get_fragment_path(key), 0, 1);
  ASSERT_TRUE(are_files_intact());
  ASSERT_TRUE(is_ok(wait_for_backfill(10min)));
  crash_four_other_nodes();
  EXPECT_TRUE(are_files_intact());
}

TEST_F(KnownDamageTest, FileThatCannotBeOpenedIsReportedWithoutARequest) {
  const FragmentKey key = start_with_file();
  get_value(run_reclamation());
  get_damaged_disk().make_file_inaccessible(get_fragment_path(key));
  simulator_.run_for(10s);
  EXPECT_EQ(get_status().lowest_shard_count(), kShardCount - 1);
}

}  // namespace
}  // namespace quorumfs
