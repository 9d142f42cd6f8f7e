// Tells from /proc whether a process can be running under another process's lock.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "client/lock_manager.h"

namespace quorumfs {

// Returns the thread's process, followed by its ancestors in the session. Empty after an error.
std::vector<pid_t> read_ancestry(pid_t thread_id, pid_t session_id);

// Returns the locked inodes that neither the thread's process nor one of its ancestors in the
// session has locked or has open. It omits an inode if that cannot be determined. It blocks, so
// call it on a BlockingPool.
std::set<InodeId> list_unrelated_inodes(pid_t thread_id, pid_t session_id,
                                        const std::map<InodeId, LockHolders>& holders_by_inode);
// Returns the others, each with the number of generations up to the nearest such process, or
// SIZE_MAX. With `device_number`, only the descriptors of that mount count. Unless
// `is_mount_running`, a holder counts only if its descriptors are unreadable, because no unlock can
// follow.
std::map<InodeId, size_t> list_related_inodes(
    pid_t thread_id, pid_t session_id, const std::map<InodeId, LockHolders>& holders_by_inode,
    std::optional<dev_t> device_number, bool is_mount_running);

// Makes the later descendants of the thread's process recognizable after a subreaper has adopted
// them. The mark is the process's id in the soft RLIMIT_LOCKS, which children inherit and which
// Linux does not enforce. It does nothing unless prlimit(2) is permitted.
void mark_descendants(pid_t thread_id);

}  // namespace quorumfs
