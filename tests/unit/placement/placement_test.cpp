#include "cluster/placement.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "support/result_assertions.h"

namespace quorumfs {
namespace {

using testing::Contains;
using testing::Not;

// Node ids are 1 to `node_count`.
proto::ClusterMap make_map(int node_count, int rack_count = 0) {
  proto::ClusterMap map;
  for (int i = 0; i < node_count; ++i) {
    proto::NodeRecord& node = *map.add_nodes();
    node.set_node_id(i + 1);
    node.set_has_storage_role(true);
    node.set_capacity_bytes(uint64_t{1} << 40);
    if (rack_count > 0) node.set_rack(std::to_string(i % rack_count));
  }
  return map;
}

proto::NodeRecord& get_node(proto::ClusterMap& map, NodeId node_id) {
  return *map.mutable_nodes(node_id - 1);
}

std::set<NodeId> choose_node_set(const proto::ClusterMap& map, const PlacementRequest& request) {
  const SegmentNodes nodes = get_value(choose_segment_nodes(map, request));
  std::set<NodeId> node_set(nodes.begin(), nodes.end());
  EXPECT_EQ(node_set.size(), kShardCount);
  return node_set;
}

int get_largest_rack_count(proto::ClusterMap& map, const std::set<NodeId>& nodes) {
  std::map<std::string, int> counts;
  int largest_count = 0;
  for (const NodeId node_id : nodes) {
    largest_count = std::max(largest_count, ++counts[get_node(map, node_id).rack()]);
  }
  return largest_count;
}

TEST(PlacementTest, RacksHoldAsFewFragmentsAsPossible) {
  for (const auto [rack_count, expected_limit] : {std::pair(20, 2), {7, 2}, {5, 3}, {2, 7}}) {
    proto::ClusterMap map = make_map(140, rack_count);
    for (uint64_t seed = 0; seed < 100; ++seed) {
      EXPECT_LE(get_largest_rack_count(map, choose_node_set(map, {.seed = seed})), expected_limit);
    }
  }
}

TEST(PlacementTest, NodeFailureReplacesOnlyThatNode) {
  proto::ClusterMap map = make_map(100);
  std::set<NodeId> expected_nodes = choose_node_set(map, {.seed = 5});
  const NodeId failed_node = expected_nodes.extract(expected_nodes.begin()).value();
  get_node(map, failed_node).set_state(proto::NODE_STATE_DOWN);
  const std::set<NodeId> nodes = choose_node_set(map, {.seed = 5});
  EXPECT_THAT(nodes, testing::IsSupersetOf(expected_nodes));
  EXPECT_THAT(nodes, Not(Contains(failed_node)));
}

TEST(PlacementTest, ImpairedNodesAreUsedLast) {
  proto::ClusterMap map = make_map(21);
  get_node(map, 1).set_has_storage_role(false);
  get_node(map, 2).set_is_full(true);
  get_node(map, 3).set_state(proto::NODE_STATE_DOWN);
  get_node(map, 4).set_is_draining(true);
  PlacementRequest request{.overlapping_nodes = {7}, .slow_nodes = {6}, .unreachable_nodes = {5}};
  EXPECT_EQ(*choose_node_set(map, request).begin(), 8);
  NodeId next_full_node = 21;
  for (const NodeId expected_node : {7, 6, 4, 3, 5}) {
    EXPECT_THAT(choose_node_set(map, request), Not(Contains(expected_node)));
    request.full_nodes.insert(next_full_node--);
    EXPECT_THAT(choose_node_set(map, request), Contains(expected_node));
  }
}

TEST(PlacementTest, TooFewNodesOrTooLittleSpaceIsAnError) {
  EXPECT_TRUE(is_error(choose_segment_nodes(make_map(13), {}), ErrorCode::kUnavailable));
  proto::ClusterMap map = make_map(14);
  get_node(map, 1).set_is_full(true);
  EXPECT_TRUE(is_error(choose_segment_nodes(map, {}), ErrorCode::kNoSpace));
  get_node(map, 1).set_state(proto::NODE_STATE_DEAD);
  get_node(map, 2).set_state(proto::NODE_STATE_DOWN);
  EXPECT_TRUE(is_ok(choose_segment_nodes(map, {})));
  EXPECT_TRUE(is_error(choose_segment_nodes(map, {.full_nodes = {3}}), ErrorCode::kNoSpace));
  EXPECT_TRUE(is_ok(choose_segment_nodes(map, {.full_nodes = {3}, .may_use_reserve = true})));
}

TEST(PlacementTest, OneWriterCanUseNearlyAllSpace) {
  for (const int node_count : {18, 24}) {
    for (uint64_t seed = 0; seed < 20; ++seed) {
      proto::ClusterMap map = make_map(node_count);
      int total_percent = 0;
      while (const Result<SegmentNodes> nodes = choose_segment_nodes(map, {.seed = seed})) {
        for (const NodeId node_id : *nodes) {
          proto::NodeRecord& node = get_node(map, node_id);
          node.set_used_percent(node.used_percent() + 1);
          node.set_is_full(node.used_percent() >= 100);
          ++total_percent;
        }
      }
      EXPECT_GE(total_percent, 97 * node_count) << node_count << " nodes, seed " << seed;
    }
  }
}

TEST(PlacementTest, LoadFollowsFreeSpaceAndCopysetsAreLimited) {
  proto::ClusterMap map = make_map(200);
  for (NodeId node_id = 1; node_id <= 100; ++node_id) get_node(map, node_id).set_used_percent(50);
  std::map<NodeId, int> counts;
  for (uint64_t seed = 0; seed < kCopysetCount; ++seed) {
    for (const NodeId node_id : choose_node_set(map, {.seed = seed})) ++counts[node_id];
  }
  const double mean_count = kCopysetCount * kShardCount / 200.0;
  for (NodeId node_id = 1; node_id <= 200; ++node_id) {
    const double expected_count = mean_count * (node_id <= 100 ? 2.0 : 4.0) / 3;
    EXPECT_NEAR(counts[node_id], expected_count, expected_count * 0.3) << "node " << node_id;
  }
  EXPECT_EQ(choose_node_set(map, {.seed = 9}), choose_node_set(map, {.seed = 9 + kCopysetCount}));
}

TEST(RelocationTest, TargetIsNewUpAndKeepsTheRackLimit) {
  proto::ClusterMap map = make_map(70, 7);
  for (uint64_t seed = 0; seed < 50; ++seed) {
    std::set<NodeId> nodes = choose_node_set(map, {.seed = seed});
    const std::vector<NodeId> members(nodes.begin(), nodes.end());
    get_node(map, members[0]).set_state(proto::NODE_STATE_DEAD);
    const NodeId target = get_value(choose_relocation_target(map, members, {}, seed));
    EXPECT_THAT(members, Not(Contains(target)));
    EXPECT_NE(get_value(choose_relocation_target(map, members, {target}, seed)), target);
    nodes.erase(members[0]);
    nodes.insert(target);
    EXPECT_EQ(get_largest_rack_count(map, nodes), 2);
    get_node(map, members[0]).set_state(proto::NODE_STATE_UP);
  }
}

TEST(RelocationTest, RepairsKeepTheSegmentsOfACopysetOnFewNodes) {
  for (uint64_t copyset = 0; copyset < 5; ++copyset) {
    proto::ClusterMap map = make_map(600, 30);
    const SegmentNodes original_nodes = get_value(choose_segment_nodes(map, {.seed = copyset}));
    std::vector<SegmentNodes> segments(60, original_nodes);
    for (int shard_index = 0; shard_index < 3; ++shard_index) {
      get_node(map, original_nodes[shard_index]).set_state(proto::NODE_STATE_DEAD);
      for (size_t i = 0; i < segments.size(); ++i) {
        segments[i][shard_index] = get_value(choose_relocation_target(map, segments[i], {}, i));
      }
    }
    std::set<NodeId> used_nodes;
    for (const SegmentNodes& nodes : segments) used_nodes.insert(nodes.begin(), nodes.end());
    EXPECT_GT(used_nodes.size(), kShardCount);
    EXPECT_LE(used_nodes.size(), kShardCount + 6);
  }
}

TEST(RelocationTest, FullNodeIsTheLastChoice) {
  proto::ClusterMap map = make_map(5);
  get_node(map, 2).set_state(proto::NODE_STATE_DOWN);
  get_node(map, 3).set_is_draining(true);
  get_node(map, 4).set_is_full(true);
  const std::vector<NodeId> members{1};
  EXPECT_EQ(get_value(choose_relocation_target(map, members, {}, 0)), 5);
  EXPECT_EQ(get_value(choose_relocation_target(map, members, {5}, 0)), 4);
  EXPECT_TRUE(is_error(choose_relocation_target(map, members, {4, 5}, 0), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace quorumfs
