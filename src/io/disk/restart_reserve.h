#pragma once

#include <string>

#include "io/disk/disk.h"

namespace quorumfs {

// Opening a key-value store writes a few files, which would fail on a full file system. So this
// first removes the file `reserve_path` if less than `reserve_bytes` are available, and extends it
// to `reserve_bytes` if several times as many are. Afterwards, the file regains up to half of that
// size for the next start. Blocks.
Result<std::unique_ptr<KeyValueStore>> open_store_with_reserve(Disk& disk,
                                                               const std::string& store_path,
                                                               const std::string& reserve_path,
                                                               uint64_t reserve_bytes);

}  // namespace quorumfs
