#pragma once

#include "cluster/map_records.h"
#include "controller/replica_placement.h"
#include "rpc/program_version.h"
#include "support/result_assertions.h"

namespace quorumfs {

inline constexpr uint64_t kTestClusterId = 77;

// Has both roles. With `rack_count` 0 it has no rack.
inline proto::NodeRecord make_test_node(NodeId node_id, int rack_count = 0) {
  proto::NodeRecord node;
  node.set_node_id(node_id);
  node.set_name(fmt::format("node.{}", node_id));
  node.set_address(fmt::format("node.{}:1", node_id));
  if (rack_count > 0) node.set_rack(fmt::format("rack.{}", node_id % rack_count));
  node.set_has_storage_role(true);
  node.set_has_metadata_role(true);
  *node.mutable_program_version() = make_program_version();
  return node;
}

// The nodes have the ids 1 to `node_count`.
inline proto::ClusterMap make_test_map(int node_count, uint32_t partition_count = 4,
                                       int rack_count = 0) {
  std::vector<proto::NodeRecord> nodes;
  for (int id = 1; id <= node_count; ++id) nodes.push_back(make_test_node(id, rack_count));
  return get_value(create_initial_map(kTestClusterId, nodes, partition_count));
}

inline proto::NodeRecord& get_mutable_node(proto::ClusterMap& map, NodeId node_id) {
  return *std::ranges::find(*map.mutable_nodes(), node_id, &proto::NodeRecord::node_id);
}

}  // namespace quorumfs
