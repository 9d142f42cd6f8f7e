#include "storage/duplicate_remover.h"

namespace quorumfs {
namespace {

constexpr Duration kPassInterval = 10s;
constexpr Duration kDiskTimeout = 1min;
constexpr size_t kPageLength = 4096;

bool contains_copy(const StorageDisk& disk, const Fragment& fragment, const Fragment& copy) {
  return disk.is_working() &&
         copy.get_ranges().get_difference(disk.get_readable_ranges(fragment)).empty();
}

// Returns false if `kept_disk` lacks some bytes of the copy on `other_disk`.
Task<Result<bool>> remove_copy(Runtime& runtime, BackgroundPacer& pacer, FragmentKey key,
                               StorageDisk& kept_disk, StorageDisk& other_disk) {
  const auto get_deadline = [&] { return runtime.get_time() + kDiskTimeout; };
  QFS_CO_ASSIGN_OR_RETURN(const FragmentPointer kept,
                          co_await kept_disk.load_fragment(key, get_deadline()));
  QFS_CO_ASSIGN_OR_RETURN(const FragmentPointer copy,
                          co_await other_disk.load_fragment(key, get_deadline()));
  if (!contains_copy(kept_disk, *kept, *copy)) co_return false;
  for (const RangeSet& ranges : split_into_scrub_reads(copy->get_ranges())) {
    co_await pacer.acquire_bytes(BackgroundClass::kScrub, get_scrub_charge(ranges));
    QFS_CO_RETURN_IF_ERROR(
        co_await kept_disk.read_ranges(key, ranges, CacheMode::kBypassPageCache, get_deadline()));
  }
  if (!contains_copy(kept_disk, *kept, *copy)) co_return false;
  // `copy` is loaded, so no write can add bytes between that check and the deletion.
  QFS_CO_RETURN_IF_ERROR(co_await other_disk.get_store().delete_fragments({key}));
  co_return true;
}

// Returns false if the pass must be repeated after an error.
Task<bool> remove_duplicates(Runtime& runtime, DiskSet& disks, BackgroundPacer& pacer) {
  const auto get_free_bytes = [](const StorageDisk* disk) {
    return disk->get_store().get_space().get_available_bytes(SpaceClass::kReserve);
  };
  bool is_complete = true;
  for (SegmentId first = 0;;) {
    const auto keys = disks.list_fragments(first, UINT64_MAX, kPageLength);
    if (!keys) co_return false;
    for (const FragmentKey key : *keys) {
      DiskSet::DiskList holders = disks.find_data_holders(key);
      std::ranges::sort(holders, std::greater(), get_free_bytes);
      for (size_t i = 1; i < holders.size(); ++i) {
        Result<bool> result = co_await remove_copy(runtime, pacer, key, *holders[0], *holders[i]);
        if (result && !*result) {
          std::swap(holders[0], holders[i]);
          result = co_await remove_copy(runtime, pacer, key, *holders[0], *holders[i]);
        }
        is_complete &= result.has_value();
      }
    }
    if (keys->size() < kPageLength) co_return is_complete;
    first = keys->back().segment_id;
    co_await runtime.yield();
  }
}

}  // namespace

Task<void> run_duplicate_remover(Runtime& runtime, DiskSet& disks, BackgroundPacer& pacer) {
  std::optional<uint64_t> examined_change_count;
  while (true) {
    uint64_t change_count = 0;
    for (const auto& disk : disks.get_disks()) change_count += disk ? disk->get_change_count() : 0;
    // The rebuilds that were running when a disk returned end meanwhile.
    co_await runtime.sleep_for(kPassInterval);
    if (change_count != examined_change_count && co_await remove_duplicates(runtime, disks, pacer))
      examined_change_count = change_count;
  }
}

}  // namespace quorumfs
