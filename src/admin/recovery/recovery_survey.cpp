#include "admin/recovery/recovery_survey.h"

#include "cluster/map_records.h"
#include "maintenance/partition_calls.h"
#include "protocol/metadata_methods.h"
#include "raft/membership.h"

namespace quorumfs {
namespace {

// Longer than the default time until the map has a stopped node as down.
constexpr Duration kUpMemberTimeout = 10s;
constexpr Duration kProbeTimeout = 2s;
constexpr Duration kRetryDelay = 200ms;

proto::NodeState get_node_state(const ClusterView& view, NodeId node_id) {
  const proto::NodeRecord* node = view.find_node(node_id);
  return node == nullptr ? proto::NODE_STATE_DEAD : node->state();
}

// A node whose replicas have lost their disk drops its metadata role.
bool is_member_up(const ClusterView& view, NodeId node_id) {
  return get_node_state(view, node_id) == proto::NODE_STATE_UP &&
         view.find_node(node_id)->has_metadata_role();
}

RecoverySurvey evaluate_observations(const ClusterView& view, const proto::GroupRecord& group,
                                     NodeObservations& observations) {
  RecoverySurvey survey{group, list_reachable_replicas(view, group.group_id(), observations)};
  std::vector<NodeId> unreachable_ids;
  int copy_count = 0;
  for (const NodeId node_id : group.member_ids()) {
    const auto replica =
        std::ranges::find(survey.replicas, node_id,
                          [](const ReachableReplica& replica) { return replica.peer.node_id; });
    if (replica == survey.replicas.end()) unreachable_ids.push_back(node_id);
    if (node_id == group.joining_node_id()) continue;
    if (replica != survey.replicas.end() && replica->get_recoverable_status().last_index() > 0) {
      ++copy_count;
    } else {
      survey.missing_ids.push_back(node_id);
    }
  }
  survey.may_lose_changes = copy_count <= kVoterCount / 2;
  for (const NodeId node_id : unreachable_ids) {
    const bool may_be_running =
        get_node_state(view, node_id) != proto::NODE_STATE_DEAD &&
        (observations[node_id].has_timed_out || observations[node_id].status);
    // Without the controller, the map has lost members as up.
    const bool is_up = group.group_id() != kControllerGroupId && is_member_up(view, node_id);
    if (is_up || (survey.may_lose_changes && may_be_running)) {
      survey.unresponsive_ids.push_back(node_id);
    }
  }
  return survey;
}

}  // namespace

const ReachableReplica* find_leader(const proto::GroupRecord& group,
                                    const std::vector<ReachableReplica>& replicas) {
  const auto leader = std::ranges::find_if(replicas, [&](const ReachableReplica& replica) {
    return replica.status.role() == "leader" && replica.status.lineage() >= group.lineage();
  });
  return leader == replicas.end() ? nullptr : &*leader;
}

Result<void> check_majority_is_lost(const proto::GroupRecord& group,
                                    const std::vector<ReachableReplica>& replicas) {
  if (replicas.empty() || replicas.front().status.lineage() < group.lineage()) return {};
  const proto::ReplicaStatus& newest = replicas.front().status;
  const bool has_leader = find_leader(group, replicas) != nullptr;
  const auto voter_count = std::ranges::count_if(replicas, [&](const ReachableReplica& replica) {
    return replica.status.lineage() == newest.lineage() && replica.status.last_index() > 0 &&
           raft::is_voter(newest.membership(), replica.peer.node_id);
  });
  if (!has_leader && (voter_count == 0 || voter_count < newest.cold_start_voter_count())) return {};
  return make_error(ErrorCode::kBusy, "{} needs no recovery: {} of its voters answer{}",
                    get_group_name(group.group_id()), voter_count,
                    has_leader ? ", and one leads" : "");
}

Task<RecoverySurvey> survey_partition(AdminContext& cluster, PartitionId partition_id) {
  const Deadline deadline = cluster.get_deadline(kUpMemberTimeout);
  const auto is_up = [&](NodeId node_id) {
    return partition_id != kControllerGroupId && is_member_up(cluster.view, node_id);
  };
  while (true) {
    const proto::GroupRecord group = *cluster.view.find_group(partition_id);
    NodeObservations observations = co_await survey_nodes(cluster);
    RecoverySurvey survey = evaluate_observations(cluster.view, group, observations);
    std::set<NodeId> awaited_ids(survey.unresponsive_ids.begin(), survey.unresponsive_ids.end());
    if (survey.may_lose_changes)
      awaited_ids.insert(survey.missing_ids.begin(), survey.missing_ids.end());
    co_await resurvey_nodes(cluster, std::vector(awaited_ids.begin(), awaited_ids.end()),
                            observations);
    survey = evaluate_observations(cluster.view, group, observations);
    if (std::ranges::none_of(survey.unresponsive_ids, is_up) ||
        cluster.runtime.get_time() >= deadline)
      co_return survey;
    co_await cluster.runtime.sleep_for(kRetryDelay);
  }
}

Task<std::optional<PartitionId>> find_unrecovered_partition(AdminContext& cluster,
                                                            PartitionId recovered_id) {
  const auto probe_partition = [&](PartitionId id) -> Task<Result<void>> {
    if (id == recovered_id) co_return {};
    QFS_CO_RETURN_IF_ERROR(co_await cluster.group_client.call(
        id, kGetPartitionStatistics, {}, cluster.get_deadline(kProbeTimeout),
        {.is_read_only = true, .is_long_running = true}));
    co_return {};
  };
  PartitionErrors errors;
  co_await run_for_partitions(list_all_partitions(*cluster.view.get_map()), errors,
                              probe_partition);
  if (errors.empty()) co_return std::nullopt;
  const NodeObservations observations = co_await survey_nodes(cluster);
  for (const auto& [id, error] : errors) {
    if (check_majority_is_lost(*cluster.view.find_group(id),
                               list_reachable_replicas(cluster.view, id, observations))) {
      co_return id;
    }
  }
  co_return std::nullopt;
}

}  // namespace quorumfs
