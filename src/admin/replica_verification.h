#pragma once

#include "admin/admin_context.h"

namespace quorumfs {

// Compares the records of the replicas of every group, and prints each outcome. With
// `replaces_replicas`, a replica that differs from the majority copies the leader's records.
// Where the majority may be wrong, the replica of `source_id` counts as correct, unless that is 0.
// That replica is never replaced.
// Errors: kConflict unless all members of all groups are equal in the end.
Task<Result<void>> verify_replicas(AdminContext& cluster, bool replaces_replicas,
                                   NodeId source_id = 0);

}  // namespace quorumfs
