#include "admin/group_replicas.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/map_records.h"
#include "maintenance/partition_calls.h"
#include "protocol/controller_methods.h"
#include "protocol/maintenance_methods.h"
#include "protocol/replication_methods.h"
#include "replication/lineage.h"

namespace quorumfs {
namespace {

constexpr Duration kRetryDelay = 20ms;
constexpr Duration kSlowMemberTimeout = 2s;
constexpr Duration kVoterPollInterval = 200ms;
constexpr Duration kAdoptionTimeout = 10min;

// A large snapshot takes long, so this waits for as long as the node is up. Returns false if it
// skips the node.
Task<Result<bool>> promote_replica(AdminContext& cluster, GroupId group_id, NodeId node_id) {
  proto::ReplaceVoterRequest request;
  request.set_added_node_id(node_id);
  while (true) {
    const proto::NodeRecord* node = cluster.view.find_node(node_id);
    const proto::GroupRecord& group = *cluster.view.find_group(group_id);
    // A leaving member could become a voter again just before it deletes its replica.
    if (node == nullptr || node->state() != proto::NODE_STATE_UP || !node->has_metadata_role() ||
        !is_group_member(group, node_id) || node_id == group.leaving_node_id()) {
      co_return false;
    }
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::ReplaceVoterResponse response,
        co_await cluster.group_client.call(group_id, kReplaceVoter, request,
                                           cluster.get_deadline(kRecoveryRequestTimeout),
                                           {.is_long_running = true}));
    if (response.is_complete()) co_return true;
    co_await cluster.runtime.sleep_for(kRetryDelay);
  }
}

}  // namespace

Task<Result<std::set<PartitionId>>> list_read_only_partitions(AdminContext& cluster,
                                                              std::set<PartitionId> partition_ids) {
  std::set<PartitionId> read_only_ids;
  const auto check_partition = [&](PartitionId id) -> Task<Result<void>> {
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::ReplaceVoterResponse response,
        co_await cluster.group_client.call(id, kReplaceVoter, {},
                                           cluster.get_deadline(kRecoveryRequestTimeout),
                                           {.is_read_only = true, .is_long_running = true}));
    if (response.membership().voter_ids_size() < kMinWritableVoterCount) read_only_ids.insert(id);
    co_return {};
  };
  PartitionErrors errors;
  co_await run_for_partitions(std::move(partition_ids), errors, check_partition);
  QFS_CO_RETURN_IF_ERROR(get_first_error(errors));
  co_return read_only_ids;
}

std::string get_node_name(const ClusterView& view, NodeId node_id) {
  const proto::NodeRecord* node = view.find_node(node_id);
  return node == nullptr ? fmt::format("{:016x}", node_id) : node->name();
}

bool is_slow_replica_host(const NodeObservation& observation) {
  return observation.is_slow ||
         (observation.status && observation.status->node().is_metadata_space_low());
}

std::vector<ReachableReplica> list_reachable_replicas(const ClusterView& view, GroupId group_id,
                                                      const NodeObservations& observations) {
  std::vector<ReachableReplica> replicas;
  for (const NodeId node_id : view.find_group(group_id)->member_ids()) {
    const auto found = observations.find(node_id);
    const std::optional<Peer> peer = view.find_peer(node_id);
    if (found == observations.end() || !found->second.status || !peer) continue;
    for (const proto::ReplicaStatus& status : found->second.status->replicas()) {
      if (status.group_id() == group_id && status.role() != "stopped") {
        replicas.push_back({*peer, status, is_slow_replica_host(found->second)});
      }
    }
  }
  std::ranges::sort(replicas, std::greater(), [](const ReachableReplica& replica) {
    const proto::ReplicaStatus& status = replica.get_recoverable_status();
    return std::tuple(status.last_index() > 0, status.lineage(), status.last_term(),
                      status.last_index(), !replica.is_slow);
  });
  return replicas;
}

Task<Result<void>> promote_replicas(AdminContext& cluster, GroupId group_id) {
  const auto member_ids = cluster.view.find_group(group_id)->member_ids();
  int pending_count = member_ids.size();
  int voter_count = 0;
  Result<void> result;
  WaitQueue promotion_ended;
  const auto run_promotion = [&](NodeId node_id) -> Task<void> {
    const Result<bool> is_promoted = co_await promote_replica(cluster, group_id, node_id);
    if (!is_promoted) result = Failure(is_promoted.error());
    voter_count += is_promoted.value_or(false);
    --pending_count;
    promotion_ended.notify_all();
  };
  TaskScope scope(cluster.runtime);
  for (const NodeId node_id : member_ids) scope.spawn(run_promotion(node_id));
  co_await promotion_ended.wait_until(
      [&] { return pending_count == 0 || voter_count >= kMinWritableVoterCount; });
  if (voter_count < kMinWritableVoterCount) co_return result;
  co_await scope.join(cluster.get_deadline(kSlowMemberTimeout));
  co_return {};
}

Task<Result<void>> wait_until_writable(AdminContext& cluster, std::set<PartitionId> partition_ids) {
  QFS_CO_ASSIGN_OR_RETURN(std::set<PartitionId> read_only_ids,
                          co_await list_read_only_partitions(cluster, partition_ids));
  if (!read_only_ids.empty()) {
    cluster.report_progress("Partition {} is read-only until it has {} voters.",
                            fmt::join(read_only_ids, ", "), kMinWritableVoterCount);
  }
  while (!read_only_ids.empty()) {
    const auto node_count =
        std::ranges::count_if(cluster.view.get_map()->nodes(), [](const proto::NodeRecord& node) {
          return node.has_metadata_role() && node.state() == proto::NODE_STATE_UP &&
                 !node.is_draining();
        });
    if (node_count < kMinWritableVoterCount) {
      cluster.report_progress("Only {} metadata nodes are up and not draining; start new ones.",
                              node_count);
      co_return {};
    }
    // The next iteration repeats a failed request.
    std::ignore =
        co_await call_partition(cluster.group_client, kControllerGroupId, kReplaceDownVoters);
    co_await cluster.runtime.sleep_for(kVoterPollInterval);
    QFS_CO_ASSIGN_OR_RETURN(read_only_ids,
                            co_await list_read_only_partitions(cluster, read_only_ids));
  }
  // The leader starts its maintenance, which serves this method, after the adoption.
  const auto wait_for_locations = [&](PartitionId id) -> Task<Result<void>> {
    QFS_CO_RETURN_IF_ERROR(co_await cluster.group_client.call(
        id, kGetMaintenanceStatus, {}, cluster.get_deadline(kAdoptionTimeout)));
    co_return {};
  };
  PartitionErrors errors;
  co_await run_for_partitions(std::move(partition_ids), errors, wait_for_locations);
  co_return get_first_error(errors);
}

}  // namespace quorumfs
