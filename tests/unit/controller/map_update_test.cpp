#include "cluster/map_update.h"

#include "test_maps.h"

namespace quorumfs {
namespace {

class MapUpdateTest : public testing::Test {
 protected:
  MapUpdateTest() { view_.update_map(map_); }

  void add_node(NodeId node_id) {
    map_.set_version(map_.version() + 1);
    proto::NodeRecord node = make_test_node(node_id);
    node.set_modified_version(map_.version());
    put_node_record(map_, node);
  }

  void expect_view_equals_map() { EXPECT_EQ(view_.get_map()->DebugString(), map_.DebugString()); }

  proto::ClusterMap map_ = make_test_map(1000, 256);
  ClusterView view_;
};

TEST_F(MapUpdateTest, DeltaKeepsTheClusterVersionAndTheFieldsOfANewerRelease) {
  add_node(5000);
  map_.set_cluster_version(7);
  proto::ClusterMap::GetReflection()->MutableUnknownFields(&map_)->AddVarint(999, 1);
  ASSERT_TRUE(is_ok(apply_map_update(view_, create_map_update(map_, 1))));
  expect_view_equals_map();
}

TEST_F(MapUpdateTest, DeltaHasOnlyChangedRecordsAndReproducesTheMap) {
  add_node(5000);
  add_node(4000);
  map_.set_epoch(9);
  map_.set_rollback_epoch(7);
  map_.set_are_partitions_suspended(true);
  map_.mutable_backup_retention()->set_epoch(3);
  map_.mutable_groups(7)->add_member_ids(4000);
  map_.mutable_groups(7)->set_modified_version(map_.version());
  const proto::ClusterMapUpdate update = create_map_update(map_, 1);
  EXPECT_EQ(update.map().nodes_size(), 2);
  EXPECT_EQ(update.map().groups_size(), 1);
  ASSERT_TRUE(is_ok(apply_map_update(view_, update)));
  expect_view_equals_map();
}

TEST_F(MapUpdateTest, DeltaAppliesToAVersionBetweenItsBaseAndItsOwn) {
  add_node(5000);
  view_.update_map(map_);
  add_node(4000);
  ASSERT_TRUE(is_ok(apply_map_update(view_, create_map_update(map_, 1))));
  expect_view_equals_map();
}

TEST_F(MapUpdateTest, RemovalSendsTheWholeMap) {
  erase_node_record(map_, 500);
  map_.set_version(2);
  map_.set_oldest_delta_base_version(2);
  ASSERT_TRUE(is_ok(apply_map_update(view_, create_map_update(map_, 1))));
  EXPECT_EQ(view_.find_node(500), nullptr);
}

TEST_F(MapUpdateTest, ForeignOrMalformedUpdateLeavesTheViewUnchanged) {
  add_node(5000);
  add_node(5001);
  EXPECT_TRUE(
      is_error(apply_map_update(view_, create_map_update(map_, 2)), ErrorCode::kProtocolError));
  proto::ClusterMapUpdate update = create_map_update(map_, 0);
  update.mutable_map()->mutable_groups()->RemoveLast();
  EXPECT_TRUE(is_error(apply_map_update(view_, update), ErrorCode::kProtocolError));
  map_.set_cluster_id(78);
  EXPECT_TRUE(is_error(apply_map_update(view_, create_map_update(map_, 0)), ErrorCode::kConflict));
  EXPECT_EQ(view_.get_map()->version(), 1);
}

}  // namespace
}  // namespace quorumfs
