#include "metadata/format_version.h"

#include "metadata_cluster.h"

namespace quorumfs {
namespace {

constexpr Feature kFeature{"the test", 2};

// Partitions 0 and 1 have different leaders.
class FormatVersionTest : public testing::Test, public MetadataCluster {
 protected:
  FormatVersionTest() {
    while (find_leader(0) == find_leader(1)) {
      const NodeId leader_id = find_leader(0);
      crash_node(leader_id);
      start_node(leader_id);
      simulator.run_for(5s);
    }
  }

  // The other nodes keep their old map.
  void deliver_finalization_to_leader(PartitionId partition_id) {
    ClusterView& view = get_cluster_view(find_leader(partition_id));
    proto::ClusterMap map = *view.get_map();
    map.set_version(map.version() + 1);
    map.set_cluster_version(2);
    view.update_map(std::move(map));
  }

  Result<void> require_feature_on_leader(PartitionId partition_id) {
    const NodeId node_id = find_leader(partition_id);
    return simulator.run_task(
        get_host(node_id),
        require_feature(get_replica(node_id, partition_id), get_partition(node_id, partition_id),
                        get_cluster_view(node_id), kFeature, simulator.get_time() + 2s));
  }

  const InodeId remote_directory_id = create_directory(kRootInodeId, "remote", 1);
  const proto::InodeAttributes file = mutate_inode(make_create(kRootInodeId, "file"));
};

TEST_F(FormatVersionTest, LeaderRefusesAFeatureUntilItHasRaisedThePartition) {
  EXPECT_TRUE(is_error(require_feature_on_leader(0), ErrorCode::kNotSupported));
  EXPECT_FALSE(get_tables(0).has_feature(kFeature));
  deliver_finalization_to_leader(0);
  EXPECT_FALSE(get_tables(0).has_feature(kFeature));
  EXPECT_TRUE(is_ok(require_feature_on_leader(0)));
  EXPECT_TRUE(get_tables(0).has_feature(kFeature));
  expect_consistent_state();
}

TEST_F(FormatVersionTest, UncommittedRaiseGivesADefiniteError) {
  const NodeId leader_id = find_leader(0);
  simulator.isolate_host(get_host(leader_id).get_name());
  deliver_finalization_to_leader(0);
  EXPECT_TRUE(is_error(require_feature_on_leader(0), ErrorCode::kUnavailable));
}

// The parameter is the partition whose leader has the new map. Partition 0 coordinates.
class BranchVersionTest : public FormatVersionTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Partition, BranchVersionTest, testing::Values(0, 1));

TEST_P(BranchVersionTest, TransactionRaisesThePartitionWhoseLeaderHasAnOldMap) {
  const PartitionId other_id = 1 - GetParam();
  simulator.run_for(1s);
  deliver_finalization_to_leader(GetParam());
  simulator.run_for(1s);
  ASSERT_TRUE(get_tables(GetParam()).has_feature(kFeature));
  ASSERT_FALSE(get_tables(other_id).has_feature(kFeature));
  get_value(mutate(make_rename(kRootInodeId, "file", remote_directory_id, "file")));
  EXPECT_TRUE(get_tables(other_id).has_feature(kFeature));
  EXPECT_TRUE(is_ok(require_feature_on_leader(other_id)));
  expect_consistent_state();
}

}  // namespace
}  // namespace quorumfs
