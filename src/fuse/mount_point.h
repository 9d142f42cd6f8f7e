// Operations on a mount point from outside its mount process. None sends a request to the mount
// unless it says so, so they work while that process is paused or dead.
#pragma once

#include <string>

#include "common/result.h"

namespace quorumfs {

// Errors: kNotSupported, with the cause, if this process cannot use FUSE.
Result<void> check_fuse_available();

// Returns the absolute path of `path` as the kernel lists it, without accessing `path` itself.
std::string normalize_mount_point(const std::string& path);

// Returns whether a quorumfs mount, live or dead, is attached at `path`.
bool is_mounted(const std::string& path);

// Detaches the quorumfs mount at `path`, even if files are open. Succeeds if there is none.
Result<void> detach_mount(const std::string& path);

// Checks that `path` is a directory, after detaching a mount whose process has died. It calls
// statvfs(2) on `path`. Errors: kBusy if a live mount is there.
Result<void> prepare_mount_point(const std::string& path);

}  // namespace quorumfs
