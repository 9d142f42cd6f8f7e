// Executes the steps of a transaction that belong to this partition, alike at the coordinator and
// at a participant. A step never waits for a lock: it fails with kConflict, and the whole
// transaction is tried again, so there are no deadlocks.
#pragma once

#include <optional>

#include "metadata/state/partition_tables.h"

namespace quorumfs {

using StepList = google::protobuf::RepeatedPtrField<proto::TransactionStep>;

// Checks and appends the next steps while they belong to this partition, and marks them with
// `branch_id`. Returns the partition of the next step, or nullopt if there is none.
// The new steps hold only until the end of the command, unless lock_steps() is called.
// Errors: kConflict, or the result of the mutation.
Result<std::optional<PartitionId>> prepare_steps(PartitionTables& tables,
                                                 proto::Transaction& transaction,
                                                 uint64_t branch_id);

// These ignore the steps of other partitions.
void lock_steps(PartitionTables& tables, const StepList& steps, LockOwner owner,
                bool blocks_readers);
// Applies the changes, updates the steps' attributes and unlocks them. It cannot fail.
void commit_steps(PartitionTables& tables, proto::Transaction& transaction);
void abort_steps(PartitionTables& tables, const StepList& steps);

// Replaces the `old_entry` of `step` with its `new_entry`, and updates `directory`.
void commit_entry(PartitionTables& tables, proto::InodeAttributes& directory,
                  const proto::TransactionStep& step, int64_t time_ns);

inline std::string make_directory_move_lock_key() { return keys::get_tag_begin(keys::kHeaderTag); }

// The key that a step on the inode locks.
inline std::string make_inode_lock_key(InodeId inode_id) {
  return encode_key(keys::kInodeTag, inode_id);
}

}  // namespace quorumfs
