// The replicated operations on write leases. They must change the tables exactly as versions 0.4.0
// and 0.5.0 did, because replicas replay different suffixes of the logs of those versions.
#pragma once

#include "metadata/state/partition_tables.h"

namespace quorumfs {

// Call it after `request` has created the inode or written to it. Returns whether its
// `requested_lease` is granted, which is never so for the log entries of later versions.
bool replay_lease_grant(PartitionTables& tables, const proto::MutationRequest& request,
                        InodeId inode_id);

// Like replay_lease_grant() for a CommitWrite. A grant adds the file's attributes to `response`.
void replay_lease_grant_after_write(PartitionTables& tables, const proto::MutationRequest& request,
                                    proto::MutationResponse& response);

proto::CommitLeasedWritesResponse commit_leased_writes(
    PartitionTables& tables, const proto::CommitLeasedWritesRequest& request, int64_t time_ns);

// Afterwards, only a request with `ends_lease` applies.
void revoke_write_lease(PartitionTables& tables, const proto::WriteLeaseId& id);

}  // namespace quorumfs
