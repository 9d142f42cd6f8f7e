// Executes the steps of a transaction that belong to this partition, alike at the coordinator and
// at a participant. A step never waits for a lock: it fails with kConflict, and the whole
// transaction is tried again, so there are no deadlocks.
#pragma once

#include <optional>

#include "metadata/state/partition_tables.h"

namespace quorumfs {

using StepList = google::protobuf::RepeatedPtrField<proto::TransactionStep>;

// For the plans of the operations.
proto::TransactionStep make_inode_step(proto::TransactionStep::Kind kind, InodeId inode_id);
proto::TransactionStep make_entry_step(InodeId directory_id, const std::string& name);
// Returns the step that records the volume whose root the entry names.
proto::TransactionStep make_catalog_step(const proto::TransactionStep& entry_step);
Failure make_entry_error(ErrorCode code, const proto::TransactionStep& entry_step,
                         std::string_view problem);
Result<void> check_entry_exists(const proto::TransactionStep& entry_step);
Result<void> check_entry_absent(const proto::TransactionStep& entry_step);
Result<void> check_entry_type(const proto::TransactionStep& entry_step, bool expects_directory);
// Errors: kCrossVolume unless the entry's directory belongs to `volume_id`.
Result<void> check_entry_volume(const proto::TransactionStep& entry_step, VolumeId volume_id);
// Errors: kConflict.
Result<void> check_no_entry_locked(const PartitionTables& tables, InodeId directory_id);
// Copies the flags that a directory passes on to new regular files and directories.
void copy_inherited_flags(const proto::InodeAttributes& source, proto::InodeAttributes& target);
// Makes the entry name the inode of `attributes` at the commit.
void link_entry(proto::TransactionStep& entry_step, const proto::InodeAttributes& attributes);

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

// The transaction takes effect when this step is committed, so it is committed first, while the
// entries are locked. A transaction has at most one.
inline bool changes_link_count(const proto::TransactionStep& step) {
  return step.kind() == proto::TransactionStep::ADD_LINK ||
         step.kind() == proto::TransactionStep::DROP_LINK;
}

Failure make_conflict_error(InodeId inode_id);

inline std::string make_directory_move_lock_key() { return keys::get_tag_begin(keys::kHeaderTag); }

// The key that a step on the inode locks.
inline std::string make_inode_lock_key(InodeId inode_id) {
  return encode_key(keys::kInodeTag, inode_id);
}

}  // namespace quorumfs
