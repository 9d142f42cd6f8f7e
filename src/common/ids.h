#pragma once

#include <compare>
#include <cstdint>
#include <utility>

namespace quorumfs {

// Random and non-zero; chosen when a node formats its directory.
using NodeId = uint64_t;

// A Raft group: a metadata partition or the controller.
using GroupId = uint32_t;
using PartitionId = GroupId;
inline constexpr uint32_t kMaxPartitionCount = 4096;
inline constexpr GroupId kControllerGroupId = kMaxPartitionCount;
inline constexpr int kVoterCount = 9;

using Epoch = uint32_t;

// Bits, high to low: counter (52), partition (12). Never reused.
using InodeId = uint64_t;
constexpr InodeId make_inode_id(PartitionId partition, uint64_t counter) {
  return counter << 12 | partition;
}
constexpr PartitionId get_inode_partition(InodeId inode_id) { return inode_id & 0xfff; }
inline constexpr InodeId kRootInodeId = make_inode_id(0, 1);

// The inode id of the volume's root, except for the root volume.
using VolumeId = uint64_t;
inline constexpr VolumeId kRootVolumeId = 0;
constexpr InodeId get_volume_root_id(VolumeId volume_id) {
  return volume_id == kRootVolumeId ? kRootInodeId : volume_id;
}

// Names one generation of a file. Writes through it fail once that generation has ended.
struct FileHandle {
  InodeId inode_id = 0;
  uint64_t generation = 0;

  auto operator<=>(const FileHandle&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const FileHandle& handle) {
    return Hash::combine(std::move(hash), handle.inode_id, handle.generation);
  }
};

// Bits, high to low: owner partition (12), epoch (28), counter within the epoch (24).
using SegmentId = uint64_t;
inline constexpr uint32_t kMaxSegmentCounter = (1 << 24) - 1;
constexpr SegmentId make_segment_id(PartitionId owner, Epoch epoch, uint32_t counter) {
  return uint64_t{owner} << 52 | uint64_t{epoch} << 24 | counter;
}
constexpr PartitionId get_segment_owner(SegmentId segment_id) { return segment_id >> 52; }
constexpr Epoch get_segment_epoch(SegmentId segment_id) { return segment_id >> 24 & 0xfffffff; }

}  // namespace quorumfs
