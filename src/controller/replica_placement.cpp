#include "controller/replica_placement.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <tuple>

#include "cluster/map_records.h"
#include "cluster/partition_counts.h"
#include "common/stripe_geometry.h"
#include "controller/node_monitor.h"

namespace quorumfs {
namespace {

// Limits the snapshots that one node receives at a time.
constexpr int kMaxJoinCountPerNode = 2;

bool can_keep_replica(const proto::NodeRecord* node) {
  return node != nullptr && node->has_metadata_role() && !node->is_draining() &&
         node->state() != proto::NODE_STATE_DEAD;
}

bool can_receive_replica(const proto::NodeRecord* node) {
  return can_keep_replica(node) && !node->is_in_maintenance() &&
         node->state() == proto::NODE_STATE_UP;
}

bool is_slow_node(const proto::ClusterMap& map, NodeId node_id) {
  const proto::NodeRecord* node = find_node_record(map, node_id);
  return node != nullptr && node->is_slow();
}

// A group without a majority cannot finish a move, so the limits on moves ignore it. It still gets
// a new member, which a restore can use.
bool has_majority(const proto::ClusterMap& map, const proto::GroupRecord& group) {
  const int voter_count = group.member_ids_size() - (group.joining_node_id() != 0 ? 1 : 0);
  return std::ranges::count_if(group.member_ids(), [&](NodeId node_id) {
           const proto::NodeRecord* node = find_node_record(map, node_id);
           return node_id != group.joining_node_id() && node != nullptr &&
                  node->state() == proto::NODE_STATE_UP;
         }) > voter_count / 2;
}

// Orders the nodes differently for each group.
uint64_t compute_member_rank(NodeId node_id, GroupId group_id) {
  const uint64_t product = (node_id ^ (group_id * 0x9e3779b97f4a7c15)) * 0xbf58476d1ce4e5b9;
  return product ^ (product >> 31);
}

// Orders equally loaded nodes. Partitions have one order, so that they share sets of members, and
// with them their batches of messages. The controller has another, so that it spans the sets.
uint64_t compute_tie_breaker(NodeId node_id, GroupId group_id) {
  return group_id == kControllerGroupId ? compute_member_rank(node_id, group_id) : node_id;
}

// Tracks the load of each node as it will be once the planned moves have completed.
class ReplicaPlanner {
 public:
  explicit ReplicaPlanner(const proto::ClusterMap& map,
                          const std::set<NodeId>& unreachable_node_ids = {})
      : map_(map) {
    for (const proto::NodeRecord& node : map.nodes()) {
      if (can_receive_replica(&node) && !unreachable_node_ids.contains(node.node_id()))
        candidates_.push_back(&node);
    }
    for (const proto::GroupRecord& group : map.groups()) {
      for (const NodeId node_id : group.member_ids()) ++replica_counts_[node_id];
      --replica_counts_[group.leaving_node_id()];
      if (has_majority(map, group)) ++join_counts_[group.joining_node_id()];
    }
  }

  void add_founders(proto::GroupRecord& group) {
    while (group.member_ids_size() < kVoterCount) {
      const proto::NodeRecord* node = choose_target(group, 0);
      if (node == nullptr) break;
      group.add_member_ids(node->node_id());
      ++replica_counts_[node->node_id()];
    }
    // Callers that try the members in order then do not meet the same node first in every group.
    std::ranges::sort(*group.mutable_member_ids(), {}, [&](NodeId node_id) {
      return compute_member_rank(node_id, group.group_id());
    });
  }

  // Restores nine members that can keep their replicas.
  std::optional<proto::GroupRecord> plan_repair(const proto::GroupRecord& group) {
    if (group.member_ids_size() < kVoterCount) return start_move(group, choose_target(group, 0), 0);
    const NodeId leaving_id = choose_leaving_member(group);
    if (group.member_ids_size() > kVoterCount) return record_move(group, 0, leaving_id);
    if (can_keep_replica(find_node_record(map_, leaving_id))) return std::nullopt;
    return start_move(group, choose_target(group, leaving_id), leaving_id);
  }

  // A group without a working member cannot finish a removal, but a restore needs such a member.
  std::optional<proto::GroupRecord> plan_restore_target(const proto::GroupRecord& group) {
    if (group.joining_node_id() != 0 || has_majority(map_, group) ||
        std::ranges::any_of(group.member_ids(), [&](NodeId node_id) {
          return can_keep_replica(find_node_record(map_, node_id));
        })) {
      return std::nullopt;
    }
    return start_move(group, choose_target(group, 0), group.leaving_node_id());
  }

  // A slow member still holds a copy, so it stays if its replacement would raise the largest number
  // of members in one rack.
  std::optional<proto::GroupRecord> plan_slow_member_move(const proto::GroupRecord& group) {
    if (count_working_members(group) != kVoterCount) return std::nullopt;
    for (const NodeId leaving_id : group.member_ids()) {
      if (!is_slow_node(map_, leaving_id)) continue;
      const proto::NodeRecord* target = choose_target(group, leaving_id);
      if (target == nullptr || target->is_slow()) break;
      int max_rack_count = 1;
      for (const auto& [rack, count] : count_racks(group, 0))
        max_rack_count = std::max(max_rack_count, count);
      if (get_rack_count(count_racks(group, leaving_id), target) < max_rack_count)
        return start_move(group, target, leaving_id);
    }
    return std::nullopt;
  }

