#include "storage/disk_set.h"

#include <algorithm>

#include "io/runtime/concurrent_loop.h"
#include "storage/batches.h"

namespace quorumfs {
namespace {

std::vector<FragmentKey> select_keys(const std::vector<FragmentKey>& keys,
                                     const std::vector<size_t>& indexes) {
  std::vector<FragmentKey> selected_keys;
  selected_keys.reserve(indexes.size());
  for (const size_t index : indexes) selected_keys.push_back(keys[index]);
  return selected_keys;
}

}  // namespace

Result<void> DiskSet::open_disk(Disk& disk, size_t disk_index, NodeId node_id,
                                FragmentStore::DamageHandler damage_handler) {
  QFS_ASSIGN_OR_RETURN(
      auto store, FragmentStore::open(runtime_, disk, disk_index, node_id, options_, directory_,
                                      std::move(damage_handler)));
  disks_[disk_index] = std::make_unique<StorageDisk>(runtime_, disk, std::move(store));
  return {};
}

Result<void> DiskSet::check_health() const {
  const StorageDisk* failed_disk = nullptr;
  for (const auto& disk : disks_) {
    if (!disk) continue;
    if (disk->is_working()) return {};
    failed_disk = disk.get();
  }
  QFS_CHECK(failed_disk != nullptr);
  return make_error(ErrorCode::kIoError, "no disk works: {}",
                    failed_disk->check_health().error().message);
}

bool DiskSet::has_recently_replaced_disk() const {
  return options_.has_replaced_disk && runtime_.get_time() - start_time_ < options_.dead_timeout;
}

UnlistedRanges DiskSet::find_unlisted_ranges(FragmentKey key) const {
  const auto has_timed_out = [&](TimePoint outage_start_time) {
    return runtime_.get_time() - outage_start_time >= options_.dead_timeout;
  };
  UnlistedRanges result =
      has_recently_replaced_disk() ? UnlistedRanges::kOnDeadDisk : UnlistedRanges::kNone;
  for (size_t i = 0; i < disks_.size(); ++i) {
    const StorageDisk* disk = disks_[i].get();
    if (disk != nullptr && disk->get_store().has_unreadable_blocks(key)) {
      result = UnlistedRanges::kOnDeadDisk;
    }
    if (disk != nullptr && (disk->is_working() || !directory_.has_entry(key, i))) continue;
    if (!has_timed_out(disk != nullptr ? disk->get_outage_start_time() : start_time_)) {
      return UnlistedRanges::kOnUnavailableDisk;
    }
    result = UnlistedRanges::kOnDeadDisk;
  }
  return result;
}

StorageDisk* DiskSet::find_working_disk(size_t disk_index) const {
  StorageDisk* disk = disks_[disk_index].get();
  return disk != nullptr && disk->is_working() ? disk : nullptr;
}

DiskSet::DiskList DiskSet::find_holders(FragmentKey key) const {
  DiskList holders;
  directory_.visit_entries(key, [&](FragmentKey entry_key, size_t disk_index) {
    if (entry_key != key) return false;
    if (StorageDisk* disk = find_working_disk(disk_index)) {
      holders.insert(disk->is_stalled() ? holders.end() : holders.begin(), disk);
    }
    return true;
  });
  return holders;
}

std::vector<std::vector<size_t>> DiskSet::group_by_disk(
    const std::vector<FragmentKey>& keys) const {
  std::vector<std::vector<size_t>> key_indexes(disks_.size());
  for (size_t i = 0; i < keys.size(); ++i) {
    for (const StorageDisk* disk : find_holders(keys[i])) {
      key_indexes[disk->get_store().get_disk_index()].push_back(i);
    }
  }
  return key_indexes;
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
        StorageDisk* disk = find_working_disk(i);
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
  return chosen_disk;
}

Result<StorageDisk*> DiskSet::choose_write_disk(FragmentKey key, uint64_t length,
                                                SpaceClass space_class) {
  const DiskList holders = find_holders(key);
  const auto has_space = [&](const StorageDisk* disk) {
    return disk->get_store().get_space().has_space(length, space_class);
  };
  if (const auto holder = std::ranges::find_if(holders, has_space); holder != holders.end()) {
    return *holder;
  }
  QFS_ASSIGN_OR_RETURN(StorageDisk* const new_disk, choose_new_disk());
  if (has_space(new_disk)) return new_disk;
  for (size_t i = 0; i < disks_.size(); ++i) {
    StorageDisk* disk = find_working_disk(i);
    if (disk != nullptr && has_space(disk)) return disk;
  }
  return holders.empty() ? new_disk : holders.front();
}

// Nothing suspends between the choice of a new fragment's disk and the addition of its first bytes,
// so concurrent writes agree on the disk.
Task<Result<void>> DiskSet::write_bytes(FragmentKey key, DataPiece piece, SpaceClass space_class,
                                        Deadline deadline) {
  QFS_CO_ASSIGN_OR_RETURN(StorageDisk* const disk,
                          choose_write_disk(key, piece.bytes.size(), space_class));
  co_return co_await disk->write_bytes(key, std::move(piece), space_class, deadline);
}

Task<Result<void>> DiskSet::probe_write_path(SpaceClass space_class, Deadline deadline) {
  QFS_CO_ASSIGN_OR_RETURN(const StorageDisk* const disk, choose_new_disk());
  co_return co_await disk->get_store().probe_write_path(space_class, deadline);
}

Task<Result<void>> DiskSet::wait_until_durable(FragmentKey key, RangeSet ranges,
                                               Deadline deadline) {
  QFS_CO_RETURN_IF_ERROR(check_health());
  for (StorageDisk* disk : find_holders(key)) {
    QFS_CO_ASSIGN_OR_RETURN(const FragmentPointer fragment,
                            co_await disk->load_fragment(key, deadline));
    FragmentStore& store = disk->get_store();
    const RangeSet present_ranges = ranges.get_intersection(fragment->get_ranges());
    for (const Range& range : present_ranges.get_difference(store.get_durable_ranges(*fragment))) {
      QFS_CO_RETURN_IF_ERROR(co_await store.wait_until_durable(*fragment, range, deadline));
    }
    ranges.remove(present_ranges);
  }
  if (ranges.empty()) co_return Result<void>();
  co_return make_error(ErrorCode::kAborted, "bytes at offset {} of fragment {} were dropped",
                       ranges.begin()->begin, format_fragment_key(key));
}

Task<Result<Buffer>> DiskSet::read_ranges(FragmentKey key, RangeSet ranges, CacheMode cache_mode,
                                          Deadline deadline) {
  const DiskList holders = find_holders(key);
  if (holders.size() != 1) return read_from_copies(key, std::move(ranges), cache_mode, deadline);
  return holders.front()->read_ranges(key, std::move(ranges), cache_mode, deadline);
}

Task<Result<Buffer>> DiskSet::read_from_copies(FragmentKey key, RangeSet ranges,
                                               CacheMode cache_mode, Deadline deadline) {
  QFS_CO_RETURN_IF_ERROR(check_health());
  std::vector<DataPiece> pieces;
  RangeSet missing_ranges = ranges;
  for (StorageDisk* disk : find_holders(key)) {
    if (missing_ranges.empty()) break;
    QFS_CO_ASSIGN_OR_RETURN(const FragmentPointer fragment,
                            co_await disk->load_fragment(key, deadline));
    const RangeSet part = missing_ranges.get_intersection(fragment->get_ranges())
                              .get_difference(fragment->unreadable_blocks);
    QFS_CO_ASSIGN_OR_RETURN(const Buffer bytes,
                            co_await disk->read_ranges(key, part, cache_mode, deadline));
    std::ranges::move(split_into_pieces(part, bytes), std::back_inserter(pieces));
    missing_ranges.remove(part);
  }
  if (!missing_ranges.empty()) co_return make_missing_range_error(key, *missing_ranges.begin());
  sort_pieces(pieces);
  Buffer bytes = Buffer::allocate(ranges.get_total_length());
  char* output = bytes.get_mutable_data();
  for (const Range& range : ranges) {
    copy_from_pieces(pieces, range, output);
    output += range.get_length();
  }
  co_return bytes;
}

Task<Result<RangeSet>> DiskSet::get_present_ranges(FragmentKey key, Deadline deadline) {
  QFS_CO_RETURN_IF_ERROR(check_health());
  RangeSet ranges;
  for (StorageDisk* disk : find_holders(key)) {
    QFS_CO_ASSIGN_OR_RETURN(const FragmentPointer fragment,
                            co_await disk->load_fragment(key, deadline));
    ranges.add(fragment->get_ranges().get_difference(fragment->unreadable_blocks));
  }
  co_return ranges;
}

Task<Result<std::vector<std::optional<RangeSet>>>> DiskSet::get_durable_ranges(
    std::vector<FragmentKey> keys, bool is_index_only, size_t max_range_count, Deadline deadline) {
  std::vector<std::optional<RangeSet>> answers(keys.size(), RangeSet());
  const auto key_indexes = group_by_disk(keys);
  size_t range_count = 0;
  co_await run_concurrently(disks_.size(), [&](size_t disk_index) -> Task<void> {
    constexpr size_t kBatchSize = 256;
    for (const auto& batch : split_into_batches(key_indexes[disk_index], kBatchSize)) {
      if (range_count > max_range_count) co_return;
      const auto ranges = co_await disks_[disk_index]->get_durable_ranges(select_keys(keys, batch),
                                                                          is_index_only, deadline);
      for (size_t i = 0; i < batch.size(); ++i) {
        std::optional<RangeSet>& answer = answers[batch[i]];
        if (!ranges || !(*ranges)[i]) answer.reset();
        if (!answer) continue;
        answer->add(*(*ranges)[i]);
        range_count += (*ranges)[i]->get_ranges().size();
      }
    }
  });
  QFS_CO_RETURN_IF_ERROR(check_health());
  if (range_count <= max_range_count) co_return answers;
  co_return make_error(ErrorCode::kTooLarge, "{} fragments have more than {} ranges", keys.size(),
                       max_range_count);
}

Task<Result<SegmentId>> DiskSet::verify_next_files(SegmentId first, Deadline deadline) {
  constexpr size_t kFilesPerDisk = 64;
  const size_t limit = kFilesPerDisk * disks_.size();
  QFS_CO_ASSIGN_OR_RETURN(const std::vector<FragmentKey> keys,
                          list_fragments(first, UINT64_MAX, limit));
  QFS_CO_ASSIGN_OR_RETURN(
      const auto answers,
      co_await get_durable_ranges(keys, /*is_index_only=*/false, SIZE_MAX, deadline));
  for (size_t i = 0; i < keys.size(); ++i) {
    if (answers[i]) continue;
    co_return make_error(ErrorCode::kIoError, "cannot verify the file of fragment {}",
                         format_fragment_key(keys[i]));
  }
  co_return keys.size() < limit ? 0 : keys.back().segment_id;
}

bool DiskSet::request_rereads() {
  bool has_unconfirmed_errors = false;
  for (size_t i = 0; i < disks_.size(); ++i) {
    if (StorageDisk* disk = find_working_disk(i))
      has_unconfirmed_errors |= disk->get_store().request_rereads();
  }
  return has_unconfirmed_errors;
}

Task<Result<void>> DiskSet::drop_blocks(FragmentKey key, RangeSet ranges, Deadline deadline) {
  for (StorageDisk* disk : find_holders(key)) {
    QFS_CO_ASSIGN_OR_RETURN(const FragmentPointer fragment,
                            co_await disk->load_fragment(key, deadline));
    const RangeSet blocks = get_overlapping_blocks(fragment->get_ranges().get_intersection(ranges));
    if (!blocks.empty() && disk->is_working())
      disk->get_store().drop_damaged_blocks(fragment, blocks);
  }
  co_return check_health();
}

Task<Result<void>> DiskSet::discard_blocks(FragmentKey key, RangeSet blocks, Deadline deadline) {
  for (StorageDisk* disk : find_holders(key))
    QFS_CO_RETURN_IF_ERROR(co_await disk->discard_blocks(key, blocks, deadline));
  co_return check_health();
}

Task<Result<void>> DiskSet::delete_fragments(std::vector<FragmentKey> keys, Deadline deadline) {
  const auto key_indexes = group_by_disk(keys);
  Result<void> outcome;
  co_await run_concurrently(disks_.size(), [&](size_t disk_index) -> Task<void> {
    if (key_indexes[disk_index].empty()) co_return;
    StorageDisk& disk = *disks_[disk_index];
    Result<void> result =
        co_await disk.delete_fragments(select_keys(keys, key_indexes[disk_index]), deadline);
    if (!result && disk.is_working()) outcome = std::move(result);
  });
  QFS_CO_RETURN_IF_ERROR(outcome);
  co_return check_health();
}

Result<std::vector<FragmentKey>> DiskSet::list_fragments(SegmentId first, SegmentId last,
                                                         size_t limit) const {
  QFS_RETURN_IF_ERROR(check_health());
  std::vector<FragmentKey> keys;
  directory_.visit_entries({first, 0}, [&](FragmentKey key, size_t disk_index) {
    if (key.segment_id > last || keys.size() == limit) return false;
    const StorageDisk* disk = find_working_disk(disk_index);
    if (disk != nullptr && !disk->get_store().is_fragment_deleted(key) &&
        (keys.empty() || keys.back() != key)) {
      keys.push_back(key);
    }
    return true;
  });
  return keys;
}

}  // namespace quorumfs
