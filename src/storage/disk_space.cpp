#include "storage/disk_space.h"

#include <algorithm>

#include "common/saturating_arithmetic.h"
#include "common/stripe_geometry.h"

namespace quorumfs {
namespace {

// This share of the file system is left for the index and for metadata.
constexpr uint64_t kFileSystemHeadroomDivisor = 100;
// For SpaceClass::kHeadroom.
constexpr uint64_t kWritableHeadroomPercent = 50;
// get_segment_byte_limit() relies on the rest of the reserve being left for compaction.
constexpr uint64_t kRepairReserveDivisor = 5;
// For the files of the index and of the replicas' store, if that is at most an eighth of all
// inodes.
constexpr uint64_t kMinInodeHeadroom = 256;

}  // namespace

void DiskSpace::set_totals(uint64_t used_bytes, uint64_t fragment_count) {
  used_bytes_ = used_bytes;
  fragment_count_ = fragment_count;
}

void DiskSpace::record_growth(uint64_t length, bool is_new_fragment) {
  used_bytes_ += length;
  added_bytes_ += length;
  if (!is_new_fragment) return;
  ++fragment_count_;
  if (free_inode_count_) free_inode_count_ = subtract_saturating(*free_inode_count_, uint64_t{1});
}

void DiskSpace::record_removal(uint64_t length, bool is_whole_fragment) {
  used_bytes_ -= length;
  if (is_whole_fragment) --fragment_count_;
}

void DiskSpace::set_file_system_free_bytes(uint64_t free_bytes, uint64_t written_bytes) {
  headroom_bytes_ =
      options_.journal_bytes + (used_bytes_ + free_bytes) / kFileSystemHeadroomDivisor;
  file_system_free_bytes_ = free_bytes;
  written_bytes_ = written_bytes;
}

void DiskSpace::set_file_system_inodes(const DiskUsage& usage, uint64_t pending_file_count) {
  if (usage.inode_count == 0) return;
  inode_headroom_ = std::max(std::min(kMinInodeHeadroom, usage.inode_count / 8),
                             usage.inode_count / kFileSystemHeadroomDivisor);
  free_inode_count_ =
      subtract_saturating(usage.available_inode_count, inode_headroom_ + pending_file_count);
  bytes_per_inode_ = usage.capacity_bytes / usage.inode_count + 1;
}

uint64_t DiskSpace::get_free_bytes(uint64_t headroom_percent) const {
  uint64_t free_bytes =
      subtract_saturating(file_system_free_bytes_ + headroom_bytes_ * headroom_percent / 100,
                          headroom_bytes_ + added_bytes_ - written_bytes_);
  // The free space approaches 0 with the inodes, so that placement and reclamation react in time.
  if (free_inode_count_) {
    const uint64_t fragment_bytes =
        std::max(2 * bytes_per_inode_, used_bytes_ / std::max<uint64_t>(fragment_count_, 1));
    if (*free_inode_count_ <= free_bytes / fragment_bytes)
      free_bytes = *free_inode_count_ * fragment_bytes;
  }
  if (options_.capacity_bytes == 0) return free_bytes;
  const uint64_t byte_limit =
      options_.capacity_bytes + options_.journal_bytes * headroom_percent / 100;
  return std::min(free_bytes, subtract_saturating(byte_limit, used_bytes_));
}

uint64_t DiskSpace::get_available_bytes(SpaceClass space_class) const {
  if (space_class == SpaceClass::kNoGrowth) return 0;
  if (space_class == SpaceClass::kReserve) return get_free_bytes();
  if (space_class == SpaceClass::kHeadroom) return get_free_bytes(kWritableHeadroomPercent);
  // As many inodes as the headroom has are reserved, half of them for backfill and compaction.
  if (free_inode_count_ &&
      *free_inode_count_ <= inode_headroom_ / (space_class == SpaceClass::kRepair ? 2 : 1)) {
    return 0;
  }
  const uint64_t usable_reserve_bytes =
      space_class == SpaceClass::kRepair ? get_reserve_bytes() / kRepairReserveDivisor : 0;
  return subtract_saturating(get_free_bytes(), get_reserve_bytes() - usable_reserve_bytes);
}

uint64_t DiskSpace::get_reserve_bytes() const {
  return static_cast<uint64_t>(static_cast<double>(get_capacity_bytes()) *
                               options_.reserved_percent / 100);
}

bool DiskSpace::is_reserve_exhausted(uint64_t pending_bytes) const {
  const uint64_t free_bytes = subtract_saturating(get_free_bytes(), pending_bytes);
  return free_bytes < get_shard_length(kMaxStripeLength) && free_bytes <= get_reserve_bytes() / 4;
}

bool DiskSpace::has_space(uint64_t length, SpaceClass space_class) const {
  if (space_class == SpaceClass::kHeadroom) {
    return (length > 0 ? length : get_shard_length(kMaxStripeLength)) <=
           get_available_bytes(space_class);
  }
  return get_available_bytes(space_class) > 0 && length <= get_free_bytes();
}

}  // namespace quorumfs
