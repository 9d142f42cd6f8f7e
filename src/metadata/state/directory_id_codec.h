// The values of InodeRecord.directory_ids. A directory is usually in the partition of its file, and
// then only its counter is stored.
#pragma once

#include <bit>

#include "common/ids.h"

namespace quorumfs {

inline constexpr int kPartitionBitCount = std::countr_zero(kMaxPartitionCount);

constexpr uint64_t encode_directory_id(InodeId directory_id, InodeId file_id) {
  return std::rotr(directory_id ^ get_inode_partition(file_id), kPartitionBitCount);
}

constexpr InodeId decode_directory_id(uint64_t value, InodeId file_id) {
  return std::rotl(value, kPartitionBitCount) ^ get_inode_partition(file_id);
}

}  // namespace quorumfs
