#pragma once

#include <string>

#include "io/disk.h"

namespace quorumfs {

// Opening a key-value store writes a few files, which would fail on a full file system. Call this
// first. It removes the file `path` if less than `reserve_bytes` are available, and extends it to
// `reserve_bytes` if several times as many are. Blocks.
Result<void> update_restart_reserve(Disk& disk, const std::string& path, uint64_t reserve_bytes);

}  // namespace quorumfs
