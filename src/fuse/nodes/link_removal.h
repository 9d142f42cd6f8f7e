// The kernel decrements its link count when the caller of an unlink or rename next runs. If a reply
// has lowered the count before that, it can reach 0, and link(2) of a live file gives ENOENT.
#pragma once

#include "fuse/mount_context.h"

namespace quorumfs {

// Runs `mutation`, which removes or replaces the entry `name` of `parent`, and replies.
KernelRequest::Handler remove_link(KernelRequest& request, fuse_ino_t parent, std::string name,
                                   Task<Result<void>> mutation);
// Waits until the kernel has counted the removal that `attributes` may include.
Task<void> wait_for_link_removal(MountContext& context, MountNode& node,
                                 const FileAttributes& attributes);

}  // namespace quorumfs
