// Commits the appends that version 0.4.0 or 0.5.0 has acknowledged under a write lease, and ends
// those leases (docs/design/lease-migration.md).
#pragma once

#include "metadata/partition_service.h"

namespace quorumfs {

// Runs on the leader, until it is cancelled.
Task<void> migrate_write_leases(const PartitionService& partition, RpcClient& rpc_client);

// Waits, on any replica, until the file has no write lease. Errors: kUnavailable.
Task<Result<void>> wait_for_lease_migration(const Partition& partition, InodeId inode_id,
                                            Deadline deadline);

}  // namespace quorumfs
