#include "cli/recovery/group_recovery.h"

#include "cli/recovery/group_replicas.h"
#include "cluster/map_records.h"
#include "cluster/map_update.h"
#include "cluster/methods.h"
#include "controller/controller.h"
#include "controller/methods.h"
#include "io/run_all_to_completion.h"
#include "metadata/command_codec.h"
#include "replication/methods.h"

namespace quorumfs {
namespace {

// The lost controller may have published versions and epochs that no reachable node has seen.
constexpr uint64_t kVersionMargin = 1'000'000;
constexpr Epoch kEpochMargin = 100;

Result<void> check_majority_is_lost(GroupId group_id,
                                    const std::vector<ReachableReplica>& replicas) {
  const bool has_leader = std::ranges::any_of(
      replicas, [](const ReachableReplica& replica) { return replica.status.role() == "leader"; });
  const auto voter_count = std::ranges::count_if(replicas, [](const ReachableReplica& replica) {
    return std::ranges::count(replica.status.membership().voter_ids(), replica.peer.node_id) > 0;
  });
  if (!has_leader &&
      (voter_count == 0 || voter_count < replicas.front().status.cold_start_voter_count()))
    return {};
  return make_error(ErrorCode::kBusy, "{} needs no recovery: {} of its voters answer{}",
                    get_group_name(group_id), voter_count, has_leader ? ", and one leads" : "");
}

// Prefers the surviving members.
std::vector<NodeId> choose_controller_members(const proto::ClusterMap& map,
                                              const NodeObservations& observations) {
  std::vector<NodeId> member_ids;
  for (const bool was_member : {true, false}) {
    for (const auto& [node_id, observation] : observations) {
      if (observation.status && observation.status->node().has_metadata_role() &&
          find_node_record(map, node_id) != nullptr && member_ids.size() < kVoterCount &&
          is_group_member(*map.groups().rbegin(), node_id) == was_member) {
        member_ids.push_back(node_id);
      }
    }
  }
  return member_ids;
}

Task<Result<void>> install_map(ClusterConnection& cluster, const proto::ClusterMap& map,
                               const NodeObservations& observations) {
  const proto::ClusterMapUpdate update = create_map_update(map, 0);
  std::vector<Task<Result<proto::Empty>>> calls;
  for (const proto::NodeRecord& node : map.nodes()) {
    const auto found = observations.find(node.node_id());
    if (found == observations.end() || !found->second.status) continue;
    calls.push_back(cluster.rpc_client.call({node.address(), node.node_id()}, kInstallMap, update,
                                            cluster.get_deadline(kRecoveryRequestTimeout)));
  }
  return run_all_to_completion(std::move(calls));
}

}  // namespace

Task<Result<void>> recover_partition(ClusterConnection& cluster, PartitionId partition_id) {
  const std::vector<ReachableReplica> replicas =
      list_reachable_replicas(cluster.view, partition_id, co_await survey_nodes(cluster));
  QFS_CO_RETURN_IF_ERROR(check_majority_is_lost(partition_id, replicas));
  if (replicas.empty() || replicas.front().status.last_index() == 0) {
    co_return make_error(ErrorCode::kNotFound,
                         "no reachable replica of partition {} has data; restore a backup",
                         partition_id);
  }
  const Result<proto::MapVersionResponse> announcement = co_await cluster.group_client.call(
      kControllerGroupId, kAnnounceRollback, {}, cluster.get_deadline(5s));
  if (!announcement) {
    co_return make_error(ErrorCode::kUnavailable, "recover the controller first: {}",
                         announcement.error().message);
  }
  proto::RecoverGroupRequest request;
  request.set_group_id(partition_id);
  request.set_first_command(encode_fence_command(announcement->epoch()));
  QFS_CO_RETURN_IF_ERROR(
      co_await cluster.rpc_client.call(replicas.front().peer, kRecoverGroup, request,
                                       cluster.get_deadline(kRecoveryRequestTimeout)));
  QFS_CO_RETURN_IF_ERROR(co_await promote_replicas(cluster, partition_id, replicas));
  co_return co_await wait_for_locations(cluster, partition_id);
}

Task<Result<void>> recover_controller(ClusterConnection& cluster, std::string new_node_address) {
  NodeObservations observations = co_await survey_nodes(cluster);
  QFS_CO_RETURN_IF_ERROR(check_majority_is_lost(
      kControllerGroupId, list_reachable_replicas(cluster.view, kControllerGroupId, observations)));
  proto::ClusterMap map = *cluster.view.get_map();
  if (!new_node_address.empty()) {
    QFS_CO_ASSIGN_OR_RETURN(const proto::NodeStatus status,
                            co_await cluster.rpc_client.call({new_node_address}, kGetNodeStatus, {},
                                                             cluster.get_deadline(5s)));
    put_node_record(map, status.node());
    observations[status.node().node_id()].status = status;
  }
  const std::vector<NodeId> member_ids = choose_controller_members(map, observations);
  if (member_ids.empty()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "no metadata node answers; start a new one and give it as --new-node");
  }
  map.set_version(map.version() + kVersionMargin);
  map.set_oldest_delta_base_version(map.version());
  map.set_epoch(map.epoch() + kEpochMargin);
  // Those versions may have announced a rollback.
  map.set_rollback_epoch(map.epoch());
  proto::GroupRecord group;
  group.set_group_id(kControllerGroupId);
  group.mutable_member_ids()->Add(member_ids.begin(), member_ids.end());
  replace_group_record(map, group);
  // The new leader needs a down timeout to find out which nodes are up.
  for (const NodeId node_id : member_ids) {
    proto::NodeRecord node = *find_node_record(map, node_id);
    node.set_state(proto::NODE_STATE_UP);
    put_node_record(map, node);
  }
  QFS_CO_RETURN_IF_ERROR(co_await install_map(cluster, map, observations));
  cluster.view.update_map(map);

  std::vector<ReachableReplica> replicas;
  replicas.reserve(member_ids.size());
  for (const NodeId node_id : member_ids) replicas.push_back({*cluster.view.find_peer(node_id)});
  proto::ImportGroupRequest request;
  request.set_group_id(kControllerGroupId);
  request.set_is_last(true);
  request.set_first_command(encode_initial_command(map));
  QFS_CO_RETURN_IF_ERROR(co_await cluster.rpc_client.call(
      replicas.front().peer, kImportGroup, request, cluster.get_deadline(kRecoveryRequestTimeout)));
  co_return co_await promote_replicas(cluster, kControllerGroupId, replicas);
}

}  // namespace quorumfs
