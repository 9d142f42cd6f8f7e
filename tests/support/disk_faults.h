#pragma once

#include <string>

#include "io/disk/disk.h"
#include "support/result_assertions.h"

namespace quorumfs {

// Durably inverts one bit of the byte at `offset` of the file `path`.
inline void flip_bit(Disk& disk, const std::string& path, uint64_t offset) {
  const auto file = get_value(disk.open_file(path, {}));
  char byte = 0;
  ASSERT_EQ(get_value(file->read(offset, {&byte, 1})), 1);
  byte ^= 0x10;
  get_value(file->write(offset, {&byte, 1}));
  get_value(file->sync());
}

// Durably shortens the file `path` to at most `length` bytes.
inline void truncate_file(Disk& disk, const std::string& path, uint64_t length) {
  get_value(disk.replace_file(path, get_value(disk.read_whole_file(path)).substr(0, length)));
}

}  // namespace quorumfs
