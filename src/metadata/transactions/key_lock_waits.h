// Orders a request after the transactions that hold its keys now, and that may have been decided in
// another partition. One that locks a key later is decided after the request began, so the request
// may precede it. Each wait fails with kUnavailable at `deadline`.
#pragma once

#include "metadata/state/partition.h"

namespace quorumfs {

// Waits for the keys in [begin, end).
Task<Result<void>> wait_for_locked_keys(Runtime& runtime, Partition& partition, std::string begin,
                                        std::string end, Deadline deadline);

enum class InodeAccess { kRead, kChange };

// Returns whether `access` must wait: for a truncation of the file, and a change also for the
// removal of its last link.
bool are_contents_locked(const KeyLockTable& key_locks, InodeId inode_id, InodeAccess access);
Task<Result<void>> wait_for_locked_contents(Runtime& runtime, Partition& partition,
                                            InodeId inode_id, InodeAccess access,
                                            Deadline deadline);

}  // namespace quorumfs
