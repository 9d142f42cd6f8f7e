// Keeps the kernel's link count of a live file above 0, for which link(2) gives ENOENT without a
// request. The kernel decrements the count when the caller of an unlink or rename next runs.
//
// Invariants: before a removal, the kernel's count includes the removed link and another one. No
// reply lowers it until a later holder of the inode's lock proves that the caller has run.
#pragma once

#include "fuse/mount_context.h"

namespace quorumfs {

// Runs `mutation`, which removes or replaces the entry `name` of `parent`, and replies. Its result
// has the attributes of the inode that has lost the link.
// `source_parent` is the other directory that a rename has locked.
KernelRequest::Handler remove_link(KernelRequest& request, fuse_ino_t parent, std::string name,
                                   Task<Result<FileAttributes>> mutation,
                                   fuse_ino_t source_parent = 0);
// Call it before a reply with the attributes of `node`. After a timeout, has_pending_link_removal()
// is still true.
Task<void> wait_for_link_removal(MountContext& context, std::shared_ptr<MountNode> node);
// For a lookup that has found `node` at `entry`, although this mount may have removed what the
// kernel took for its last link.
Task<Result<void>> restore_link_count(KernelRequest& request, std::shared_ptr<MountNode> node,
                                      EntryKey entry);
// remove_link() and restore_link_count() fail with kFileGone if their refresh needs the root's
// lock. The kernel then releases that lock and repeats the call, starting with a GETATTR of the
// root. Call this for each such GETATTR. Returns whether another thread has yet to send its own.
Task<bool> prepare_repeated_root_call(KernelRequest& request);

// Returns whether the kernel may still decrement its link count of `node`.
bool has_pending_link_removal(const MountNode& node);

}  // namespace quorumfs
