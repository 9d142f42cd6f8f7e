// Nodes run without disks that hold data, and the disks return intact.
#include <numeric>

#include "maintenance/file_extents.h"
#include "metadata/segments/segment_service.h"
#include "metadata/state/partition.h"
#include "protocol/controller_methods.h"
#include "simulation/maintenance/disk_census.h"
#include "simulation/maintenance/maintenance_fixture.h"
#include "support/seeds.h"

namespace quorumfs {
namespace {

constexpr size_t kFileBytes = 200'000;

class AbsentDiskTest : public MaintenanceFixture {
 protected:
  explicit AbsentDiskTest(uint64_t seed = 1) : MaintenanceFixture(seed) {
    options_.disks_per_node = 3;
    options_.node.maintenance.is_compaction_enabled = false;
  }

  // Returns the nodes of the file's segment.
  std::vector<int> start_with_file(const std::string& name) {
    start_cluster(kShardCount);
    append_to_file(name, kFileBytes);
    get_value(wait_for_backfill(1min));
    return get_shard_nodes(name);
  }

  void restart_nodes(const std::vector<int>& indexes, bool lacks_used_disks) {
    crash_nodes(indexes);
    for (const int index : indexes) {
      get_value(
          cluster_->start_node(index, lacks_used_disks ? find_used_disks(index) : std::set<int>()));
    }
    simulator_.run_for(10s);
  }

  void close_segments() {
    call_group(kControllerGroupId, kRaiseEpoch);
    simulator_.run_for(options_.node.maintenance.commit_grace_period + 45s);
  }

