// Makes unlink, rmdir and rename act on the inodes that the kernel has checked.
//
// The kernel applies the sticky bit to the inodes of its lookups, and marks the directory that it
// has found as deleted. Its request has only the names, which another client may have given to
// other inodes meanwhile. See docs/design/kernel-caches.md.
#pragma once

#include "fuse/mount_context.h"

namespace quorumfs {

// A name in the directory with the node id `parent`.
struct KernelEntry {
  fuse_ino_t parent = 0;
  std::string name;
};

// These return the attributes of the inode that has lost a link, which are empty if there is none.
// Errors: also kFileGone if the kernel must repeat the call. Nothing is changed then.
Task<Result<FileAttributes>> remove_checked_entry(KernelRequest& request, KernelEntry entry,
                                                  bool is_directory, InodeId kept_inode_id = 0);
Task<Result<FileAttributes>> rename_checked_entry(KernelRequest& request, KernelEntry source,
                                                  KernelEntry target, RenameMode mode);

}  // namespace quorumfs
