// Applies a SETATTR, which the kernel has derived from its cached inode, to the current inode.
#pragma once

#include "fuse/mount_context.h"

namespace quorumfs {

// `has_descriptor` is true for ftruncate(2). Errors: those of Client::set_attributes();
// kNotPermitted if the change needs ownership, and another client has changed the owner.
Task<Result<FileAttributes>> apply_attribute_changes(KernelRequest& request, const MountNode& node,
                                                     AttributeChanges changes, bool has_descriptor);

}  // namespace quorumfs
