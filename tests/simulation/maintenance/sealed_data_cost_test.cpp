// Restarts and commands cost what is missing, not what is stored.
#include "common/checksum.h"
#include "common/key_encoding.h"
#include "metadata/segments/segment_keys.h"
#include "protocol/storage_methods.h"
#include "simulation/maintenance/request_count_fixture.h"
#include "storage/fragment_file.h"

namespace quorumfs {
namespace {

class SealedDataCostTest : public RequestCountFixture {
 protected:
  static constexpr int kSegmentCount = 300;

  SealedDataCostTest() {
    options_.node.maintenance.commit_grace_period = 1s;
    options_.node.maintenance.sweep_period = 100'000h;
  }

  void seal_segments() {
    call_group(kControllerGroupId, kRaiseEpoch);
    // By then, the leaders have also noticed the first fragments of each node.
    simulator_.run_for(40s);
  }

  void write_sealed_segments(int storage_node_count = 16) {
    start_cluster(storage_node_count);
    write_segments(kSegmentCount);
    seal_segments();
    node_index_ = get_shard_nodes("file").front();
    take_request_count("get_durable_ranges");
  }

  SimulatedDisk& get_disk() { return cluster_->get_host(node_index_).get_disk(); }

  // Holds a fragment of every segment.
  int node_index_ = 0;
};

TEST_P(SealedDataCostTest, BackfillWaitProbesNoSealedSegment) {
  write_sealed_segments();
  ASSERT_TRUE(is_ok(wait_for_backfill(1min)));
  EXPECT_EQ(take_request_count("get_durable_ranges"), 0);
}

TEST_P(SealedDataCostTest, RestartProbesNoOtherNode) {
  write_sealed_segments();
  crash_nodes({node_index_});
  start_nodes({node_index_});
  ASSERT_TRUE(is_ok(wait_for_backfill(1min)));
  EXPECT_EQ(take_request_count("get_durable_ranges"), kPartitionCount);
  EXPECT_EQ(get_status().lowest_shard_count(), kShardCount);
}

TEST_P(SealedDataCostTest, RestartWithASlowDiskRebuildsNothing) {
  write_sealed_segments();
  crash_nodes({node_index_});
  get_disk().set_injected_delay(3s);
  start_nodes({node_index_});
  simulator_.run_for(5min);
  EXPECT_EQ(get_status().lowest_shard_count(), kShardCount - 1);
  get_disk().set_injected_delay(0s);
  EXPECT_TRUE(wait_until([&] { return get_status().lowest_shard_count() == kShardCount; }, 2min));
  EXPECT_EQ(get_metric("fragment_relocations_total"), 0);
}

TEST_P(SealedDataCostTest, OldDiskGetsOnlyTheFragmentsThatItLacks) {
  write_sealed_segments(kShardCount);
  crash_nodes({node_index_});
  const SimulatedDisk::Contents old_contents = get_disk().copy_durable_contents();
  start_nodes({node_index_});
  simulator_.run_for(5s);
  const size_t old_segment_count = get_inspection("file").segments.size();
  write_segments(3);
  const size_t new_segment_count = get_inspection("file").segments.size() - old_segment_count;
  seal_segments();
  crash_nodes({node_index_});
  get_disk().restore_contents(old_contents);
  start_nodes({node_index_});
  take_request_count("rebuild_fragment");
  // The cluster map does not show the restart yet.
  ASSERT_TRUE(is_ok(wait_for_backfill(1min)));
  EXPECT_EQ(take_request_count("rebuild_fragment"), new_segment_count);
}

TEST_P(SealedDataCostTest, FileDeletedDuringAStopIsFoundBeyondTheSample) {
  options_.node.storage.scrub_bytes_per_second = 0;
  write_sealed_segments();
  crash_nodes({node_index_});
  const FragmentKey last_key =
      std::ranges::max(get_value(list_fragment_files(get_disk(), kPartitionCount - 1)));
  get_value(remove_fragment_files(get_disk(), std::span(&last_key, 1)));
  // A sample then ends after its first batch.
  get_disk().set_injected_delay(300ms);
  start_nodes({node_index_});
  take_request_count("rebuild_fragment");
  ASSERT_TRUE(is_ok(wait_for_backfill(1min)));
  EXPECT_EQ(take_request_count("rebuild_fragment"), 1);
}

TEST_P(SealedDataCostTest, ReclamationRunListsOnlyTheNodeWithAnOrphan) {
  options_.node.maintenance.reclamation_interval = 1000h;
  start_cluster(kShardCount);
  write_segments(1);
  node_index_ = get_shard_nodes("file").front();
  const uint64_t stored_bytes = get_stored_bytes();
  // A late shard of a segment that was reclaimed.
  writer_ = cluster_->connect_client("writer");
  append_to_file("scratch", 100);
  proto::WriteShardRequest request;
  request.set_segment_id(get_inspection("scratch").extents.at(0).segment_id());
  request.set_checksum(compute_crc32c("late"));
  remove_file("scratch");
  writer_.reset();
  get_value(run_reclamation());
  get_value(run_as_administrator(administrator_->get_rpc_client().call_with_payload(
      get_view().find_peer(get_node_id(node_index_)).value(), kWriteShard, request,
      Buffer::copy_from("late"), simulator_.get_time() + 5s)));
  take_request_count("list_fragments");
  get_value(run_reclamation());
  EXPECT_EQ(take_request_count("list_fragments"), 1);
  EXPECT_EQ(get_stored_bytes(), stored_bytes);
}

TEST_P(SealedDataCostTest, ElectionReadsNoSealedSegmentsDespiteRackLabels) {
  options_.partition_count = 1;
  // Compaction and the periodic sweep would read these records too.
  options_.node.maintenance.reclamation_interval = 1000h;
  options_.racks.resize(kMetadataNodeCount);
  for (int i = 0; i < 16; ++i) options_.racks.push_back(std::to_string(i / 2));
  write_sealed_segments();
  std::set<std::string> record_keys;
  for (const auto& [segment_id, segment] : get_inspection("file").segments) {
    record_keys.insert(encode_key(keys::kSegmentTag, segment_id));
  }
  const size_t key_length = record_keys.begin()->size();
  const auto read_count = std::make_shared<int>();
  for (int i = 0; i < kMetadataNodeCount; ++i) {
    cluster_->get_host(i).get_disk().set_uncached_keys([=](std::string_view key) {
      *read_count += record_keys.contains(
          std::string(key.substr(key.size() - std::min(key.size(), key_length))));
      return false;
    });
  }
  crash_nodes({get_leader_index(0)});
  simulator_.run_for(20s);
  EXPECT_TRUE(get_status().is_redundancy_known());
  EXPECT_EQ(*read_count, 0);
}

TEST_P(SealedDataCostTest, LostDiskIsRebuiltByManyNodes) {
  constexpr int kStorageNodeCount = 30;
  options_.disks_per_node = 2;
  start_cluster(kStorageNodeCount);
  for (int i = 0; i < 30; ++i) write_segments(kSegmentCount / 20);
  seal_segments();
  node_index_ = get_shard_nodes("file").front();
  const uint64_t stored_bytes = get_stored_bytes();
  crash_nodes({node_index_});
  get_value(cluster_->start_node(node_index_, /*absent_disks=*/{1}));
  ASSERT_TRUE(is_ok(wait_for_backfill(1min)));
  int target_count = 0;
  for (int i = 0; i < kStorageNodeCount; ++i) {
    auto metrics = cluster_->get_host(kMetadataNodeCount + i).get_metrics().get_values();
    target_count += metrics["storage_rebuilt_bytes_total{class=\"repair\"}"] > 0;
  }
  EXPECT_GE(target_count, kStorageNodeCount / 3);
  EXPECT_EQ(get_stored_bytes(), stored_bytes);
  const std::vector<int> shard_nodes = get_shard_nodes("file");
  crash_nodes({shard_nodes.end() - kParityShardCount, shard_nodes.end()});
  EXPECT_TRUE(are_files_intact());
}

TEST_P(SealedDataCostTest, RepairBudgetRisesWithEachLostShard) {
  constexpr int kStorageNodeCount = 20;
  constexpr double kRebuiltBytesPerSecond = 10'000;
  options_.node.controller.dead_timeout = 5s;
  options_.node.maintenance.repair_read_bytes_per_second =
      kRebuiltBytesPerSecond * kDataShardCount / kStorageNodeCount;
  write_sealed_segments(kStorageNodeCount);
  const std::vector<int> shard_nodes = get_shard_nodes("file");
  // Returns the rate as a multiple of the budget.
  const auto measure_rate_after_loss = [&](int shard_index) {
    crash_nodes({shard_nodes[shard_index]});
    simulator_.run_for(25s);
    const double initial_bytes = get_metric("repair_rebuilt_bytes_total");
    simulator_.run_for(15s);
    return (get_metric("repair_rebuilt_bytes_total") - initial_bytes) / 15 / kRebuiltBytesPerSecond;
  };
  EXPECT_NEAR(measure_rate_after_loss(0), 1, 0.2);
  EXPECT_NEAR(measure_rate_after_loss(1), 4, 0.8);
  crash_nodes({shard_nodes[2]});
  simulator_.run_for(20s);
  EXPECT_GE(get_status().lowest_shard_count(), kWriteQuorum);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SealedDataCostTest, testing::ValuesIn(get_test_seeds(1)));

}  // namespace
}  // namespace quorumfs
