// Finds a mount that may no longer be at its path. Call these on a thread of a MountAccessor.
#pragma once

#include <set>

#include "fuse/mount_point/mount_point.h"

namespace quorumfs {

// Returns an O_PATH descriptor of a directory of `mount`. After its path, it tries the mount tables
// of this process and of `thread_ids`, and then those threads' working and open directories.
// Errors: kNotSupported.
Result<Descriptor> find_mount_directory(const MountIdentity& mount,
                                        const std::set<pid_t>& thread_ids);
// The same for the root directory, which a bind mount of another directory does not lead to.
Result<Descriptor> find_mount_root(const MountIdentity& mount, const std::set<pid_t>& thread_ids);

}  // namespace quorumfs
