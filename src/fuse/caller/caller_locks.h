// Fences the processes that have lost a lock. A lock can protect any file, and is often taken by
// another process than the one that makes the changes, as with flock(1). So it is attributed to the
// session of the process that took it, without the processes that process_ancestry.h rules out.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "client/file_types.h"
#include "common/ids.h"
#include "common/result.h"
#include "io/runtime/sync.h"

namespace quorumfs {

class KernelRequest;
struct MountContext;

// Keep them from a verification until the end of its change. See ChangeGuard.
using ChangeGuards = std::vector<std::shared_ptr<void>>;

// All threads outside the mount's PID namespace have session 0.
uint32_t get_process_session_id(pid_t thread_id);

// Succeeds if the exclusive locks that are attributed to the caller are still held, on any mount of
// this machine. The commit of a write checks this mount's on its own inode.
// Errors: kLockLost, kUnavailable, kOverloaded.
Task<Result<void>> verify_locks_before_write(KernelRequest& request, InodeId written_inode_id,
                                             ChangeGuards& guards);
// A page write has no caller, so all locks of this mount in the opener's session count.
Task<Result<void>> verify_locks_before_page_write(MountContext& context, pid_t opener_thread_id,
                                                  uint32_t process_session_id,
                                                  InodeId written_inode_id, ChangeGuards& guards);
// Returns whether the caller's session has a lock that the commit of a write would not check. A
// buffered write could be committed after the loss or release of that lock.
bool has_lock_beyond_commit(const KernelRequest& request, InodeId written_inode_id);

// Runs `write` during that check, with a commit gate for Client::write_file(), which may be null.
// The check starts once `precondition` has succeeded, so both count towards the write's deadline.
Task<Result<WriteResult>> write_under_caller_locks(
    KernelRequest& request, InodeId written_inode_id,
    std::function<Task<Result<WriteResult>>(Event*)> write,
    std::optional<Task<Result<void>>> precondition);

// Returns `attempt`, after the same check if the opcode is a change other than a write.
Task<Result<void>> add_lock_verification(KernelRequest& request, uint32_t opcode,
                                         Task<Result<void>> attempt);
// Repeats that check unless the request is recent.
Task<Result<void>> repeat_lock_verification(KernelRequest& request, ChangeGuards& guards);

// For a change that starts after its handler has waited. Its deadline counts from its start, and
// must end before the caller's locks can expire.
template <typename T>
Task<Result<T>> run_under_caller_locks(KernelRequest& request, Task<Result<T>> change) {
  ChangeGuards guards;
  QFS_CO_RETURN_IF_ERROR(co_await repeat_lock_verification(request, guards));
  // A cancellation destroys this variable, and so abandons the change, before `guards`.
  Task<Result<T>> guarded_change = std::move(change);
  co_return co_await guarded_change;
}

}  // namespace quorumfs
