// What backup, restore and recovery need to know and do about the replicas of a group.
#pragma once

#include <vector>

#include "cli/node_survey.h"

namespace quorumfs {

inline constexpr Duration kRecoveryRequestTimeout = 30s;
// For the steps of a backup or a restore that a change of leader or of members can interrupt.
inline constexpr int kMaxRecoveryAttemptCount = 8;

struct ReachableReplica {
  Peer peer;
  proto::ReplicaStatus status;
};

// Returns the working replicas of the group's members, the one with the newest log first.
std::vector<ReachableReplica> list_reachable_replicas(const ClusterView& view, GroupId group_id,
                                                      const NodeObservations& observations);

// Makes `replicas` voters again, after an import or a recovery has left one voter. Skips those
// that the controller is removing.
Task<Result<void>> promote_replicas(ClusterConnection& cluster, GroupId group_id,
                                    std::vector<ReachableReplica> replicas);

// Waits until the leader of a restored or recovered partition has adopted the fragment locations
// of the storage nodes that are up.
Task<Result<void>> wait_for_locations(ClusterConnection& cluster, PartitionId partition_id);

}  // namespace quorumfs
