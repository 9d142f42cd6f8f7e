// The replicated operations on write leases. They must change the tables exactly as versions 0.4.0
// and 0.5.0 did, because replicas replay different suffixes of the logs of those versions.
#pragma once

#include "metadata/state/partition_tables.h"

namespace quorumfs {

// Call it after `request` has created the inode or written to it. Does nothing for the log entries
// of later versions.
void replay_lease_grant(PartitionTables& tables, const proto::MutationRequest& request,
                        InodeId inode_id);

void commit_leased_writes(PartitionTables& tables, const proto::CommitLeasedWritesRequest& request,
                          int64_t time_ns);

// Afterwards, only a request with `ends_lease` applies.
void revoke_write_lease(PartitionTables& tables, const proto::WriteLeaseId& id);

}  // namespace quorumfs
