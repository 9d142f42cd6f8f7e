#include "cli/group_diagnosis.h"

#include <fmt/ranges.h>

#include <map>

#include "admin/recovery/recovery_survey.h"
#include "cluster/map_records.h"
#include "raft/membership.h"
#include "replication/lineage.h"

namespace quorumfs {
namespace {

std::string format_group_argument(GroupId group_id) {
  return group_id == kControllerGroupId ? "controller" : std::to_string(group_id);
}

std::optional<std::string> diagnose_new_lineage(const ClusterView& view,
                                                const proto::GroupRecord& group,
                                                const std::vector<ReachableReplica>& replicas) {
  const GroupId group_id = group.group_id();
  if (replicas.empty() ||
      (group_id != kControllerGroupId && view.get_map()->are_partitions_suspended()))
    return std::nullopt;
  if (replicas.front().get_recoverable_status().lineage() < group.lineage()) {
    return fmt::format(
        "no reachable member of {} has the state of its last recovery or restore. Unless that "
        "command is running or "
        "a missing member can be started, run `quorumfs admin recover {} --yes`",
        get_group_name(group_id), format_group_argument(group_id));
  }
  const ReachableReplica* leader = find_leader(group, replicas);
  if (leader == nullptr ||
      !is_awaiting_voters(group_id, leader->status.lineage(), leader->status.membership()))
    return std::nullopt;
  return fmt::format(
      "{} is read-only after a restore or recovery: it has {} voters, and accepts changes with {}. "
      "That takes as many running metadata nodes",
      get_group_name(group_id), leader->status.membership().voter_ids_size(),
      kMinWritableVoterCount);
}

std::optional<std::string> diagnose_missing_voters(const ClusterView& view, GroupId group_id,
                                                   const std::vector<ReachableReplica>& replicas) {
  const auto get_role = [](const ReachableReplica& replica) { return replica.status.role(); };
  if (replicas.empty() || std::ranges::count(replicas, "leader", get_role) > 0) return std::nullopt;
  const proto::ReplicaStatus& newest = replicas.front().status;
  int running_count = 0;
  int voting_count = 0;
  std::vector<std::string> missing_names;
  for (const NodeId node_id : newest.membership().voter_ids()) {
    const auto replica = std::ranges::find(
        replicas, node_id, [](const ReachableReplica& replica) { return replica.peer.node_id; });
    if (replica == replicas.end()) {
      missing_names.push_back(get_node_name(view, node_id));
    } else if (replica->status.last_index() != 0) {
      ++running_count;
      voting_count += get_role(*replica) != "recovering";
    }
  }
  const int quorum_size = raft::get_quorum_size(newest.membership());
  if (missing_names.empty() || voting_count >= quorum_size ||
      running_count >= static_cast<int>(newest.cold_start_voter_count())) {
    return std::nullopt;
  }
  return fmt::format(
      "{} cannot elect a leader: {} voters run, {} of them restarted, and a restarted voter votes "
      "only once {} run, because its disk may be old. The safe remedy is `systemctl restart "
      "quorumfs-node` on {}. If they are lost for good, run `quorumfs admin recover {} --yes`, "
      "which {}",
      get_group_name(group_id), running_count, running_count - voting_count,
      newest.cold_start_voter_count(), fmt::join(missing_names, ", "),
      format_group_argument(group_id),
      running_count >= quorum_size ? "loses nothing unless a running voter has an old disk"
                                   : "loses the changes that only they have");
}

}  // namespace

std::vector<std::string> diagnose_group(const ClusterView& view, GroupId group_id,
                                        const NodeObservations& observations) {
  std::vector<std::string> faults;
  const std::vector<ReachableReplica> replicas =
      list_reachable_replicas(view, group_id, observations);
  std::optional<std::string> fault =
      diagnose_new_lineage(view, *view.find_group(group_id), replicas);
  if (!fault) fault = diagnose_missing_voters(view, group_id, replicas);
  if (fault) faults.push_back(std::move(*fault));
  for (const NodeId node_id : view.find_group(group_id)->member_ids()) {
    const auto found = observations.find(node_id);
    if (found == observations.end() || !found->second.status) continue;
    for (const proto::ReplicaStatus& replica : found->second.status->replicas()) {
      if (replica.group_id() != group_id || replica.conflict_index() == 0) continue;
      faults.push_back(fmt::format(
          "{} has lost committed changes: its replica on {} stopped, because the leader lacks the "
          "entries {} to {}. See \"A group has lost committed changes\" in docs/operations.md",
          get_group_name(group_id), get_node_name(view, node_id), replica.conflict_index(),
          replica.commit_index()));
    }
  }
  return faults;
}

std::vector<std::string> diagnose_slow_nodes(const proto::ClusterMap& map) {
  std::vector<std::string> problems;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (!node.is_slow() || node.state() != proto::NODE_STATE_UP) continue;
    const auto group_count = std::ranges::count_if(
        map.groups(), [&](const auto& group) { return is_group_member(group, node.node_id()); });
    problems.push_back(
        group_count == 0
            ? fmt::format("{} stayed slow, and has been replaced as a voter", node.name())
            : fmt::format("{} stayed slow, and is still a member of {} groups. Each needs another "
                          "metadata node that keeps its spread over racks",
                          node.name(), group_count));
  }
  return problems;
}

std::vector<std::string> diagnose_rack_layout(const proto::ClusterMap& map) {
  constexpr int kRequiredCount = raft::get_cold_start_voter_count(kVoterCount);
  constexpr int kMaxVotersPerRack = kVoterCount - kRequiredCount;
  std::map<std::string, int> group_counts;
  for (const proto::GroupRecord& group : map.groups()) {
    std::map<std::string, int> voter_counts;
    for (const NodeId node_id : group.member_ids()) {
      const proto::NodeRecord* node = find_node_record(map, node_id);
      if (node != nullptr && !node->rack().empty() && node_id != group.joining_node_id() &&
          ++voter_counts[node->rack()] == kMaxVotersPerRack + 1) {
        ++group_counts[node->rack()];
      }
    }
  }
  std::vector<std::string> warnings;
  warnings.reserve(group_counts.size());
  for (const auto& [rack, group_count] : group_counts) {
    warnings.push_back(fmt::format(
        "the cluster cannot restart without rack '{}': {} groups have over {} voters there, and a "
        "cold start needs {} of {}. Spread the metadata nodes over at least 5 racks, two in each",
        rack, group_count, kMaxVotersPerRack, kRequiredCount, kVoterCount));
  }
  return warnings;
}

}  // namespace quorumfs
