// What backup, restore and recovery need to know and do about the replicas of a group.
#pragma once

#include <set>
#include <vector>

#include "admin/node_survey.h"

namespace quorumfs {

inline constexpr Duration kRecoveryRequestTimeout = 30s;
// For the steps of a backup or a restore that a change of leader or of members can interrupt.
inline constexpr int kMaxRecoveryAttemptCount = 8;

struct ReachableReplica {
  Peer peer;
  proto::ReplicaStatus status;
  bool is_slow = false;

  bool is_active_voter() const { return status.role() == "leader" || status.role() == "follower"; }
  // Describes the state that a recovery from this replica would continue.
  const proto::ReplicaStatus& get_recoverable_status() const {
    return status.has_superseded() ? status.superseded() : status;
  }
};

// Returns the id of a node that the map lacks.
std::string get_node_name(const ClusterView& view, NodeId node_id);

// Also true if its metadata disk is nearly full, because snapshots and imports wait for space.
bool is_slow_replica_host(const NodeObservation& observation);

// Returns the working replicas of the group's members, by descending log position, and a slow one
// after its equals.
std::vector<ReachableReplica> list_reachable_replicas(const ClusterView& view, GroupId group_id,
                                                      const NodeObservations& observations);

// Makes the members that are up voters again, after an import or a recovery has left one voter.
// Skips those that the controller is removing, and leaves slow ones to it once the group has enough
// voters.
Task<Result<void>> promote_replicas(AdminContext& cluster, GroupId group_id);

// Returns those of `partition_ids` that have too few voters to accept changes.
Task<Result<std::set<PartitionId>>> list_read_only_partitions(AdminContext& cluster,
                                                              std::set<PartitionId> partition_ids);

// Has the controller replace the members that are down, and waits until these restored or recovered
// partitions accept changes and have adopted the fragment locations of the storage nodes that are
// up. If the cluster has too few metadata nodes for that, it prints a warning and succeeds.
Task<Result<void>> wait_until_writable(AdminContext& cluster, std::set<PartitionId> partition_ids);

}  // namespace quorumfs
