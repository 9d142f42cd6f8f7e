#include "cli/recovery/group_replicas.h"

#include <algorithm>

#include "cluster/map_records.h"
#include "maintenance/methods.h"
#include "replication/methods.h"

namespace quorumfs {
namespace {

constexpr Duration kRetryDelay = 20ms;
constexpr Duration kAdoptionTimeout = 10min;

// A large snapshot takes long, so this waits for as long as the node is up.
Task<Result<void>> promote_replica(ClusterConnection& cluster, GroupId group_id, NodeId node_id) {
  proto::ReplaceVoterRequest request;
  request.set_added_node_id(node_id);
  while (true) {
    const proto::NodeRecord* node = cluster.view.find_node(node_id);
    const proto::GroupRecord& group = *cluster.view.find_group(group_id);
    // A leaving member could become a voter again just before it deletes its replica.
    if (node == nullptr || node->state() != proto::NODE_STATE_UP ||
        !is_group_member(group, node_id) || node_id == group.leaving_node_id()) {
      co_return {};
    }
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::ReplaceVoterResponse response,
        co_await cluster.group_client.call(group_id, kReplaceVoter, request,
                                           cluster.get_deadline(kRecoveryRequestTimeout),
                                           {.is_long_running = true}));
    if (response.is_complete()) co_return {};
    co_await cluster.loop.sleep_for(kRetryDelay);
  }
}

}  // namespace

std::vector<ReachableReplica> list_reachable_replicas(const ClusterView& view, GroupId group_id,
                                                      const NodeObservations& observations) {
  std::vector<ReachableReplica> replicas;
  for (const NodeId node_id : view.find_group(group_id)->member_ids()) {
    const auto found = observations.find(node_id);
    const std::optional<Peer> peer = view.find_peer(node_id);
    if (found == observations.end() || !found->second.status || !peer) continue;
    for (const proto::ReplicaStatus& status : found->second.status->replicas()) {
      if (status.group_id() == group_id && status.role() != "stopped") {
        replicas.push_back({*peer, status});
      }
    }
  }
  std::ranges::sort(replicas, std::greater(), [](const ReachableReplica& replica) {
    const proto::ReplicaStatus& status = replica.status;
    return std::tuple(status.last_index() > 0, status.lineage(), status.last_term(),
                      status.last_index());
  });
  return replicas;
}

Task<Result<void>> promote_replicas(ClusterConnection& cluster, GroupId group_id,
                                    std::vector<ReachableReplica> replicas) {
  for (const ReachableReplica& replica : replicas) {
    QFS_CO_RETURN_IF_ERROR(co_await promote_replica(cluster, group_id, replica.peer.node_id));
  }
  co_return {};
}

// The leader starts its maintenance, which serves this method, after the adoption.
Task<Result<void>> wait_for_locations(ClusterConnection& cluster, PartitionId partition_id) {
  QFS_CO_RETURN_IF_ERROR(co_await cluster.group_client.call(
      partition_id, kGetMaintenanceStatus, {}, cluster.get_deadline(kAdoptionTimeout)));
  co_return {};
}

}  // namespace quorumfs
