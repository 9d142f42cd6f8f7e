// Files that hold one Protocol Buffers message: the magic "QFSR", a format version and the CRC32C
// of the version and the message, four bytes each and big-endian, then the message. In version 1
// the checksum covers only the message. These calls block.
#pragma once

#include <google/protobuf/message_lite.h>

#include "io/disk/disk.h"

namespace quorumfs {

inline constexpr uint32_t kRecordFileVersion = 3;

// Replaces `path` atomically and durably.
Result<void> write_record_file(Disk& disk, const std::string& path,
                               const google::protobuf::MessageLite& record);
// Errors: kNotFound, kUnsupportedVersion, kCorruption, kIoError.
Result<void> read_record_file(Disk& disk, const std::string& path,
                              google::protobuf::MessageLite& record);

}  // namespace quorumfs
