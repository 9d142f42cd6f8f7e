// Keeps the contents of ended generations for their readers, and deletes them afterwards.
#pragma once

#include "metadata/state/partition_tables.h"

namespace quorumfs {

// Returns the inode with the contents of `handle`, whose generation may have ended. A generation of
// 0 selects the current one. The result may point to `buffer`. Errors: kFileGone.
Result<const proto::InodeRecord*> find_readable_inode(const PartitionTables& tables,
                                                      FileHandle handle,
                                                      proto::InodeRecord& buffer);

// Moves the contents of `inode` to a new, retained inode, in constant time. It precedes a
// recreation.
void retain_generation(PartitionTables& tables, proto::InodeRecord& inode, int64_t time_ns);

// Deletes those of the files that are retained and unclaimed, until a bound on the work is reached.
void delete_unclaimed_files(PartitionTables& tables, const proto::DeleteUnclaimedFiles& command);
// Applies PartitionCommand.delete_retained_before_ns.
void delete_files_retained_before(PartitionTables& tables, int64_t time_ns);

}  // namespace quorumfs