  // Each such move lowers the sum of squares of the rack counts, or keeps it and lowers that of the
  // replica counts, so balancing terminates.
  std::optional<proto::GroupRecord> plan_balancing(const proto::GroupRecord& group) {
    if (count_working_members(group) != kVoterCount) return std::nullopt;
    const NodeId leaving_id = choose_leaving_member(group);
    const proto::NodeRecord* target = choose_target(group, leaving_id);
    if (target == nullptr || target->is_slow()) return std::nullopt;
    const RackCounts racks = count_racks(group, leaving_id);
    const std::pair target_cost(get_rack_count(racks, target), replica_counts_[target->node_id()]);
    const std::pair current_cost(get_rack_count(racks, find_node_record(map_, leaving_id)),
                                 replica_counts_[leaving_id] - 1);
    return target_cost < current_cost ? start_move(group, target, leaving_id) : std::nullopt;
  }

  int count_working_members(const proto::GroupRecord& group) const {
    return std::ranges::count_if(group.member_ids(), [&](NodeId node_id) {
      return can_receive_replica(find_node_record(map_, node_id));
    });
  }

 private:
  using RackCounts = std::map<std::string_view, int>;

  RackCounts count_racks(const proto::GroupRecord& group, NodeId excluded_id) const {
    RackCounts racks;
    for (const NodeId node_id : group.member_ids()) {
      const proto::NodeRecord* node = find_node_record(map_, node_id);
      if (node_id != excluded_id && node != nullptr && !node->rack().empty()) ++racks[node->rack()];
    }
    return racks;
  }

  static int get_rack_count(const RackCounts& racks, const proto::NodeRecord* node) {
    const auto found = node == nullptr ? racks.end() : racks.find(node->rack());
    return found == racks.end() ? 0 : found->second;
  }

  // Returns null if every candidate is a member already.
  const proto::NodeRecord* choose_target(const proto::GroupRecord& group, NodeId leaving_id) {
    const RackCounts racks = count_racks(group, leaving_id);
    const proto::NodeRecord* best_node = nullptr;
    std::tuple<bool, int, int, uint64_t> best_cost;
    for (const proto::NodeRecord* node : candidates_) {
      if (is_group_member(group, node->node_id())) continue;
      const std::tuple cost(node->is_slow(), get_rack_count(racks, node),
                            replica_counts_[node->node_id()],
                            compute_tie_breaker(node->node_id(), group.group_id()));
      if (best_node == nullptr || cost < best_cost) {
        best_node = node;
        best_cost = cost;
      }
    }
    return best_node;
  }

  NodeId choose_leaving_member(const proto::GroupRecord& group) {
    const RackCounts racks = count_racks(group, 0);
    return std::ranges::max(group.member_ids(), {}, [&](NodeId node_id) {
      const proto::NodeRecord* node = find_node_record(map_, node_id);
      const bool is_up = node != nullptr && node->state() == proto::NODE_STATE_UP;
      return std::tuple(!can_keep_replica(node), !is_up, std::max(get_rack_count(racks, node), 1),
                        replica_counts_[node_id]);
    });
  }

  std::optional<proto::GroupRecord> start_move(const proto::GroupRecord& group,
                                               const proto::NodeRecord* target, NodeId leaving_id) {
    if (target == nullptr ||
        (join_counts_[target->node_id()] >= kMaxJoinCountPerNode && has_majority(map_, group))) {
      return std::nullopt;
    }
    return record_move(group, target->node_id(), leaving_id);
  }

  proto::GroupRecord record_move(proto::GroupRecord group, NodeId joining_id, NodeId leaving_id) {
    if (joining_id != 0) group.add_member_ids(joining_id);
    group.set_joining_node_id(joining_id);
    group.set_leaving_node_id(leaving_id);
    ++replica_counts_[joining_id];
    if (has_majority(map_, group)) ++join_counts_[joining_id];
    --replica_counts_[leaving_id];
    return group;
  }

  const proto::ClusterMap& map_;
  std::vector<const proto::NodeRecord*> candidates_;
  absl::btree_map<NodeId, int> replica_counts_;
  absl::btree_map<NodeId, int> join_counts_;
};

}  // namespace

Result<proto::ClusterMap> create_initial_map(uint64_t cluster_id,
                                             std::vector<proto::NodeRecord> nodes,
                                             uint32_t partition_count) {
  if (partition_count == 0 || partition_count > kMaxPartitionCount) {
    return make_error(ErrorCode::kInvalidArgument, "expected 1 to {} partitions, actual {}",
                      kMaxPartitionCount, partition_count);
  }
  const auto storage_count = std::ranges::count_if(nodes, &proto::NodeRecord::has_storage_role);
  const auto metadata_count = std::ranges::count_if(nodes, &proto::NodeRecord::has_metadata_role);
  if (storage_count < kShardCount || metadata_count < kVoterCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a cluster needs {} storage nodes and {} metadata nodes, actual {} and {}",
                      kShardCount, kVoterCount, storage_count, metadata_count);
  }

