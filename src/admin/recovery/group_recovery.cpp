#include "admin/recovery/group_recovery.h"

#include <fmt/ranges.h>

#include "admin/procedure_resumer.h"
#include "admin/recovery/link_count_repair.h"
#include "admin/recovery/recovery_survey.h"
#include "cluster/map_records.h"
#include "cluster/map_update.h"
#include "cluster/methods.h"
#include "cluster/namespace_repair_state.h"
#include "cluster/partition_counts.h"
#include "controller/controller.h"
#include "io/runtime/run_all_to_completion.h"
#include "maintenance/partition_calls.h"
#include "metadata/state/command_codec.h"
#include "protocol/controller_methods.h"
#include "protocol/replication_methods.h"
#include "replication/lineage.h"

namespace quorumfs {
namespace {

// The lost controller may have published versions and epochs that no reachable node has seen.
constexpr uint64_t kVersionMargin = 1'000'000;
constexpr Epoch kEpochMargin = 100;
constexpr Duration kPollInterval = 20ms;

std::string format_node_names(const ClusterView& view, const std::vector<NodeId>& node_ids) {
  std::vector<std::string> names;
  names.reserve(node_ids.size());
  for (const NodeId node_id : node_ids) names.push_back(get_node_name(view, node_id));
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string describe_missing_members(const ClusterView& view, const RecoverySurvey& survey) {
  if (survey.missing_ids.empty()) return "Every member has a copy";
  return fmt::format(
      "The recovery discards the replicas of {}, {}", format_node_names(view, survey.missing_ids),
      survey.may_lose_changes ? "and loses the acknowledged changes that only they have"
                              : "which loses nothing unless another member has an old disk");
}

Result<void> check_no_unresponsive_members(const ClusterView& view, const RecoverySurvey& survey) {
  if (survey.unresponsive_ids.empty()) return {};
  return make_error(ErrorCode::kNotPermitted,
                    "the replicas of {} on {} do not answer, but may be running and "
                    "more complete. Restart or reconnect "
                    "those nodes; if they are lost for good, add --discard-unresponsive",
                    get_group_name(survey.group.group_id()),
                    format_node_names(view, survey.unresponsive_ids));
}

// The old lineage may have regained a quorum since the survey. It commits nothing once the members
// have `map_version`, so their statuses from then on are final.
Task<Result<std::vector<ReachableReplica>>> list_fenced_replicas(AdminContext& cluster,
                                                                 const RecoverySurvey& survey,
                                                                 uint64_t map_version) {
  std::vector<NodeId> pending_ids;
  pending_ids.reserve(survey.replicas.size());
  NodeObservations observations;
  for (const ReachableReplica& replica : survey.replicas) {
    pending_ids.push_back(replica.peer.node_id);
    observations[replica.peer.node_id].is_slow = replica.is_slow;
  }
  const Deadline deadline = cluster.get_deadline(kRecoveryRequestTimeout);
  while (true) {
    co_await resurvey_nodes(cluster, pending_ids, observations);
    std::erase_if(pending_ids, [&](NodeId node_id) {
      return observations[node_id].status &&
             observations[node_id].status->map_version() >= map_version;
    });
    if (pending_ids.empty()) break;
    if (cluster.runtime.get_time() >= deadline || !observations[pending_ids.front()].status) {
      co_return make_error(ErrorCode::kConflict, "map version {} is not confirmed by {}",
                           map_version, format_node_names(cluster.view, pending_ids));
    }
    co_await cluster.runtime.sleep_for(kPollInterval);
  }
  auto replicas = list_reachable_replicas(cluster.view, survey.group.group_id(), observations);
  if (replicas.size() == survey.replicas.size()) co_return replicas;
  co_return make_error(ErrorCode::kConflict, "a replica stopped during the command");
}

// Errors: kConflict if the group changed meanwhile.
Task<Result<void>> start_new_lineage(AdminContext& cluster, const RecoverySurvey& survey,
                                     bool discards_unresponsive_members,
                                     bool has_lost_changes = false) {
  const PartitionId partition_id = survey.group.group_id();
  if (const Result<void> lost = check_majority_is_lost(survey.group, survey.replicas);
      !lost && !has_lost_changes) {
    // An earlier command may have been interrupted after this step.
    const proto::ReplicaStatus& newest = survey.replicas.front().status;
    if (is_awaiting_voters(partition_id, newest.lineage(), newest.membership())) co_return {};
    co_return Failure(lost.error());
  }
  if (!discards_unresponsive_members)
    QFS_CO_RETURN_IF_ERROR(check_no_unresponsive_members(cluster.view, survey));
  if (survey.replicas.empty() ||
      survey.replicas.front().get_recoverable_status().last_index() == 0) {
    co_return make_error(ErrorCode::kNotFound,
                         "no reachable replica of partition {} has data; restore a backup",
                         partition_id);
  }
  proto::AnnounceRecoveryRequest announcement;
  announcement.set_partition_id(partition_id);
  announcement.set_expected_version(survey.group.modified_version());
  QFS_CO_ASSIGN_OR_RETURN(const proto::MapVersionResponse announced,
                          co_await change_cluster_map(cluster, kAnnounceRecovery, announcement));
  QFS_CO_ASSIGN_OR_RETURN(std::vector<ReachableReplica> replicas,
                          co_await list_fenced_replicas(cluster, survey, announced.map_version()));
  cluster.report_progress("Continuing partition {} from {}. {}.", partition_id,
                          get_node_name(cluster.view, replicas.front().peer.node_id),
                          describe_missing_members(cluster.view, survey));
  // The other partitions should refuse removals before an old name returns. One that has no leader
  // or is read-only learns the state from the map. Until then, the recovered one refuses its steps.
  const proto::NamespaceRepairState repair_state = cluster.view.get_map()->namespace_repair();
  std::ignore =
      co_await distribute_repair_state(cluster, repair_state, kRepairStateTimeout, partition_id);
  proto::RecoverGroupRequest request;
  request.set_group_id(partition_id);
  request.set_first_command(
      encode_fence_command(announced.epoch(), repair_state, /*discards_write_leases=*/false,
                           get_allocatable_partition_count(*cluster.view.get_map())));
  request.set_lineage(announced.lineage());
  QFS_CO_RETURN_IF_ERROR(
      co_await cluster.rpc_client.call(replicas.front().peer, kRecoverGroup, request,
                                       cluster.get_deadline(kRecoveryRequestTimeout)));
  co_return {};
}

// True if each member of the announced lineage either answers with an earlier one, or has been down
// since before the announcement. A further recovery then loses only what the operator has accepted.
bool is_lineage_unstarted(const ClusterView& view, const RecoverySurvey& survey) {
  const uint64_t lineage = survey.group.lineage();
  const auto lacks_lineage = [&](NodeId node_id) {
    for (const ReachableReplica& replica : survey.replicas) {
      if (replica.peer.node_id == node_id) return replica.status.lineage() < lineage;
    }
    const proto::NodeRecord* node = view.find_node(node_id);
    return node != nullptr && node->state() != proto::NODE_STATE_UP &&
           make_lineage(node->modified_version()) < lineage;
  };
  return make_lineage(survey.group.modified_version()) == lineage &&
         std::ranges::all_of(survey.group.member_ids(), lacks_lineage);
}

// Prefers the surviving members, and lists slow ones last.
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
  std::ranges::sort(member_ids, {},
                    [&](NodeId id) { return is_slow_replica_host(observations.at(id)); });
  return member_ids;
}

Task<Result<void>> install_map(AdminContext& cluster, const proto::ClusterMap& map,
                               const NodeObservations& observations) {
  const proto::ClusterMapUpdate update = create_map_update(map, 0);
  const auto send_map = [&](const proto::NodeRecord& node) -> Task<Result<void>> {
    const Result<proto::Empty> result =
        co_await cluster.rpc_client.call({node.address(), node.node_id()}, kInstallMap, update,
                                         cluster.get_deadline(kRecoveryRequestTimeout));
    // Such a node uses the map without having stored it. Only the founding member must store it.
    if ((has_error(result, ErrorCode::kNoSpace) || has_error(result, ErrorCode::kIoError)) &&
        node.node_id() != map.groups().rbegin()->member_ids(0)) {
      cluster.report_progress("{} cannot store the cluster map: {}", node.name(),
                              result.error().message);
      co_return {};
    }
    co_return result.map([](const auto&) {});
  };
  std::vector<Task<Result<void>>> calls;
  for (const proto::NodeRecord& node : map.nodes()) {
    const auto found = observations.find(node.node_id());
    if (found != observations.end() && found->second.status) calls.push_back(send_map(node));
  }
  co_return co_await run_all_to_completion(std::move(calls));
}

}  // namespace

Task<Result<std::string>> describe_partition_recovery(AdminContext& cluster,
                                                      PartitionId partition_id) {
  const RecoverySurvey survey = co_await survey_partition(cluster, partition_id);
  QFS_CO_RETURN_IF_ERROR(check_majority_is_lost(survey.group, survey.replicas));
  co_return describe_missing_members(cluster.view, survey);
}

Task<Result<void>> recover_partition(AdminContext& cluster, PartitionId partition_id,
                                     bool discards_unresponsive_members, bool has_lost_changes) {
  // Without the controller, the map has lost members as up.
  if (const auto answer = co_await query_partition(cluster.group_client, kControllerGroupId,
                                                   kGetDeletionConstraints);
      !answer) {
    co_return make_error(ErrorCode::kUnavailable, "recover the controller first: {}",
                         answer.error().message);
  }
  TaskScope scope(cluster.runtime);
  scope.spawn(postpone_procedure_takeover(cluster));
  for (int attempt = 1;; ++attempt) {
    const RecoverySurvey survey = co_await survey_partition(cluster, partition_id);
    auto result = co_await start_new_lineage(cluster, survey, discards_unresponsive_members,
                                             has_lost_changes);
    if (has_error(result, ErrorCode::kConflict) && attempt < kMaxRecoveryAttemptCount) {
      cluster.report_progress("Starting again: {}", result.error().message);
      continue;
    }
    QFS_CO_RETURN_IF_ERROR(std::move(result));
    QFS_CO_RETURN_IF_ERROR(co_await promote_replicas(cluster, partition_id));
    co_return co_await wait_until_writable(cluster, std::set{partition_id});
  }
}

Task<Result<void>> resume_partition_recovery(AdminContext& cluster, PartitionId partition_id) {
  if (cluster.view.find_group(partition_id) == nullptr) co_return {};
  const RecoverySurvey survey = co_await survey_partition(cluster, partition_id);
  if (!is_lineage_unstarted(cluster.view, survey)) co_return {};
  co_return co_await start_new_lineage(cluster, survey, /*discards_unresponsive_members=*/false);
}

Task<Result<void>> check_controller_members_stopped(AdminContext& cluster, bool has_lost_changes) {
  const RecoverySurvey survey = co_await survey_partition(cluster, kControllerGroupId);
  if (!has_lost_changes)
    QFS_CO_RETURN_IF_ERROR(check_majority_is_lost(survey.group, survey.replicas));
  co_return check_no_unresponsive_members(cluster.view, survey);
}

Task<Result<void>> recover_controller(AdminContext& cluster, std::string new_node_address,
                                      bool has_lost_changes) {
  const uint64_t old_lineage = cluster.view.find_group(kControllerGroupId)->lineage();
  NodeObservations observations = co_await survey_nodes(cluster);
  // The members are the first to have a new map.
  std::vector<NodeId> silent_ids;
  for (const NodeId node_id : cluster.view.find_group(kControllerGroupId)->member_ids()) {
    if (!observations[node_id].status) silent_ids.push_back(node_id);
  }
  co_await resurvey_nodes(cluster, std::move(silent_ids), observations);
  if (!has_lost_changes) {
    QFS_CO_RETURN_IF_ERROR(check_majority_is_lost(
        *cluster.view.find_group(kControllerGroupId),
        list_reachable_replicas(cluster.view, kControllerGroupId, observations)));
  }
  if (cluster.view.find_group(kControllerGroupId)->lineage() != old_lineage) {
    co_return make_error(ErrorCode::kConflict,
                         "another command has started to recover the controller; repeat this one "
                         "if that has failed");
  }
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
  // A concurrent command may install another map with this version.
  map.set_oldest_delta_base_version(map.version() + 1);
  map.set_epoch(map.epoch() + kEpochMargin);
  // Those versions may have announced a rollback.
  map.set_rollback_epoch(map.epoch());
  // They may also have started a repair, whose id the partitions have stored.
  proto::NamespaceRepairState& repair = *map.mutable_namespace_repair();
  if (!is_repair_pending(repair)) repair.set_completed_repair_id(make_lineage(map.version()));
  repair.set_repair_id(make_lineage(map.version()));
  proto::GroupRecord group;
  group.set_group_id(kControllerGroupId);
  group.set_lineage(make_lineage(map.version(), cluster.runtime.get_random()));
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

  proto::ImportGroupRequest request;
  request.set_group_id(kControllerGroupId);
  request.set_is_last(true);
  request.set_lineage(group.lineage());
  request.set_first_command(encode_initial_command(map));
  QFS_CO_RETURN_IF_ERROR(
      co_await cluster.rpc_client.call(*cluster.view.find_peer(member_ids.front()), kImportGroup,
                                       request, cluster.get_deadline(kRecoveryRequestTimeout)));
  co_return co_await promote_replicas(cluster, kControllerGroupId);
}

}  // namespace quorumfs
