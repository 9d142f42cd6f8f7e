#pragma once

#include <memory>
#include <string>

#include "io/disk/disk.h"
#include "io/runtime/event_loop.h"

namespace quorumfs {

// Implements EventLoop::open_disk() on a local file system.
Result<std::unique_ptr<Disk>> open_local_disk(EventLoop& loop, const std::string& directory);
// Opens the existing `directory` without its lock, which a running node may hold. The caller must
// only read from the result.
Result<std::unique_ptr<Disk>> open_local_disk_without_lock(EventLoop& loop,
                                                           const std::string& directory);

// Makes the entries of the local directory `path` durable. Blocks. Errors: as for
// Disk::sync_directory().
Result<void> sync_directory_path(const std::string& path);

}  // namespace quorumfs