  proto::ClusterMap map;
  map.set_cluster_id(cluster_id);
  map.set_version(1);
  map.set_epoch(1);
  map.set_partition_count(partition_count);
  map.set_cluster_version(std::ranges::min(nodes | std::views::transform([](const auto& node) {
                                             return node.program_version().max_feature_version();
                                           })));
  std::set<std::string> addresses;
  for (proto::NodeRecord& node : nodes) {
    QFS_RETURN_IF_ERROR(validate_node_record(node));
    if (find_node_record(map, node.node_id()) != nullptr ||
        !addresses.insert(node.address()).second) {
      return make_error(ErrorCode::kInvalidArgument,
                        "node {} shares its id {:016x} or its address {} with another node",
                        node.name(), node.node_id(), node.address());
    }
    node.set_state(proto::NODE_STATE_UP);
    node.set_is_draining(false);
    node.set_modified_version(1);
    put_node_record(map, std::move(node));
  }

  ReplicaPlanner planner(map);
  for (uint32_t index = 0; index <= partition_count; ++index) {
    proto::GroupRecord& group = *map.add_groups();
    group.set_group_id(index == partition_count ? kControllerGroupId : index);
    group.set_modified_version(1);
    planner.add_founders(group);
  }
  return map;
}

std::vector<proto::GroupRecord> assign_founders(const proto::ClusterMap& map,
                                                std::vector<proto::GroupRecord> groups) {
  ReplicaPlanner planner(map);
  for (proto::GroupRecord& group : groups) {
    proto::GroupRecord updated = group;
    updated.clear_member_ids();
    for (const NodeId node_id : group.member_ids()) {
      if (can_keep_replica(find_node_record(map, node_id))) updated.add_member_ids(node_id);
    }
    planner.add_founders(updated);
    if (updated.member_ids_size() == kVoterCount) group = std::move(updated);
  }
  return groups;
}

std::vector<proto::GroupRecord> plan_replica_moves(const proto::ClusterMap& map,
                                                   const ControllerOptions& options,
                                                   const std::set<NodeId>& unreachable_node_ids) {
  ReplicaPlanner planner(map, unreachable_node_ids);
  std::vector<proto::GroupRecord> changes;
  std::multimap<int, const proto::GroupRecord*> idle_groups;
  uint32_t move_count = 0;
  for (const proto::GroupRecord& group : map.groups()) {
    if (is_group_starting(map, group.group_id())) continue;
    if (!has_replica_move(group)) {
      idle_groups.emplace(planner.count_working_members(group), &group);
      continue;
    }
    if (has_majority(map, group)) ++move_count;
    const NodeId joining_id = group.joining_node_id();
    // A slow node may never catch up.
    const bool is_needless = is_slow_node(map, joining_id) &&
                             can_keep_replica(find_node_record(map, group.leaving_node_id()));
    if (joining_id != 0 && (is_needless || !can_keep_replica(find_node_record(map, joining_id)) ||
                            unreachable_node_ids.contains(joining_id))) {
      proto::GroupRecord& abandoned = changes.emplace_back(group);
      abandoned.set_joining_node_id(0);
      abandoned.set_leaving_node_id(joining_id);
    } else if (std::optional<proto::GroupRecord> change = planner.plan_restore_target(group)) {
      changes.push_back(std::move(*change));
    }
  }

  const auto plan_moves = [&](auto plan_move) {
    for (const auto& [working_count, group] : idle_groups) {
      if (move_count >= options.max_replica_moves) return;
      if (std::optional<proto::GroupRecord> change = (planner.*plan_move)(*group)) {
        changes.push_back(std::move(*change));
        if (has_majority(map, *group)) ++move_count;
      }
    }
  };
  plan_moves(&ReplicaPlanner::plan_repair);
  if (changes.empty()) plan_moves(&ReplicaPlanner::plan_slow_member_move);
  if (changes.empty() && options.is_balancing_enabled) plan_moves(&ReplicaPlanner::plan_balancing);
  return changes;
}

std::vector<proto::GroupRecord> plan_down_node_replacements(
    proto::ClusterMap map, const ControllerOptions& options,
    const std::set<NodeId>& unreachable_node_ids) {
  for (proto::NodeRecord& node : *map.mutable_nodes()) {
    if (node.state() == proto::NODE_STATE_DOWN && !node.is_in_maintenance())
      node.set_state(proto::NODE_STATE_DEAD);
  }
  return plan_replica_moves(map, options, unreachable_node_ids);
}

bool has_replica_move(const proto::GroupRecord& group) {
  return group.joining_node_id() != 0 || group.leaving_node_id() != 0;
}

proto::GroupRecord complete_replica_move(proto::GroupRecord group) {
  auto& member_ids = *group.mutable_member_ids();
  member_ids.erase(std::remove(member_ids.begin(), member_ids.end(), group.leaving_node_id()),
                   member_ids.end());
  group.clear_joining_node_id();
  group.clear_leaving_node_id();
  return group;
}

}  // namespace quorumfs
