// Makes a group that has lost its majority for good work again.
// Errors of both functions: kBusy if the group has a leader, or enough members to elect one.
#pragma once

#include "admin/admin_context.h"

namespace quorumfs {

// Returns a sentence that names the members that a recovery of the partition would discard.
// `partition_id` can be kControllerGroupId.
Task<Result<std::string>> describe_partition_recovery(AdminContext& cluster,
                                                      PartitionId partition_id);

// Continues the partition from its most complete reachable replica. Mutations that only the lost
// replicas had are lost. Needs the controller. It can be repeated after any failure.
// Errors: kNotPermitted if a member may be running but does not answer, unless
// `discards_unresponsive_members`; kBusy if it can have a leader, unless `has_lost_changes`. Such a
// partition would otherwise allocate the inode and segment ids of those changes again.
Task<Result<void>> recover_partition(AdminContext& cluster, PartitionId partition_id,
                                     bool discards_unresponsive_members,
                                     bool has_lost_changes = false);

// Call it before recover_controller().
// Errors: kNotPermitted if a member may be running but does not answer.
Task<Result<void>> check_controller_members_stopped(AdminContext& cluster, bool has_lost_changes);

// Rebuilds the controller from the newest map that any reachable node has stored. If no node of
// that map has a working metadata role, `new_node_address` must name one that waits to join.
// With `has_lost_changes`, it replaces a controller that has a leader. The nodes would otherwise
// ignore that controller's maps until their versions exceed those of the lost changes.
Task<Result<void>> recover_controller(AdminContext& cluster, std::string new_node_address,
                                      bool has_lost_changes = false);

// Continues a recovery that has announced its lineage but has certainly not started it, and
// otherwise does nothing. Errors: those of recover_partition().
Task<Result<void>> resume_partition_recovery(AdminContext& cluster, PartitionId partition_id);

}  // namespace quorumfs
