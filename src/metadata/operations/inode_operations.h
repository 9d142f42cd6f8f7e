// The changes that involve a single inode. Requests have passed request_validation.h. An operation
// that fails changes nothing.
#pragma once

#include "metadata/state/partition_tables.h"

namespace quorumfs {

// Checks `request.required_lock_owners`. Errors: kLockLost, or kFileGone if that applies too.
Result<void> check_required_locks(PartitionTables& tables, const proto::MutationRequest& request);

Result<proto::MutationResponse> commit_write(PartitionTables& tables,
                                             const proto::CommitWrite& request, int64_t time_ns,
                                             bool is_segment_leased = false);
Result<proto::MutationResponse> allocate_range(PartitionTables& tables,
                                               const proto::AllocateRange& request,
                                               int64_t time_ns);
Result<void> check_required_owner(const proto::SetAttributes& request,
                                  const proto::InodeAttributes& attributes);
Result<proto::MutationResponse> set_attributes(PartitionTables& tables,
                                               const proto::SetAttributes& request,
                                               int64_t time_ns);
Result<proto::MutationResponse> set_file_lock(PartitionTables& tables,
                                              const proto::SetFileLock& request,
                                              uint64_t client_id);

// Truncates or extends a regular file, and sets its mtime and ctime.
void resize_file(PartitionTables& tables, proto::InodeRecord& inode, uint64_t size,
                 int64_t time_ns);

// Deletes the inode with everything that belongs to it. `inode` is invalid afterwards.
void delete_inode(PartitionTables& tables, proto::InodeRecord& inode);

}  // namespace quorumfs