  void replace_five_nodes(const std::vector<int>& nodes) {
    add_nodes(5);
    for (int i = 0; i < 5; ++i) start_drain(nodes[i]);
    for (int i = 0; i < 5; ++i) {
      ASSERT_TRUE(wait_until([&] { return count_segments(nodes[i]) == 0; }, 3min));
    }
    simulator_.run_for(10s);
  }
};

TEST_F(AbsentDiskTest, RebuiltCopyOrItsOriginalIsDeletedAfterTheDiskReturns) {
  const std::vector<int> nodes = start_with_file("file");
  close_segments();
  const std::set<int> used_disks = find_used_disks(nodes[0]);
  crash_nodes({nodes[0]});
  get_value(cluster_->start_node(nodes[0], used_disks));
  ASSERT_TRUE(wait_until([&] { return find_used_disks(nodes[0]).size() == 2; }, 2min));
  restart_nodes({nodes[0]}, /*lacks_used_disks=*/false);
  EXPECT_TRUE(wait_until([&] { return find_used_disks(nodes[0]).size() == 1; }, 1min));
  crash_nodes({nodes.begin() + 1, nodes.begin() + 5});
  EXPECT_TRUE(are_files_intact());
}

TEST_F(AbsentDiskTest, SealCoversReferencedRangesThatNoNodeLists) {
  const std::vector<int> nodes = start_with_file("old");
  restart_nodes(nodes, /*lacks_used_disks=*/true);
  EXPECT_EQ(get_metric("storage_failed_disks"), kShardCount);
  append_to_file("new", kFileBytes);
  close_segments();
  EXPECT_GT(get_status().unavailable_bytes(), 0);
  EXPECT_FALSE(wait_for_backfill(10s));
  restart_nodes(nodes, /*lacks_used_disks=*/false);
  replace_five_nodes(nodes);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(AbsentDiskTest, RangeThatAllNodesHaveLostIsReportedInAnOpenSegment) {
  options_.disks_per_node = 1;
  const std::vector<int> nodes = start_with_file("first");
  std::map<int, SimulatedDisk::Contents> images;
  for (const int node : nodes) {
    images[node] = cluster_->get_host(node).get_disk().copy_durable_contents();
  }
  append_to_file("second", kFileBytes);
  get_value(wait_for_backfill(1min));
  ASSERT_EQ(get_inspection("first").extents[0].segment_id(),
            get_inspection("second").extents[0].segment_id());
  crash_nodes(nodes);
  for (const int node : nodes) cluster_->get_host(node).get_disk().restore_contents(images[node]);
  start_nodes(nodes);
  simulator_.run_for(10s);
  EXPECT_EQ(get_status().lowest_shard_count(), 0);
  EXPECT_FALSE(wait_for_backfill(10s));
}

TEST_F(AbsentDiskTest, SealThatAnEarlierReleaseMadeTooShortIsExtended) {
  const std::vector<int> nodes = start_with_file("file");
  close_segments();
  const SegmentId segment_id = get_inspection("file").extents[0].segment_id();
  const PartitionId owner = get_segment_owner(segment_id);
  const int leader = get_leader_index(owner);
  const auto replica = cluster_->find_node(leader)->find_group_host()->find_replica(owner);
  proto::SegmentUpdate update = make_segment_update(segment_id);
  *update.mutable_seal()->mutable_checked_locations() =
      dynamic_cast<Partition&>(replica->get_state_machine())
          .get_segment_table()
          .find_segment(segment_id)
          .value()
          .layout()
          .locations();
  get_value(
      simulator_.run_task(cluster_->get_host(leader),
                          propose_segment_updates(*replica, {update}, simulator_.get_time() + 5s)));
  replace_five_nodes(nodes);
  EXPECT_TRUE(are_files_intact());
}

TEST_F(AbsentDiskTest, SealedRangesOfABackupDoNotShrink) {
  const std::vector<int> nodes = start_with_file("file");
  create_backup();
  remove_file("file");
  close_segments();
  restart_nodes({nodes.begin() + 7, nodes.end()}, /*lacks_used_disks=*/true);
  EXPECT_GT(get_status().unavailable_bytes(), 0);
  restart_nodes({nodes.begin() + 7, nodes.end()}, /*lacks_used_disks=*/false);
  EXPECT_EQ(get_status().unavailable_bytes(), 0);
  replace_five_nodes(nodes);
  EXPECT_TRUE(are_backups_intact());
}

TEST_F(AbsentDiskTest, DrainKeepsTheSourcesOfAnUnsealedBackupWhileDisksAreAbsent) {
  const std::vector<int> nodes = start_with_file("file");
  create_backup();
  remove_file("file");
  restart_nodes({nodes.begin() + 7, nodes.end()}, /*lacks_used_disks=*/true);
  add_nodes(5);
  for (int i = 0; i < 5; ++i) start_drain(nodes[i]);
  close_segments();
  restart_nodes({nodes.begin() + 7, nodes.end()}, /*lacks_used_disks=*/false);
  EXPECT_TRUE(wait_until([&] { return count_segments(nodes[0]) == 0; }, 3min));
  EXPECT_TRUE(are_backups_intact());
}

class RandomAbsentDiskTest : public AbsentDiskTest, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomAbsentDiskTest() : AbsentDiskTest(GetParam()) {}

  int draw_below(size_t limit) {
    return static_cast<int>(simulator_.get_random_engine()() % limit);
  }

  void restart_storage_nodes(int absence_percent) {
    for (int node = kMetadataNodeCount; node < cluster_->get_node_count(); ++node) {
      std::set<int> absent_disks;
      for (int i = 0; i < options_.disks_per_node; ++i) {
        if (draw_below(100) < absence_percent) absent_disks.insert(i);
      }
      absent_disks.erase(draw_below(options_.disks_per_node));
      cluster_->crash_node(node);
      get_value(cluster_->start_node(node, absent_disks));
    }
    simulator_.run_for(3s);
  }

  // Returns the fewest shards on the disks of any range of a file.
  int count_shards_on_disks() {
    auto segments = read_all_fragments(*cluster_);
    int shard_count = kShardCount;
    for (const auto& [name, file] : files_) {
      for (const proto::Extent& extent : get_inspection(name).extents) {
        shard_count =
            std::min(shard_count, SegmentSnapshot(segments[extent.segment_id()])
                                      .get_lowest_shard_count(RangeSet(get_stripe_range(extent))));
      }
    }
    return shard_count;
  }
};

TEST_P(RandomAbsentDiskTest, FilesAndBackupsSurviveAbsentDisksAndDrains) {
  shorten_reclamation_delays();
  options_.node.maintenance.is_compaction_enabled = true;
  start_cluster(kShardCount + 1);
  int drain_count = 0;
  for (int round = 0; round < 8; ++round) {
    for (int i = 0; i < 4; ++i) {
      append_to_file(fmt::format("file.{}.{}", round, i), 1 + draw_below(kFileBytes));
      if (i == 1) restart_storage_nodes(/*absence_percent=*/50 * draw_below(3));
    }
    if (draw_below(2) == 0) create_backup();
    for (int i = 0; i < 3; ++i) {
      remove_file(std::string(std::next(files_.begin(), draw_below(files_.size()))->first));
    }
    for (int i = draw_below(3); i > 0; --i) {
      add_nodes(1);
      start_drain(kMetadataNodeCount + drain_count++);
    }
    simulator_.run_for(draw_below(20) * 1s);
  }

  restart_storage_nodes(/*absence_percent=*/0);
  for (int i = 0; i < drain_count; ++i) {
    ASSERT_TRUE(wait_until([&] { return count_segments(kMetadataNodeCount + i) == 0; }, 5min));
    cluster_->crash_node(kMetadataNodeCount + i);
  }
  ASSERT_TRUE(is_ok(wait_for_backfill(5min)));
  EXPECT_EQ(count_shards_on_disks(), kShardCount);
  EXPECT_TRUE(wait_until([&] { return get_status().lowest_shard_count() == kShardCount; }, 1min));
  for (int i = 1; i <= kShardCount - kDataShardCount; ++i) {
    cluster_->crash_node(cluster_->get_node_count() - i);
  }
  EXPECT_TRUE(are_files_intact());
  EXPECT_TRUE(are_backups_intact());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomAbsentDiskTest, testing::ValuesIn(get_test_seeds(3)));

}  // namespace
}  // namespace quorumfs
