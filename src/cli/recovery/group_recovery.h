// Makes a group that has lost its majority for good work again.
// Errors of both functions: kBusy if the group has a leader, or enough members to elect one.
#pragma once

#include "cli/cluster_command.h"

namespace quorumfs {

// Continues the partition from its most complete reachable replica. Mutations that only the lost
// replicas had are lost. Needs the controller.
Task<Result<void>> recover_partition(ClusterConnection& cluster, PartitionId partition_id);

// Rebuilds the controller from the newest map that any reachable node has stored. If no node of
// that map has a working metadata role, `new_node_address` must name one that waits to join.
Task<Result<void>> recover_controller(ClusterConnection& cluster, std::string new_node_address);

}  // namespace quorumfs
