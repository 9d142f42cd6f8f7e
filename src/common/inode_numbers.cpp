#include "common/inode_numbers.h"

namespace quorumfs {
namespace {

// The 3 bits above the inode id are the generation modulo 7.
constexpr int kInodeIdBitCount = 60;
constexpr uint64_t kGenerationModulus = 7;
constexpr InodeId kInodeIdLimit = InodeId{1} << kInodeIdBitCount;

// From generation 7 on, a short inode id leaves 14 bits for the generation. The modulus is odd,
// because a restore advances generations to a multiple of 2^24.
constexpr int kShortIdBitCount = 44;
constexpr uint64_t kShortIdGenerationModulus = (1 << 14) - 1;
constexpr InodeId kShortIdLimit = InodeId{1} << kShortIdBitCount;
constexpr uint64_t kFirstShortNodeId = kFirstTemporaryNodeId + (uint64_t{3} << 58);

}  // namespace

uint64_t make_persistent_node_id(FileHandle handle) {
  if (handle.inode_id == 0 || handle.inode_id >= kInodeIdLimit) return 0;
  if (handle.generation >= kGenerationModulus && handle.inode_id < kShortIdLimit) {
    return kFirstShortNodeId | (handle.generation % kShortIdGenerationModulus) << kShortIdBitCount |
           handle.inode_id;
  }
  return (handle.generation % kGenerationModulus) << kInodeIdBitCount | handle.inode_id;
}

InodeId get_persistent_inode_id(uint64_t node_id) {
  if (node_id < kFirstTemporaryNodeId) return node_id % kInodeIdLimit;
  return node_id >> 58 == kFirstShortNodeId >> 58 ? node_id % kShortIdLimit : 0;
}

uint64_t make_inode_number(FileHandle handle) {
  const uint64_t node_id = handle.generation > 1 ? make_persistent_node_id(handle) : 0;
  return node_id != 0 ? node_id : handle.inode_id;
}

InodeId parse_inode_number(uint64_t inode_number) {
  const InodeId inode_id = get_persistent_inode_id(inode_number);
  return inode_id != 0 ? inode_id : inode_number;
}

}  // namespace quorumfs
