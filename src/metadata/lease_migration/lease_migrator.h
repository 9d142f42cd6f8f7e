// Commits the appends that version 0.4.0 or 0.5.0 has acknowledged under a write lease, and ends
// those leases (docs/design/lease-migration.md).
#pragma once

#include "metadata/service_context.h"
#include "metadata/state/partition.h"
#include "replication/group_host.h"

namespace quorumfs {

void register_lease_migrator(GroupHost& group_host, ServiceContext& context);

// Waits, on any replica, until the file has no write lease. Errors: kUnavailable.
Task<Result<void>> wait_for_lease_migration(const Partition& partition, InodeId inode_id,
                                            Deadline deadline);

}  // namespace quorumfs
