// What frozen files and published inodes refuse. See docs/design/immutable-files.md.
#pragma once

#include "metadata/operations/operation.h"

namespace quorumfs {

inline bool publishes_inode(const proto::SetAttributes& change) {
  return change.sets_immutable() || change.sets_removing();
}

// Returns whether `request` changes the bytes or size of the generation that it names.
bool changes_contents(const proto::MutationRequest& request);
bool ends_frozen_generation(const proto::MutationRequest& request);

// `operation` defines the change of `inode`. In a transaction, it is that of the step.
// Errors: kNotPermitted. To publish `inode`: kBusy (a volume's root); kConflict (it is locked).
Result<void> check_inode_mutable(const Operation& operation, const proto::MutationRequest& request,
                                 const InodeUpdate& inode);

// For the entry `step` of the directory `inode`, which `request` names. Errors: kNotPermitted.
Result<void> check_entry_mutable(const proto::MutationRequest& request, const InodeUpdate& inode,
                                 const proto::TransactionStep& step);

}  // namespace quorumfs
