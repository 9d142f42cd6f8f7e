// The commands with which a leader removes what nobody uses any more, in bounded batches.
#pragma once

#include "metadata/state/partition_tables.h"

namespace quorumfs {

// Removes up to `removal_limit` dead extents.
void collect_garbage(PartitionTables& tables, size_t removal_limit);

// Releases the client's locks on a batch of inodes, those with the lowest ids first.
// LockManager::verify_locks() relies on that order.
void release_client_locks(PartitionTables& tables, uint64_t client_id);

// Deletes those of the files that are retained and unclaimed, until a bound on the work is reached.
void delete_unclaimed_files(PartitionTables& tables, const proto::DeleteUnclaimedFiles& command);
// Applies PartitionCommand.delete_retained_before_ns.
void delete_files_retained_before(PartitionTables& tables, int64_t time_ns);

}  // namespace quorumfs
