#include "cluster/map_records.h"

#include <algorithm>

namespace quorumfs {
namespace {

int find_insertion_index(const proto::ClusterMap& map, NodeId node_id) {
  return std::ranges::lower_bound(map.nodes(), node_id, {}, &proto::NodeRecord::node_id) -
         map.nodes().begin();
}

}  // namespace

const proto::NodeRecord* find_node_record(const proto::ClusterMap& map, NodeId node_id) {
  const int index = find_insertion_index(map, node_id);
  const bool is_found = index < map.nodes_size() && map.nodes(index).node_id() == node_id;
  return is_found ? &map.nodes(index) : nullptr;
}

void put_node_record(proto::ClusterMap& map, proto::NodeRecord node) {
  auto& nodes = *map.mutable_nodes();
  const int index = find_insertion_index(map, node.node_id());
  if (find_node_record(map, node.node_id()) == nullptr) {
    nodes.Add();
    std::rotate(nodes.pointer_begin() + index, nodes.pointer_end() - 1, nodes.pointer_end());
  }
  nodes[index] = std::move(node);
}

void erase_node_record(proto::ClusterMap& map, NodeId node_id) {
  if (find_node_record(map, node_id) == nullptr) return;
  map.mutable_nodes()->DeleteSubrange(find_insertion_index(map, node_id), 1);
}

const proto::GroupRecord* find_group_record(const proto::ClusterMap& map, GroupId group_id) {
  const uint32_t index = group_id == kControllerGroupId ? map.groups_size() - 1 : group_id;
  if (index >= static_cast<uint32_t>(map.groups_size())) return nullptr;
  const proto::GroupRecord& group = map.groups(index);
  return group.group_id() == group_id ? &group : nullptr;
}

bool replace_group_record(proto::ClusterMap& map, proto::GroupRecord group) {
  const auto found =
      std::ranges::find(*map.mutable_groups(), group.group_id(), &proto::GroupRecord::group_id);
  if (found == map.mutable_groups()->end()) return false;
  *found = std::move(group);
  return true;
}

void append_partition_record(proto::ClusterMap& map, proto::GroupRecord group) {
  *map.add_groups() = std::move(group);
  // The controller stays last.
  map.mutable_groups()->SwapElements(map.groups_size() - 2, map.groups_size() - 1);
  map.set_partition_count(map.partition_count() + 1);
}

std::vector<proto::NodeRecord> sort_nodes_by_name(const proto::ClusterMap& map) {
  std::vector<proto::NodeRecord> nodes(map.nodes().begin(), map.nodes().end());
  std::ranges::sort(nodes, {}, [](const proto::NodeRecord& node) {
    const std::string_view name = node.name();
    return std::tuple(name.substr(0, name.find_first_of("0123456789")), name.size(), name);
  });
  return nodes;
}

bool is_group_member(const proto::GroupRecord& group, NodeId node_id) {
  return std::ranges::find(group.member_ids(), node_id) != group.member_ids().end();
}

int count_replicas(const proto::ClusterMap& map, NodeId node_id) {
  return std::ranges::count_if(map.groups(), [&](const proto::GroupRecord& group) {
    return is_group_member(group, node_id);
  });
}

std::string get_node_state_name(proto::NodeState state) {
  if (state == proto::NODE_STATE_UP) return "up";
  return state == proto::NODE_STATE_DOWN ? "down" : "dead";
}

std::string get_group_name(GroupId group_id) {
  return group_id == kControllerGroupId ? "controller" : "partition " + std::to_string(group_id);
}

}  // namespace quorumfs
