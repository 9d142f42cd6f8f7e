// The registered writers of a write-once file. See docs/design/immutable-files.md.
#pragma once

#include "metadata/operations/operation.h"

namespace quorumfs {

// Applies WRITER_ACTION_REGISTER, which does nothing to other inodes than unfrozen write-once
// files.
void register_writer(const Mutation& mutation, InodeUpdate& inode);

// Maintains RegisteredWriter.has_last_change, for a `mutation` that changes the contents or size.
// A write registers its client.
void record_last_change(const Mutation& mutation, InodeUpdate& file);

// 0.6.0 could recreate an unlinked file, which some replicas then deleted and others kept. This
// makes them equal. Call it in the command that activates version 3.
void repair_unlinked_recreations(PartitionTables& tables, uint64_t log_index);

}  // namespace quorumfs
