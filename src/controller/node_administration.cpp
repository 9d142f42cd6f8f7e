#include "controller/node_administration.h"

#include <algorithm>

#include "cluster/map_records.h"
#include "common/stripe_geometry.h"
#include "controller/replica_placement.h"
#include "io/runtime/task_scope.h"
#include "protocol/segment_methods.h"

namespace quorumfs {
namespace {

Result<void> check_replacement_exists(const proto::ClusterMap& map, const proto::NodeRecord& node,
                                      bool (proto::NodeRecord::*has_role)() const,
                                      std::string_view role_name, int required_count) {
  const auto other_count = std::ranges::count_if(map.nodes(), [&](const proto::NodeRecord& other) {
    return other.node_id() != node.node_id() && (other.*has_role)() && !other.is_draining() &&
           other.state() != proto::NODE_STATE_DEAD;
  });
  if (!(node.*has_role)() || other_count >= required_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "draining {} would leave {} {} nodes, and {} are required; add a node first",
                    node.name(), other_count, role_name, required_count);
}

}  // namespace

Result<void> plan_drain(const proto::ClusterMap& map, const proto::DrainNodeRequest& request,
                        proto::MapChange& change) {
  const proto::NodeRecord* node = find_node_record(map, request.node_id());
  if (node == nullptr) {
    return make_error(ErrorCode::kNotFound, "no node has the id {:016x}", request.node_id());
  }
  if (node->is_draining() == request.is_draining()) return {};
  if (request.is_draining()) {
    QFS_RETURN_IF_ERROR(check_replacement_exists(map, *node, &proto::NodeRecord::has_storage_role,
                                                 "storage", kShardCount));
    QFS_RETURN_IF_ERROR(check_replacement_exists(map, *node, &proto::NodeRecord::has_metadata_role,
                                                 "metadata", kVoterCount));
  }
  proto::NodeRecord& updated = *change.add_nodes() = *node;
  updated.set_is_draining(request.is_draining());
  return {};
}

Result<void> plan_removal(const proto::ClusterMap& map, NodeId node_id,
                          std::optional<uint64_t> segment_count, proto::MapChange& change) {
  const proto::NodeRecord* node = find_node_record(map, node_id);
  if (node == nullptr) return {};
  if (node->state() == proto::NODE_STATE_UP) {
    if (!node->is_draining() || count_replicas(map, node_id) > 0 || segment_count != 0) {
      return make_error(ErrorCode::kBusy,
                        "{} is up and has not been drained; run `quorumfs admin drain` first",
                        node->name());
    }
    change.set_is_removal_final(true);
  }
  for (const proto::GroupRecord& group : map.groups()) {
    const auto remaining_count = std::ranges::count_if(group.member_ids(), [&](NodeId member_id) {
      return member_id != node_id && member_id != group.joining_node_id() &&
             find_node_record(map, member_id) != nullptr;
    });
    if (is_group_member(group, node_id) && remaining_count < kColdStartVoterCount) {
      return make_error(ErrorCode::kBusy,
                        "without {}, {} would have {} voters, and {} are required; wait until its "
                        "replicas have been replaced",
                        node->name(), get_group_name(group.group_id()), remaining_count,
                        kColdStartVoterCount);
    }
  }
  const auto storage_count =
      std::ranges::count_if(map.nodes(), &proto::NodeRecord::has_storage_role);
  if (node->has_storage_role() && storage_count <= kShardCount) {
    return make_error(ErrorCode::kBusy,
                      "without {} the map would have {} storage nodes, and a segment needs {}; add "
                      "a node first",
                      node->name(), storage_count - 1, kShardCount);
  }
  change.set_removed_node_id(node_id);
  return {};
}

Task<Result<uint64_t>> count_node_segments(GroupClient& group_client, uint32_t partition_count,
                                           NodeId node_id, Deadline deadline) {
  proto::GetSegmentCountsRequest request;
  request.add_node_ids(node_id);
  std::vector<Task<Result<proto::GetSegmentCountsResponse>>> calls;
  calls.reserve(partition_count);
  for (PartitionId partition = 0; partition < partition_count; ++partition) {
    calls.push_back(
        group_client.call(partition, kGetSegmentCounts, request, deadline, {.is_read_only = true}));
  }
  uint64_t segment_count = 0;
  for (auto& result : co_await run_all(std::move(calls))) {
    QFS_CO_ASSIGN_OR_RETURN(const proto::GetSegmentCountsResponse response, std::move(result));
    for (const uint64_t count : response.fragment_counts()) segment_count += count;
  }
  co_return segment_count;
}

}  // namespace quorumfs
