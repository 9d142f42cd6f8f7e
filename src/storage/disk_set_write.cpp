// The space of a node's disks, and the choice of the disk for a write.
#include <algorithm>

#include "common/saturating_arithmetic.h"
#include "storage/disk_set.h"

namespace quorumfs {
namespace {

// By then the StallDetector has noticed a fast disk that hangs, and a data disk can still store the
// shard within the client's deadline.
constexpr Duration kFastWriteTimeout = 600ms;

}  // namespace

uint64_t DiskSet::get_unmoved_bytes() const {
  const StorageDisk* disk = find_fast_disk();
  if (disk == nullptr) return 0;
  return subtract_saturating(disk->get_store().get_space().get_used_bytes(), copied_bytes_);
}

uint64_t DiskSet::get_available_bytes(SpaceClass space_class) const {
  uint64_t available_bytes = 0;
  for (size_t i = 0; i < disks_.size(); ++i) {
    if (const StorageDisk* disk = find_data_disk(i))
      available_bytes += disk->get_store().get_space().get_available_bytes(space_class);
  }
  return subtract_saturating(available_bytes, get_unmoved_bytes());
}

bool DiskSet::is_reserve_exhausted() const {
  uint64_t unmoved_bytes = get_unmoved_bytes();
  for (size_t i = 0; i < disks_.size(); ++i) {
    const StorageDisk* disk = find_data_disk(i);
    if (disk == nullptr) continue;
    const DiskSpace& space = disk->get_store().get_space();
    if (!space.is_reserve_exhausted(unmoved_bytes)) return false;
    unmoved_bytes =
        subtract_saturating(unmoved_bytes, space.get_available_bytes(SpaceClass::kReserve));
  }
  return true;
}

// Applies the rule of DiskSpace::has_space() to the node.
SpaceClass DiskSet::limit_space_class(uint64_t length, SpaceClass space_class) const {
  if (find_fast_disk() == nullptr) return space_class;
  const bool has_space = get_available_bytes(space_class) > 0 &&
                         length <= get_available_bytes(std::max(space_class, SpaceClass::kReserve));
  return has_space ? space_class : SpaceClass::kNoGrowth;
}

bool DiskSet::is_fast_disk_hung() const {
  return has_fast_write_timed_out_ && find_fast_disk()->is_stalled();
}

bool DiskSet::can_write_to_fast_disk(uint64_t length, SpaceClass space_class) const {
  const StorageDisk* disk = find_fast_disk();
  // The headroom belongs to the file systems of the data disks.
  return disk != nullptr && is_fast_disk_enabled_ && options_.fast_fill_percent > 0 &&
         space_class != SpaceClass::kNoGrowth && space_class != SpaceClass::kHeadroom &&
         !is_fast_disk_hung() && disk->get_store().check_admission(length, SpaceClass::kClient);
}

Result<StorageDisk*> DiskSet::choose_new_disk() {
  QFS_RETURN_IF_ERROR(check_health());
  // If every disk is full, any of them refuses the write.
  StorageDisk* chosen_disk = nullptr;
  for (const SpaceClass space_class :
       {SpaceClass::kClient, SpaceClass::kRepair, SpaceClass::kReserve}) {
    for (const bool is_stalled : {false, true}) {
      uint64_t total_bytes = 0;
      for (size_t i = 0; i < disks_.size(); ++i) {
        StorageDisk* disk = find_data_disk(i);
        if (disk == nullptr || disk->is_stalled() != is_stalled) continue;
        const uint64_t bytes = disk->get_store().get_space().get_available_bytes(space_class);
        total_bytes += bytes;
        if (bytes == total_bytes || runtime_.get_random_below(total_bytes) < bytes) {
          chosen_disk = disk;
        }
      }
      if (total_bytes > 0) return chosen_disk;
    }
  }
  if (chosen_disk == nullptr) return make_error(ErrorCode::kIoError, "only the fast disk works");
  return chosen_disk;
}

Result<StorageDisk*> DiskSet::choose_data_disk(FragmentKey key, uint64_t length,
                                               SpaceClass space_class) {
  const DiskList holders = find_data_holders(key);
  const auto has_space = [&](const StorageDisk* disk) {
    return disk->get_store().get_space().has_space(length, space_class);
  };
  if (const auto holder = std::ranges::find_if(holders, has_space); holder != holders.end()) {
    return *holder;
  }
  QFS_ASSIGN_OR_RETURN(StorageDisk* const new_disk, choose_new_disk());
  if (has_space(new_disk)) return new_disk;
  for (size_t i = 0; i < disks_.size(); ++i) {
    StorageDisk* disk = find_data_disk(i);
    if (disk != nullptr && has_space(disk)) return disk;
  }
  return holders.empty() ? new_disk : holders.front();
}

Result<StorageDisk*> DiskSet::choose_write_disk(FragmentKey key, Range range,
                                                SpaceClass space_class) {
  StorageDisk* const fast_disk = find_fast_disk();
  if (fast_disk == nullptr) return choose_data_disk(key, range.get_length(), space_class);
  const auto holds_range = [&](const StorageDisk* disk) {
    const FragmentPointer fragment = disk->get_store().find_loaded_fragment(key);
    return !fragment || !fragment->get_ranges().get_intersection(range).empty();
  };
  // A repeated write goes to the disk that can compare its bytes, or replace unreadable ones.
  const bool is_on_data_disk = std::ranges::any_of(find_data_holders(key), holds_range);
  if (!is_on_data_disk && can_write_to_fast_disk(range.get_length(), space_class)) {
    // Repair copies old data, which would displace the young data.
    if (space_class != SpaceClass::kRepair || find_fast_holder(key) != nullptr) return fast_disk;
  }
  // The repetition of a stored write needs no space.
  if (!is_on_data_disk && find_fast_holder(key) != nullptr && !is_fast_disk_hung()) {
    const FragmentPointer fragment = fast_disk->get_store().find_loaded_fragment(key);
    if (fragment ? fast_disk->get_readable_ranges(*fragment).contains(range)
                 : space_class == SpaceClass::kNoGrowth) {
      return fast_disk;
    }
  }
  return choose_data_disk(key, range.get_length(), space_class);
}

// Nothing suspends between the choice of a new fragment's disk and the addition of its first bytes,
// so concurrent writes agree on the disk.
Task<Result<void>> DiskSet::write_bytes(FragmentKey key, DataPiece piece, SpaceClass space_class,
                                        Deadline deadline) {
  space_class = limit_space_class(piece.bytes.size(), space_class);
  QFS_CO_ASSIGN_OR_RETURN(StorageDisk * disk,
                          choose_write_disk(key, piece.get_range(), space_class));
  if (disk == find_fast_disk()) {
    // After a fault of the fast disk, the second choice is a data disk.
    Result<void> result = co_await disk->write_bytes(
        key, piece, space_class, std::min(deadline, runtime_.get_time() + kFastWriteTimeout));
    if (result || has_error(result, ErrorCode::kDeadlineExceeded))
      has_fast_write_timed_out_ = !result;
    if (result || has_error(result, ErrorCode::kConflict) ||
        has_error(result, ErrorCode::kAborted) || runtime_.get_time() >= deadline) {
      co_return result;
    }
    QFS_CO_ASSIGN_OR_RETURN(disk, choose_write_disk(key, piece.get_range(), space_class));
  }
  if (options_.fast_disk_index && space_class == SpaceClass::kClient && disk != find_fast_disk())
    bypass_bytes_counter_.Increment(static_cast<double>(piece.bytes.size()));
  co_return co_await disk->write_bytes(key, std::move(piece), space_class, deadline);
}

Task<Result<void>> DiskSet::probe_write_path(SpaceClass space_class, Deadline deadline) {
  space_class = limit_space_class(0, space_class);
  const StorageDisk* disk = find_fast_disk();
  if (!can_write_to_fast_disk(0, space_class)) {
    QFS_CO_ASSIGN_OR_RETURN(disk, choose_new_disk());
  }
  co_return co_await disk->get_store().probe_write_path(space_class, deadline);
}

}  // namespace quorumfs
