#pragma once

#include "metadata/partition_service.h"
#include "replication/group_host.h"

namespace quorumfs {

// Serves protocol/snapshot_methods.h.
void register_snapshot_handlers(GroupHost& group_host);

// A leader's background work for snapshots. Runs until it is cancelled.
Task<void> maintain_snapshots(PartitionService& partition);

}  // namespace quorumfs
