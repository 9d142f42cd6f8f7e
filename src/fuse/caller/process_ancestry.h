// Tells from /proc whether a process can be running under another process's lock.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>

#include "client/lock_manager.h"

namespace quorumfs {

// Returns the locked inodes that neither the thread's process nor one of its ancestors in the
// session has locked or has open. It omits an inode if that cannot be determined. It blocks, so
// call it on a BlockingPool.
std::set<InodeId> list_unrelated_inodes(pid_t thread_id, pid_t session_id,
                                        const std::map<InodeId, LockHolders>& holders_by_inode);

}  // namespace quorumfs
