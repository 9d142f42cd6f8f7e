// Reads and edits the records of a valid cluster map.
#pragma once

#include <string>
#include <vector>

#include "common/ids.h"
#include "proto/cluster.pb.h"

namespace quorumfs {

// Returns null if `map` has no such node.
const proto::NodeRecord* find_node_record(const proto::ClusterMap& map, NodeId node_id);
// Replaces the record with the same node_id, or inserts `node` in order.
void put_node_record(proto::ClusterMap& map, proto::NodeRecord node);
void erase_node_record(proto::ClusterMap& map, NodeId node_id);
// Returns null if `map` has no such group.
const proto::GroupRecord* find_group_record(const proto::ClusterMap& map, GroupId group_id);
// Returns false if `map` has no record with the same group_id.
bool replace_group_record(proto::ClusterMap& map, proto::GroupRecord group);
// Requires that the group_id equals the partition_count of `map`.
void append_partition_record(proto::ClusterMap& map, proto::GroupRecord group);

// Orders "node.2" before "node.10".
std::vector<proto::NodeRecord> sort_nodes_by_name(const proto::ClusterMap& map);

bool is_group_member(const proto::GroupRecord& group, NodeId node_id);
// Returns the number of groups that `node_id` is a member of.
int count_replicas(const proto::ClusterMap& map, NodeId node_id);

// Returns "up", "down" or "dead".
std::string get_node_state_name(proto::NodeState state);
// Returns "controller" or "partition N".
std::string get_group_name(GroupId group_id);

}  // namespace quorumfs
