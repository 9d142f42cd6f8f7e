// Compares the reported redundancy with what the disks hold (B2).
#include "cluster/methods.h"
#include "maintenance/operations/maintenance_summary.h"
#include "protocol/controller_methods.h"
#include "simulation/maintenance/disk_census.h"
#include "simulation/maintenance/maintenance_fixture.h"
#include "support/disk_faults.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

class RedundancyTest : public MaintenanceFixture {
 protected:
  explicit RedundancyTest(uint64_t seed = 1) : MaintenanceFixture(seed) {
    // `referenced_ranges_` must stay valid.
    options_.node.maintenance.is_compaction_enabled = false;
  }

  // Writes a file through a new client, and so to new segments.
  void add_file(const std::string& name) {
    writer_ = cluster_->connect_client("writer");
    append_to_file(name, 150'000);
    simulator_.run_for(1s);
    writer_.reset();
    update_referenced_ranges();
  }

  void update_referenced_ranges() {
    referenced_ranges_.clear();
    for (const auto& [name, file] : files_) {
      for (const auto& [segment_id, segment] : get_inspection(name).segments) {
        referenced_ranges_[segment_id].add(segment.ranges);
      }
    }
  }

  void seal_segments() {
    call_group(kControllerGroupId, kRaiseEpoch);
    simulator_.run_for(3min);
  }

  int count_true_shards() {
    auto segments = read_all_fragments(*cluster_);
    int shard_count = kShardCount;
    for (const auto& [segment_id, ranges] : referenced_ranges_) {
      shard_count = std::min(shard_count,
                             SegmentSnapshot(segments[segment_id]).get_lowest_shard_count(ranges));
    }
    return shard_count;
  }

  // Surveys the nodes as `quorumfs status` does.
  proto::MaintenanceStatus get_surveyed_status(Duration timeout = 2s) {
    proto::GetMaintenanceStatusRequest request;
    for (int index = 0; index < cluster_->get_node_count(); ++index) {
      if (cluster_->find_node(index) == nullptr) continue;
      const auto status = run_as_administrator(
          administrator_->get_rpc_client().call(*get_view().find_peer(get_node_id(index)),
                                                kGetNodeStatus, {}, simulator_.get_time() + 1s));
      if (status)
        (*request.mutable_incarnations())[get_node_id(index)] = status->node().incarnation();
    }
    return run_as_administrator(collect_maintenance_summary(*group_client_, get_view(), request,
                                                            simulator_.get_time() + timeout))
        .total;
  }

  double get_highest_gauge(const std::string& name) {
    double highest = 0;
    for (PartitionId id = 0; id < kPartitionCount; ++id) {
      highest = std::max(highest, get_metric(fmt::format("{}{{partition=\"{}\"}}", name, id)));
    }
    return highest;
  }

  // Deletes the node's fragment files, or with `length` truncates them.
  void damage_files(int index, std::optional<uint64_t> length = std::nullopt) {
    Disk& disk = cluster_->get_host(index).get_disk();
    for (const std::string& owner : get_value(disk.list_directory("storage/fragments"))) {
      const std::string directory = "storage/fragments/" + owner;
      for (const std::string& name : get_value(disk.list_directory(directory))) {
        const std::string path = fmt::format("{}/{}", directory, name);
        length ? truncate_file(disk, path, *length) : get_value(disk.remove_file(path));
      }
      get_value(disk.sync_directory(directory));
    }
  }

  void restart_leader(PartitionId partition_id) {
    const int index = get_leader_index(partition_id);
    crash_nodes({index});
    start_nodes({index});
  }

  std::map<SegmentId, RangeSet> referenced_ranges_;
};

TEST_F(RedundancyTest, SealedDataLosesAShardWithEachStoppedNode) {
  start_cluster(18);
  add_file("file");
  seal_segments();
  const std::vector<int> nodes = get_shard_nodes("file");
  for (int stopped_count = 1; stopped_count <= 5; ++stopped_count) {
    crash_nodes({nodes[stopped_count]});
    // The controller has not noticed yet.
    const proto::MaintenanceStatus status = get_surveyed_status();
    EXPECT_EQ(status.lowest_shard_count(), kShardCount - stopped_count);
    EXPECT_EQ(status.unavailable_segment_count(), stopped_count == 5);
    restart_leader(get_segment_owner(referenced_ranges_.begin()->first));
    simulator_.run_for(10s);
    EXPECT_EQ(get_highest_gauge("most_missing_shards"), stopped_count);
    EXPECT_EQ(get_highest_gauge("unavailable_segments"), stopped_count == 5);
  }
  start_nodes(nodes);
  EXPECT_TRUE(wait_until([&] { return get_status().lowest_shard_count() == kShardCount; }, 5s));
}

TEST_F(RedundancyTest, StoppedNodesOutsideASegmentDoNotCount) {
  start_cluster(18);
  add_file("file");
  seal_segments();
  const std::vector<int> nodes = get_shard_nodes("file");
  for (int index = kMetadataNodeCount; index < cluster_->get_node_count(); ++index) {
    if (std::ranges::count(nodes, index) == 0) crash_nodes({index});
  }
  crash_nodes({nodes[0]});
  EXPECT_EQ(get_surveyed_status().lowest_shard_count(), 13);
}

TEST_F(RedundancyTest, OpenSegmentOnNineNodesIsNeverReportedAsReadable) {
  start_cluster(14);
  add_file("file");
  const std::vector<int> nodes = get_shard_nodes("file");
  crash_nodes({nodes.begin(), nodes.begin() + 5});
  EXPECT_FALSE(wait_until([&] { return get_surveyed_status().lowest_shard_count() != 9; }, 1min));
}

TEST_F(RedundancyTest, PartitionWithoutALeaderMakesTheRedundancyUnknown) {
  start_cluster(14);
  add_file("file");
  crash_nodes({0, 1, 2, 3, 4});
  simulator_.run_for(5s);
  const proto::MaintenanceStatus status = get_surveyed_status();
  EXPECT_FALSE(status.is_redundancy_known());
  EXPECT_EQ(status.lowest_shard_count(), 0);
  EXPECT_EQ(get_highest_gauge("redundancy_known"), 0);
}

TEST_F(RedundancyTest, GaugesDoNotTrustTheMapOfAControllerWithoutAQuorum) {
  start_cluster(18, /*separate_roles=*/false);
  add_file("file");
  seal_segments();
  // The controller's voters with the fewest other replicas.
  std::multimap<size_t, int> voters;
  for (int index = 0; index < cluster_->get_node_count(); ++index) {
    GroupHost& host = *cluster_->find_node(index)->find_group_host();
    if (host.find_replica(kControllerGroupId)) voters.emplace(host.get_statuses().size(), index);
  }
  for (int i = 0; i < 5; ++i) crash_nodes({voters.extract(voters.begin()).mapped()});
  simulator_.run_for(10s);
  const int true_count = count_true_shards();
  EXPECT_EQ(get_surveyed_status().lowest_shard_count(), true_count);
  EXPECT_GE(get_highest_gauge("most_missing_shards"), kShardCount - true_count);
  EXPECT_EQ(get_highest_gauge("redundancy_known"), 0);
}

TEST_F(RedundancyTest, FilesDeletedFromRunningNodesAreRebuiltWithoutACommand) {
  start_cluster(14);
  add_file("file");
  seal_segments();
  for (int index = kMetadataNodeCount; index < kMetadataNodeCount + 5; ++index) {
    damage_files(index);
    EXPECT_EQ(count_true_shards(), 13);
    simulator_.run_for(15s);
    EXPECT_EQ(count_true_shards(), 14);
  }
  EXPECT_TRUE(are_files_intact());
}

TEST_F(RedundancyTest, EveryCommandSeesTruncatedFiles) {
  options_.node.maintenance.is_backfill_enabled = false;
  start_cluster(14);
  add_file("file");
  seal_segments();
  damage_files(kMetadataNodeCount, 5000);
  EXPECT_EQ(check_consistency().degraded_segment_count, 1);
  damage_files(kMetadataNodeCount + 1, 5000);
  EXPECT_EQ(get_inspection("file").get_lowest_shard_count(), 12);
  damage_files(kMetadataNodeCount + 2, 5000);
  EXPECT_TRUE(is_error(wait_for_backfill(3s), ErrorCode::kDeadlineExceeded));
  EXPECT_EQ(get_surveyed_status().lowest_shard_count(), 11);
}

class RandomRedundancyTest : public RedundancyTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr int kStorageNodeCount = 20;

