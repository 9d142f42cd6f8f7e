// Small files outside a node's disks: configuration, host lists and pid files. These calls block.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace quorumfs {

// Errors: system errors; kTooLarge above 16 MiB.
Result<std::string> read_text_file(const std::string& path);
// Creates or replaces `path` atomically. A device, pipe or symlink, such as /dev/stdout, is written
// in place.
Result<void> write_text_file(const std::string& path, std::string_view contents);

}  // namespace quorumfs
