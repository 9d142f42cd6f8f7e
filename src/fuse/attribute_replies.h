// Passes attributes to the kernel, with the timeouts for which it may cache them.
#pragma once

#include <fuse_lowlevel.h>

#include "fuse/mount_context.h"

namespace quorumfs {

// Counts a reference of the kernel to the node, which the caller removes if the reply fails.
// `fetch_time` is when `attributes` were requested.
fuse_entry_param make_entry_parameters(MountContext& context, const FileAttributes& attributes,
                                       TimePoint fetch_time);

Result<void> reply_with_entry(KernelRequest& request, const FileAttributes& attributes);
Result<void> reply_with_attributes(KernelRequest& request, Node& node,
                                   const FileAttributes& attributes);

InodeTemplate make_inode_template(const KernelRequest& request, mode_t mode);

}  // namespace quorumfs