  RandomRedundancyTest() : RedundancyTest(GetParam()) {}

  uint64_t draw_below(uint64_t limit) { return simulator_.get_random_engine()() % limit; }

  // Only four nodes ever lose data, so that all of it can be rebuilt.
  void inject_fault() {
    const int index = kMetadataNodeCount + static_cast<int>(draw_below(kStorageNodeCount));
    const int damaged_index = kMetadataNodeCount + index % kParityShardCount;
    const uint64_t kind = draw_below(8);
    if (kind < 3) return crash_nodes({index});
    if (kind == 3) return start_nodes({index});
    if (kind == 4) return restart_leader(draw_below(kPartitionCount));
    crash_nodes({damaged_index});
    SimulatedDisk& disk = cluster_->get_host(damaged_index).get_disk();
    if (kind == 5) {
      damage_files(damaged_index);
    } else if (kind == 6) {
      damage_files(damaged_index, draw_below(10'000));
    } else if (auto entry = old_contents_.extract(damaged_index)) {
      disk.restore_contents(std::move(entry.mapped()));
    }
    start_nodes({damaged_index});
  }

  void start_all_nodes() {
    for (int index = 0; index < cluster_->get_node_count(); ++index) start_nodes({index});
  }

  std::map<int, SimulatedDisk::Contents> old_contents_;
};

INSTANTIATE_TEST_SUITE_P(Seed, RandomRedundancyTest, testing::ValuesIn(get_test_seeds(4)),
                         testing::PrintToStringParamName());

TEST_P(RandomRedundancyTest, ReportNeverExceedsWhatTheDisksHold) {
  options_.node.controller.epoch_interval = 30s;
  options_.node.controller.dead_timeout = GetParam() % 2 == 0 ? 15s : 5min;
  options_.node.maintenance.commit_grace_period = 20s;
  start_cluster(kStorageNodeCount);
  int exact_degraded_count = 0;
  for (int round = 0; round < 4; ++round) {
    for (int index = kMetadataNodeCount; index < kMetadataNodeCount + kParityShardCount; ++index) {
      old_contents_[index] = cluster_->get_host(index).get_disk().copy_durable_contents();
    }
    for (int i = 0; i < 2; ++i) add_file(fmt::format("file.{}.{}", round, i));
    for (int step = 0; step < 36; ++step) {
      if (step % 3 == 0) inject_fault();
      const int reported_count = static_cast<int>(
          get_surveyed_status(draw_below(4) == 0 ? 2s : 10ms).lowest_shard_count());
      // Repair rewrites a segment that has no relocation target left.
      if (get_metric("compaction_written_bytes_total") > 0) update_referenced_ranges();
      const int true_count = count_true_shards();
      ASSERT_LE(reported_count, true_count) << "round " << round << ", step " << step;
      exact_degraded_count += reported_count == true_count && true_count < kShardCount;
      simulator_.run_for(1ms * (1 << draw_below(14)));
    }
    start_all_nodes();
    ASSERT_TRUE(is_ok(wait_for_backfill(10min)));
    ASSERT_TRUE(
        wait_until([&] { return get_surveyed_status().lowest_shard_count() == kShardCount; }, 20s));
  }
  EXPECT_GT(exact_degraded_count, 0);
  EXPECT_TRUE(are_files_intact());
}

}  // namespace
}  // namespace quorumfs
