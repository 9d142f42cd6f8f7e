#pragma once

#include <string>

#include "client/file_types.h"

namespace quorumfs {

bool is_same_time(const timespec& time, int64_t time_ns);

// Returns whether `local_path` leads to `inode` on a mount. `flags` is 0 or O_NOFOLLOW.
bool is_mounted_inode(const std::string& local_path, const FileAttributes& inode, int flags = 0);
// Returns `path` without a leading mount point that shows `root`.
std::string strip_mount_point(const std::string& path, const FileAttributes& root);

}  // namespace quorumfs
