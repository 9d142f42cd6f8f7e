// Fences a process that has lost a lock of one mount, and makes changes through another client.
#pragma once

#include <functional>

#include "fuse/caller/change_records.h"
#include "fuse/caller/lock_records.h"

namespace quorumfs {

// Runs a call that reads /proc.
using LockSearch = std::function<std::vector<MountLocks>()>;
using LockSearchRunner = std::function<Task<std::vector<MountLocks>>(LockSearch)>;

// Like LockManager::verify_locks(), for the locks of this machine's other mounts under which the
// thread may be running. Those of a mount that has ended are lost, until their files are closed.
// If there are any, the result keeps them from passing on before `change` is settled.
Task<Result<ChangeGuard>> verify_foreign_locks(Client& client, pid_t thread_id,
                                               RecordedChange change, Deadline deadline,
                                               LockSearchRunner run_search);

// Makes `client` run that check for its own process before each change.
void enable_lock_fencing(Client& client);

}  // namespace quorumfs
