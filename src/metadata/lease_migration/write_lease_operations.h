// The replicated operations on write leases. proto/write_lease.proto has the contracts.
#pragma once

#include "metadata/state/partition_tables.h"

namespace quorumfs {

// Call it after `request` has created the inode or written to it. Returns whether it got its
// `requested_lease`.
bool grant_write_lease(PartitionTables& tables, const proto::MutationRequest& request,
                       InodeId inode_id);

proto::CommitLeasedWritesResponse commit_leased_writes(
    PartitionTables& tables, const proto::CommitLeasedWritesRequest& request, int64_t time_ns);

// Afterwards, only a request with `ends_lease` applies.
void revoke_write_lease(PartitionTables& tables, const proto::WriteLeaseId& id);

}  // namespace quorumfs
