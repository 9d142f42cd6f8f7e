// Shards that are wrong although their nodes' checksums are valid.
#include "maintenance/repair/fragment_prober.h"
#include "protocol/storage_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"
#include "support/fragment_faults.h"

namespace quorumfs {
namespace {

class ParityScrubTest : public MaintenanceFixture {
 protected:
  void start_with_sealed_file(Duration scrub_interval) {
    options_.node.storage.scrub_interval = scrub_interval;
    options_.node.storage.checkpoint_interval = 1s;
    // Automatic compaction would replace the wrong shards without having found them.
    options_.node.maintenance.is_compaction_enabled = false;
    options_.node.maintenance.reclamation_interval = 1s;
    start_cluster(kShardCount);
    append_to_file("file", 200'000, 3);
    get_value(run_reclamation());
    simulator_.run_for(3s);
    const proto::Extent extent = get_inspection("file").extents.at(0);
    segment_id_ = extent.segment_id();
    offset_ = extent.fragment_offset() + 5000;
    shard_nodes_ = get_shard_nodes("file");
  }

  void corrupt_shard(uint8_t shard_index) {
    flip_bit_under_valid_checksum(cluster_->get_host(shard_nodes_[shard_index]).get_disk(),
                                  {segment_id_, shard_index}, offset_);
  }

  // Deletes a fragment, and restarts its node so that the owner notices.
  void lose_shard(int shard_index) {
    proto::DeleteFragmentsRequest request;
    *request.add_fragments() = make_fragment_id(segment_id_, shard_index);
    const int node_index = shard_nodes_[shard_index];
    get_value(run_as_administrator(administrator_->get_rpc_client().call(
        get_view().find_peer(get_node_id(node_index)).value(), kDeleteFragments, request,
        simulator_.get_time() + 10s)));
    crash_nodes({node_index});
    start_nodes({node_index});
  }

  bool wait_for_rewrite() {
    return wait_until([&] { return !get_inspection("file").segments.contains(segment_id_); }, 2min);
  }

  testing::AssertionResult are_files_intact_after_four_losses() {
    const std::vector<int> nodes = get_shard_nodes("file");
    crash_nodes({nodes.begin() + 5, nodes.begin() + 9});
    return are_files_intact();
  }

  void keep_file_only_in_backup() {
    create_backup();
    remove_file("file");
    get_value(run_reclamation());
  }

  testing::AssertionResult are_backups_intact_after_four_losses() {
    crash_nodes({shard_nodes_.begin() + 5, shard_nodes_.begin() + 9});
    return are_backups_intact();
  }

  // Has shards 10 to 12 decoded from a wrong shard 0, while the node of shard 13 is stopped.
  void decode_from_wrong_shard() {
    crash_nodes({shard_nodes_[13]});
    const std::vector<int> data_nodes(shard_nodes_.begin(), shard_nodes_.begin() + kDataShardCount);
    crash_nodes(data_nodes);
    for (const int shard_index : {10, 11, 12}) lose_shard(shard_index);
    corrupt_shard(0);
    start_nodes(data_nodes);
    simulator_.run_for(2min);
    ASSERT_GT(get_metric("storage_unverified_rebuilt_bytes_total"), 0);
    start_nodes({shard_nodes_[13]});
  }

  SegmentId segment_id_ = 0;
  uint64_t offset_ = 0;
  std::vector<int> shard_nodes_;
};

TEST_F(ParityScrubTest, CorrectSegmentIsCheckedWithoutTransferringShards) {
  start_with_sealed_file(10s);
  const double read_bytes = get_metric("storage_read_bytes_total");
  const double checked_bytes = get_metric("storage_parity_checked_bytes_total");
  simulator_.run_for(30s);
  EXPECT_GE(get_metric("storage_parity_checked_bytes_total"), checked_bytes + 60'000);
  EXPECT_EQ(get_metric("storage_read_bytes_total"), read_bytes);
  EXPECT_EQ(get_metric("storage_parity_mismatches_total"), 0);
  EXPECT_TRUE(get_inspection("file").segments.contains(segment_id_));
}

class WrongShardTest : public ParityScrubTest,
                       public testing::WithParamInterface<std::vector<int>> {};

TEST_P(WrongShardTest, ScrubHasTheSegmentRewritten) {
  start_with_sealed_file(10s);
  for (const int shard_index : GetParam()) corrupt_shard(shard_index);
  EXPECT_TRUE(wait_for_rewrite());
  EXPECT_GT(get_metric("storage_parity_mismatches_total"), 0);
  EXPECT_TRUE(are_files_intact_after_four_losses());
}

TEST_P(WrongShardTest, ScrubCorrectsTheSegmentOfABackup) {
  start_with_sealed_file(10s);
  keep_file_only_in_backup();
  for (const int shard_index : GetParam()) corrupt_shard(shard_index);
  simulator_.run_for(1min);
  EXPECT_EQ(get_metric("storage_damaged_blocks_total"), GetParam().size());
  EXPECT_TRUE(are_backups_intact_after_four_losses());
}

INSTANTIATE_TEST_SUITE_P(DataAndParity, WrongShardTest,
                         testing::Values(std::vector{3}, std::vector{13},
                                         std::vector{0, 4, 10, 12}));

TEST_F(ParityScrubTest, RepairsDoNotSpreadAWrongShardBeforeAnyScrub) {
  options_.node.storage.scrub_bytes_per_second = 0;
  start_with_sealed_file(24h);
  corrupt_shard(0);
  for (int shard_index = kDataShardCount; shard_index < kShardCount; ++shard_index) {
    lose_shard(shard_index);
    ASSERT_TRUE(is_ok(wait_for_backfill(2min)));
  }
  EXPECT_TRUE(wait_for_rewrite());
  EXPECT_TRUE(are_files_intact_after_four_losses());
}

// 13 shards then agree on a wrong value, and the fourteenth is needed to decode the correct one.
TEST_F(ParityScrubTest, CorrectShardSurvivesAMajorityThatWasDecodedFromTenSources) {
  start_with_sealed_file(10s);
  crash_nodes({shard_nodes_[13]});
  const std::vector<int> data_nodes(shard_nodes_.begin(), shard_nodes_.begin() + kDataShardCount);
  crash_nodes(data_nodes);
  for (const int shard_index : {10, 11, 12}) lose_shard(shard_index);
  corrupt_shard(0);
  start_nodes(data_nodes);
  ASSERT_TRUE(
      wait_until([&] { return get_inspection("file").get_lowest_shard_count() == 13; }, 2min));
  EXPECT_GT(get_metric("storage_unverified_rebuilt_bytes_total"), 0);
  EXPECT_EQ(get_metric("storage_parity_mismatches_total"), 0);

  start_nodes({shard_nodes_[13]});
  EXPECT_TRUE(wait_for_rewrite());
  EXPECT_TRUE(are_files_intact_after_four_losses());
}

TEST_F(ParityScrubTest, BlockWithFiveWrongShardsIsNotDropped) {
  start_with_sealed_file(10s);
  keep_file_only_in_backup();
  for (int shard_index = 0; shard_index <= kParityShardCount; ++shard_index) {
    corrupt_shard(shard_index);
  }
  ASSERT_TRUE(wait_until([&] { return get_metric("storage_parity_mismatches_total") > 1; }, 1min));
  EXPECT_EQ(get_metric("storage_damaged_blocks_total"), 0);
}

TEST_F(ParityScrubTest, RebuildFromTenSourcesIsCorrectedWithoutAScrub) {
  options_.node.storage.scrub_bytes_per_second = 0;
  start_with_sealed_file(24h);
  keep_file_only_in_backup();
  ASSERT_NO_FATAL_FAILURE(decode_from_wrong_shard());
  simulator_.run_for(3min);
  EXPECT_TRUE(are_backups_intact_after_four_losses());
}

TEST_F(ParityScrubTest, CopyOfAWrongShardIsStillOneLoss) {
  options_.node.storage.scrub_bytes_per_second = 0;
  start_with_sealed_file(24h);
  corrupt_shard(0);
  add_nodes(1);
  start_drain(shard_nodes_[0]);
  ASSERT_TRUE(wait_until([&] { return count_segments(shard_nodes_[0]) == 0; }, 5min));
  crash_nodes({shard_nodes_.begin(), shard_nodes_.begin() + 4});
  EXPECT_TRUE(are_files_intact());
}

}  // namespace
}  // namespace quorumfs
