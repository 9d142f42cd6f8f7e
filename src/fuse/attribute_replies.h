// Passes attributes to the kernel, with the timeouts for which it may cache them.
#pragma once

#include <fuse_lowlevel.h>

#include "fuse/mount_context.h"

namespace quorumfs {

// Counts a reference of the kernel to the node. `fetch_time` is when `attributes` were requested.
fuse_entry_param make_entry_parameters(MountContext& context, const FileAttributes& attributes,
                                       TimePoint fetch_time);

Result<void> reply_with_entry(KernelRequest& request, const FileAttributes& attributes);
Result<void> send_entry(KernelRequest& request, const fuse_entry_param& entry);
Result<void> reply_with_attributes(KernelRequest& request, MountNode& node,
                                   const FileAttributes& attributes);

// The kernel follows a create, and nearly every lookup of a file, with a getattr in the same system
// call. These two answer that getattr without a metadata request. Call the first before the reply,
// and not for the lookup of an open file, whose next getattr may be that of a later fstat(2).
void remember_lookup(const KernelRequest& request, MountNode& node,
                     const FileAttributes& attributes);
std::optional<FileAttributes> take_recent_lookup(const KernelRequest& request, MountNode& node);

InodeTemplate make_inode_template(const KernelRequest& request, mode_t mode);

}  // namespace quorumfs
