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

class DiskSet::HolderCursor {
 public:
  HolderCursor(const DiskSet& disks, FragmentKey key)
      : disks_(disks), key_(key), fast_holder_(disks.find_fast_holder(key)) {}

  // Returns null after the last disk.
  StorageDisk* find_next() {
    if (fast_holder_ != nullptr) return std::exchange(fast_holder_, nullptr);
    if (next_index_ == 0) data_holders_ = disks_.find_data_holders(key_);
    return next_index_ < data_holders_.size() ? data_holders_[next_index_++] : nullptr;
  }

 private:
  const DiskSet& disks_;
  FragmentKey key_;
  StorageDisk* fast_holder_;
  DiskList data_holders_;
  size_t next_index_ = 0;
};

Result<void> DiskSet::open_disk(Disk& disk, size_t disk_index, NodeId node_id,
                                FragmentStore::DamageHandler damage_handler) {
  StorageOptions options = options_;
  if (disk_index == options.fast_disk_index) options.capacity_bytes = options.fast_capacity_bytes;
  QFS_ASSIGN_OR_RETURN(auto store, FragmentStore::open(runtime_, disk, disk_index, node_id, options,
                                                       directory_, std::move(damage_handler)));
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

StorageDisk* DiskSet::find_data_disk(size_t disk_index) const {
  return disk_index == options_.fast_disk_index ? nullptr : find_working_disk(disk_index);
}

StorageDisk* DiskSet::find_fast_disk() const {
  return options_.fast_disk_index ? find_working_disk(*options_.fast_disk_index) : nullptr;
}

StorageDisk* DiskSet::find_fast_holder(FragmentKey key) const {
  StorageDisk* disk = find_fast_disk();
  return disk != nullptr && directory_.has_entry(key, disk->get_store().get_disk_index()) ? disk
                                                                                          : nullptr;
}

DiskSet::DiskList DiskSet::find_data_holders(FragmentKey key) const {
  DiskList holders;
  directory_.visit_entries(key, [&](FragmentKey entry_key, size_t disk_index) {
    if (entry_key != key) return false;
    if (StorageDisk* disk = find_data_disk(disk_index)) {
      holders.insert(disk->is_stalled() ? holders.end() : holders.begin(), disk);
    }
    return true;
  });
  return holders;
}

Task<void> DiskSet::run_on_holders(const std::vector<FragmentKey>& keys, BatchOperation operation) {
  std::vector<size_t> fast_indexes;
  std::vector<size_t> other_indexes;
  for (size_t i = 0; i < keys.size(); ++i)
    (find_fast_holder(keys[i]) != nullptr ? fast_indexes : other_indexes).push_back(i);
  StorageDisk* const fast_disk = find_fast_disk();
  TaskScope scope(runtime_);
  scope.spawn(run_on_data_holders(keys, other_indexes, operation));
  if (!fast_indexes.empty()) {
    co_await operation(*fast_disk, fast_indexes);
    co_await run_on_data_holders(keys, fast_indexes, operation);
  }
  co_await scope.join();
}

Task<void> DiskSet::run_on_data_holders(const std::vector<FragmentKey>& keys,
                                        const std::vector<size_t>& indexes,
                                        BatchOperation operation) {
  std::vector<std::vector<size_t>> disk_key_indexes(disks_.size());
  for (const size_t index : indexes) {
    for (const StorageDisk* disk : find_data_holders(keys[index]))
      disk_key_indexes[disk->get_store().get_disk_index()].push_back(index);
  }
  co_await run_concurrently(disks_.size(), [&](size_t disk_index) -> Task<void> {
    if (disk_key_indexes[disk_index].empty()) co_return;
    co_await operation(*disks_[disk_index], disk_key_indexes[disk_index]);
  });
}

Task<Result<void>> DiskSet::wait_until_durable(FragmentKey key, RangeSet ranges,
                                               Deadline deadline) {
  QFS_CO_RETURN_IF_ERROR(check_health());
  for (HolderCursor holders(*this, key); StorageDisk* disk = holders.find_next();) {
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
  if (find_fast_holder(key) != nullptr)
    return read_from_fast_disk(key, std::move(ranges), cache_mode, deadline);
  const DiskList holders = find_data_holders(key);
  if (holders.size() != 1) return read_from_copies(key, std::move(ranges), cache_mode, deadline);
  return holders.front()->read_ranges(key, std::move(ranges), cache_mode, deadline);
}

Task<Result<Buffer>> DiskSet::read_from_fast_disk(FragmentKey key, RangeSet ranges,
                                                  CacheMode cache_mode, Deadline deadline) {
  if (StorageDisk* disk = find_fast_holder(key);
      disk != nullptr && find_data_holders(key).empty()) {
    Result<Buffer> bytes = co_await disk->read_ranges(key, ranges, cache_mode, deadline);
    if (!has_error(bytes, ErrorCode::kRangeMissing)) co_return bytes;
  }
  co_return co_await read_from_copies(key, std::move(ranges), cache_mode, deadline);
}

Task<Result<Buffer>> DiskSet::read_from_copies(FragmentKey key, RangeSet ranges,
                                               CacheMode cache_mode, Deadline deadline) {
  QFS_CO_RETURN_IF_ERROR(check_health());
  std::vector<DataPiece> pieces;
  RangeSet missing_ranges = ranges;
  for (HolderCursor holders(*this, key); StorageDisk* disk = holders.find_next();) {
    if (missing_ranges.empty()) break;
    QFS_CO_ASSIGN_OR_RETURN(const FragmentPointer fragment,
                            co_await disk->load_fragment(key, deadline));
    const RangeSet part = missing_ranges.get_intersection(fragment->get_ranges())
                              .get_difference(fragment->unreadable_blocks);
    if (part.empty()) continue;
    const Result<Buffer> bytes = co_await disk->read_ranges(key, part, cache_mode, deadline);
    // The fragment may have left this disk during the read.
    if (has_error(bytes, ErrorCode::kRangeMissing)) continue;
    QFS_CO_RETURN_IF_ERROR(bytes);
    std::ranges::move(split_into_pieces(part, *bytes), std::back_inserter(pieces));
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
  for (HolderCursor holders(*this, key); StorageDisk* disk = holders.find_next();) {
    QFS_CO_ASSIGN_OR_RETURN(const FragmentPointer fragment,
                            co_await disk->load_fragment(key, deadline));
    ranges.add(fragment->get_ranges().get_difference(fragment->unreadable_blocks));
  }
  co_return ranges;
}

Task<Result<std::vector<std::optional<RangeSet>>>> DiskSet::get_durable_ranges(
    std::vector<FragmentKey> keys, bool is_index_only, size_t max_range_count, Deadline deadline) {
  std::vector<std::optional<RangeSet>> answers(keys.size(), RangeSet());
  size_t range_count = 0;
  co_await run_on_holders(keys, [&](StorageDisk& disk, const auto& indexes) -> Task<void> {
    constexpr size_t kBatchSize = 256;
    for (const auto& batch : split_into_batches(indexes, kBatchSize)) {
      if (range_count > max_range_count) co_return;
      const auto ranges =
          co_await disk.get_durable_ranges(select_keys(keys, batch), is_index_only, deadline);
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
  for (HolderCursor holders(*this, key); StorageDisk* disk = holders.find_next();) {
    QFS_CO_ASSIGN_OR_RETURN(const FragmentPointer fragment,
                            co_await disk->load_fragment(key, deadline));
    const RangeSet blocks = get_overlapping_blocks(fragment->get_ranges().get_intersection(ranges));
    if (!blocks.empty() && disk->is_working())
      disk->get_store().drop_damaged_blocks(fragment, blocks);
  }
  co_return check_health();
}

Task<Result<void>> DiskSet::discard_blocks(FragmentKey key, RangeSet blocks, Deadline deadline) {
  for (HolderCursor holders(*this, key); StorageDisk* disk = holders.find_next();)
    QFS_CO_RETURN_IF_ERROR(co_await disk->discard_blocks(key, blocks, deadline));
  co_return check_health();
}

Task<Result<void>> DiskSet::delete_fragments(std::vector<FragmentKey> keys, Deadline deadline) {
  Result<void> outcome;
  co_await run_on_holders(keys, [&](StorageDisk& disk, const auto& indexes) -> Task<void> {
    Result<void> result = co_await disk.delete_fragments(select_keys(keys, indexes), deadline);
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
