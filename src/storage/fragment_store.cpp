// Loading, reading, dropping, deleting and listing fragments.
#include "storage/fragment_store.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "common/checksum.h"
#include "common/log.h"
#include "storage/batches.h"
#include "storage/stored_blocks.h"

namespace quorumfs {
namespace {

constexpr size_t kCachedFragmentCount = 4096;
constexpr size_t kMaxDirtyFragmentCount = kCachedFragmentCount / 2;
// A checkpoint waits for at most this many removals.
constexpr size_t kRemovalBatchSize = 16;
constexpr size_t kLoadBatchSize = 256;
constexpr Duration kStalledJournalTimeout = 1s;

// Copies the pending bytes of `ranges` to `output`, and returns where the other bytes belong. Adds
// the blocks whose pending bytes fail their checksum to `damaged_blocks`.
std::vector<ReadTarget> copy_pending_bytes(const Fragment& fragment, const RangeSet& ranges,
                                           char* output, RangeSet& damaged_blocks) {
  std::vector<ReadTarget> targets;
  for (const Range& range : ranges) {
    const std::vector<DataPiece> pieces = fragment.get_pending_data().get_pieces(range);
    copy_from_pieces(pieces, range, output);
    damaged_blocks.add(find_damaged_blocks(pieces, range));
    for (const Range& stored : RangeSet(range).get_difference(get_piece_ranges(pieces))) {
      targets.push_back({stored, output + (stored.begin - range.begin)});
    }
    output += range.get_length();
  }
  return targets;
}

}  // namespace

Failure make_missing_range_error(FragmentKey key, Range range) {
  return make_error(ErrorCode::kRangeMissing, "fragment {} lacks a part of bytes [{}, {})",
                    format_fragment_key(key), range.begin, range.end);
}

FragmentStore::FragmentStore(Runtime& runtime, Disk& disk, size_t disk_index,
                             const StorageOptions& options,
                             std::unique_ptr<KeyValueStore> key_value_store,
                             FragmentDirectory& directory, DamageHandler damage_handler)
    : runtime_(runtime),
      disk_(disk),
      disk_index_(disk_index),
      options_(options),
      directory_(directory),
      damage_handler_(std::move(damage_handler)),
      index_(std::move(key_value_store)),
      cache_(kCachedFragmentCount),
      journaled_bytes_counter_(runtime.get_metrics().get_counter(
          "storage_journaled_bytes_total", "Shard bytes that were written to a journal.")),
      direct_bytes_counter_(runtime.get_metrics().get_counter(
          "storage_direct_bytes_total", "Shard bytes that were written to fragment files only.")),
      damaged_blocks_counter_(runtime.get_metrics().get_counter(
          "storage_damaged_blocks_total", "Blocks that were dropped as corrupt or absent.")),
      read_error_counter_(runtime.get_metrics().get_counter(
          "storage_read_errors_total", "Reads of fragments that failed with an I/O error.")),
      checkpoint_histogram_(runtime.get_metrics().get_latency_histogram(
          "storage_checkpoint_seconds", "Duration of moving journaled shards to fragments.")),
      tasks_(runtime) {}

Result<void> FragmentStore::check_health() const {
  if (get_failure()) return Failure(*get_failure());
  return {};
}

void FragmentStore::record_failure(const Error& error) {
  if (failure_) return;
  failure_time_ = runtime_.get_time();
  failure_ = Error{ErrorCode::kIoError,
                   fmt::format("disk {} has failed: {}", disk_index_, format_error(error))};
  QFS_LOG_ERROR("{}", failure_->message);
  for (const FragmentPointer& fragment : cache_.get_loaded_fragments(0, UINT64_MAX)) {
    fragment->get_progress_queue().notify_all();
  }
}

void FragmentStore::mark_dirty(const FragmentPointer& fragment) {
  if (std::exchange(fragment->is_dirty, true)) return;
  directory_.add_entry(fragment->get_key(), disk_index_);
  dirty_fragments_.push_back(fragment);
  if (dirty_fragments_.size() >= kMaxDirtyFragmentCount) request_checkpoint();
}

uint64_t FragmentStore::append_record(RecordKind kind, FragmentKey key, Range range,
                                      std::string_view bytes) {
  const FragmentRecordHeader header{key.segment_id, static_cast<uint32_t>(range.begin),
                                    static_cast<uint32_t>(range.end), key.shard_index, kind};
  const std::string_view header_bytes(reinterpret_cast<const char*>(&header), sizeof header);
  if (kind != RecordKind::kData) return journal_->append_record({header_bytes});
  const uint32_t checksum = compute_crc32c(bytes);
  return journal_->append_record(
      {header_bytes, bytes, {reinterpret_cast<const char*>(&checksum), sizeof checksum}});
}

FragmentPointer FragmentStore::find_loaded_fragment(FragmentKey key) {
  FragmentPointer fragment = cache_.get_or_insert(key);
  if (fragment->is_loaded()) return fragment;
  if (directory_.has_entry(key, disk_index_)) return nullptr;
  fragment->load_stored_ranges({});
  return fragment;
}

bool FragmentStore::is_fragment_deleted(FragmentKey key) const {
  const FragmentPointer fragment = cache_.find_fragment(key);
  return fragment && fragment->is_loaded() && fragment->get_ranges().empty();
}

Task<Result<std::vector<FragmentPointer>>> FragmentStore::load_fragments(
    std::vector<FragmentKey> keys) {
  QFS_CO_RETURN_IF_ERROR(check_health());
  // The fragments stay in the cache during the read, so a row cannot change unless another call
  // has loaded its fragment first.
  std::vector<FragmentPointer> fragments;
  std::vector<std::pair<size_t, RangeSet>> rows;
  for (const FragmentKey key : keys) {
    fragments.push_back(cache_.get_or_insert(key));
    if (!fragments.back()->is_loaded()) rows.emplace_back(fragments.size() - 1, RangeSet());
  }
  if (rows.empty()) co_return fragments;
  const Result<void> result = co_await disk_.run([&]() -> Result<void> {
    for (auto& [key_index, ranges] : rows) {
      QFS_ASSIGN_OR_RETURN(ranges, index_.get_ranges(keys[key_index]));
    }
    return {};
  });
  if (has_error(result, ErrorCode::kCorruption)) record_failure(result.error());
  QFS_CO_RETURN_IF_ERROR(result);
  for (auto& [key_index, ranges] : rows) {
    Fragment& fragment = *fragments[key_index];
    if (!fragment.is_loaded()) fragment.load_stored_ranges(std::move(ranges));
  }
  co_return fragments;
}

RangeSet FragmentStore::get_durable_ranges(const Fragment& fragment) const {
  if (get_failure()) return {};
  return fragment.get_durable_ranges(journal_->get_durable_sequence());
}

Task<Result<Buffer>> FragmentStore::read_ranges(FragmentPointer fragment, RangeSet ranges,
                                                CacheMode cache_mode) {
  const FragmentKey key = fragment->get_key();
  const auto fail_read = [&](const RangeSet& damaged_blocks) {
    drop_damaged_blocks(fragment, damaged_blocks);
    return make_error(ErrorCode::kCorruption, "fragment {} is damaged at offset {}",
                      format_fragment_key(key), damaged_blocks.begin()->begin);
  };
  while (true) {
    QFS_CO_RETURN_IF_ERROR(check_health());
    for (const Range& range : ranges) {
      if (!fragment->get_ranges().contains(range)) co_return make_missing_range_error(key, range);
    }
    Buffer output = Buffer::allocate(ranges.get_total_length());
    RangeSet damaged_pending_blocks;
    const std::vector<ReadTarget> targets =
        copy_pending_bytes(*fragment, ranges, output.get_mutable_data(), damaged_pending_blocks);
    if (!damaged_pending_blocks.empty()) co_return fail_read(damaged_pending_blocks);
    if (targets.empty()) co_return output;

    const uint64_t drop_count = fragment->get_drop_count();
    const RangeSet file_blocks =
        fragment->get_file_blocks().get_intersection(get_overlapping_blocks(ranges));
    const Result<RangeSet> damaged_blocks = co_await disk_.run(
        [&] { return read_stored_bytes(disk_, index_, key, file_blocks, targets, cache_mode); },
        cache_mode == CacheMode::kUsePageCache ? DiskJobClass::kClientRead
                                               : DiskJobClass::kBackgroundRead);
    // The blocks may have been deleted or rewritten during the read.
    if (fragment->get_drop_count() != drop_count) continue;
    if (!damaged_blocks) {
      read_error_counter_.Increment();
      co_await record_read_error(fragment, ranges);
      co_return Failure(damaged_blocks.error());
    }
    if (damaged_blocks->empty()) co_return output;
    co_return fail_read(*damaged_blocks);
  }
}

void FragmentStore::forget_blocks(const FragmentPointer& fragment, Range blocks) {
  const uint64_t length = fragment->get_ranges().get_intersection(blocks).get_total_length();
  direct_write_bytes_ -= fragment->get_queued_blocks().get_total_length();
  fragment->drop_blocks(blocks);
  space_.record_removal(length, length > 0 && fragment->get_ranges().empty());
  mark_dirty(fragment);
  // The drop has invalidated the direct writes of the remaining blocks.
  if (!fragment->get_unjournaled_ranges().empty()) request_checkpoint();
}

void FragmentStore::drop_blocks(const FragmentPointer& fragment, Range blocks) {
  forget_blocks(fragment, blocks);
  append_record(RecordKind::kDrop, fragment->get_key(), blocks);
}

void FragmentStore::drop_damaged_blocks(const FragmentPointer& fragment, const RangeSet& blocks) {
  const uint64_t block_count = blocks.get_total_length() / kBlockLength;
  QFS_LOG_WARNING("disk {}: dropped {} damaged blocks of fragment {}, the first at offset {}",
                  disk_index_, block_count, format_fragment_key(fragment->get_key()),
                  blocks.begin()->begin);
  damaged_blocks_counter_.Increment(static_cast<double>(block_count));
  for (const Range& range : blocks) drop_blocks(fragment, range);
  damage_handler_(fragment->get_key().segment_id, /*needs_rewrite=*/false);
}

Task<Result<void>> FragmentStore::delete_fragments(std::vector<FragmentKey> keys) {
  for (const auto& batch : split_into_batches(keys, kLoadBatchSize)) {
    QFS_CO_ASSIGN_OR_RETURN(std::vector<FragmentPointer> fragments, co_await load_fragments(batch));
    for (const FragmentPointer& fragment : fragments) {
      if (!fragment->get_ranges().empty()) drop_blocks(fragment, kWholeFragment);
    }
    QFS_CO_RETURN_IF_ERROR(co_await remove_unused_files(std::move(fragments)));
  }
  co_return co_await measure_freed_space();
}

Task<Result<void>> FragmentStore::discard_blocks(FragmentKey key, RangeSet blocks) {
  // This hole is beyond the end of the file. Without support for holes, no block counts as free.
  const RangeSet absent_block({kMaxFragmentLength, kMaxFragmentLength + kBlockLength});
  QFS_CO_RETURN_IF_ERROR(
      co_await disk_.run([&] { return punch_fragment_file(disk_, key, absent_block); }));
  QFS_CO_ASSIGN_OR_RETURN(const std::vector<FragmentPointer> fragments,
                          co_await load_fragments({key}));
  const FragmentPointer& fragment = fragments.front();
  for (const Range& range : get_overlapping_blocks(fragment->get_ranges().get_intersection(blocks)))
    drop_blocks(fragment, range);
  QFS_CO_RETURN_IF_ERROR(co_await remove_unused_files(fragments));
  {
    const auto permit = co_await file_mutex_.acquire();
    // A rebuild may have stored some of the blocks again. Later ones go through the journal.
    blocks.remove(get_overlapping_blocks(fragment->get_ranges()));
    fragment->is_file_being_removed = true;
    const absl::Cleanup allow_direct_writes = [&] { fragment->is_file_being_removed = false; };
    QFS_CO_RETURN_IF_ERROR(
        co_await disk_.run([&] { return punch_fragment_file(disk_, key, blocks); }));
  }
  co_return co_await measure_freed_space();
}

Task<Result<void>> FragmentStore::measure_freed_space() {
  // Until a checkpoint, bytes that were written directly count twice against the file system's free
  // space. Compaction continues after this reply, and needs the whole reserve. The first checkpoint
  // to finish may have started earlier.
  const uint64_t added_bytes = space_.get_added_bytes();
  for (int i = 0; i < 2 && checkpointed_bytes_ < added_bytes && !checkpoint_error_ &&
                  !get_failure() && space_.get_available_bytes(SpaceClass::kClient) == 0;
       ++i) {
    request_checkpoint();
    co_await checkpoint_finished_.wait();
  }
  co_await measure_free_space();
  co_return check_health();
}

Task<Result<void>> FragmentStore::remove_unused_files(std::vector<FragmentPointer> fragments) {
  // The drops become durable first, so that no restart reports ranges without a file. If the
  // journal is full because checkpoints lack space, however, only the removals can unblock it.
  const uint64_t sequence = journal_->get_last_sequence();
  Result<void> drop_result;
  do {
    drop_result = co_await journal_->wait_until_durable(
        sequence, runtime_.get_time() + kStalledJournalTimeout);
  } while (has_error(drop_result, ErrorCode::kDeadlineExceeded) && !checkpoint_error_ &&
           !get_failure());

  for (const auto& batch : split_into_batches(fragments, kRemovalBatchSize)) {
    const auto permit = co_await file_mutex_.acquire();
    QFS_CO_RETURN_IF_ERROR(check_health());
    std::vector<FragmentKey> keys;
    for (const FragmentPointer& fragment : batch) {
      fragment->is_file_being_removed = fragment->get_ranges().empty();
      if (fragment->is_file_being_removed) keys.push_back(fragment->get_key());
    }
    const absl::Cleanup allow_direct_writes = [&] {
      for (const FragmentPointer& fragment : batch) fragment->is_file_being_removed = false;
    };
    QFS_CO_RETURN_IF_ERROR(co_await disk_.run([&] { return remove_fragment_files(disk_, keys); }));
  }
  co_return drop_result;
}

Task<Result<void>> FragmentStore::remove_orphaned_files() {
  QFS_CO_ASSIGN_OR_RETURN(const std::vector<PartitionId> owners,
                          co_await disk_.run([&] { return list_fragment_directories(disk_); }));
  for (const PartitionId owner : owners) {
    QFS_CO_ASSIGN_OR_RETURN(const std::vector<FragmentKey> keys,
                            co_await disk_.run([&] { return list_fragment_files(disk_, owner); }));
    for (const auto& batch : split_into_batches(keys, kLoadBatchSize)) {
      QFS_CO_ASSIGN_OR_RETURN(std::vector<FragmentPointer> fragments,
                              co_await load_fragments(batch));
      std::erase_if(fragments,
                    [](const auto& fragment) { return !fragment->get_ranges().empty(); });
      QFS_CO_RETURN_IF_ERROR(co_await remove_unused_files(std::move(fragments)));
    }
  }
  co_return Result<void>();
}

Task<Result<std::vector<FragmentKey>>> FragmentStore::list_fragments(SegmentId first,
                                                                     SegmentId last, size_t limit) {
  QFS_CO_RETURN_IF_ERROR(check_health());
  // The cache is newer than the index.
  std::set<FragmentKey> present_keys;
  std::set<FragmentKey> absent_keys;
  for (const FragmentPointer& fragment : cache_.get_loaded_fragments(first, last)) {
    (fragment->get_ranges().empty() ? absent_keys : present_keys).insert(fragment->get_key());
  }
  QFS_CO_RETURN_IF_ERROR(co_await disk_.run([&] {
    size_t row_count = 0;
    return index_.visit_fragments(first, last, [&](FragmentKey key) {
      if (absent_keys.contains(key)) return true;
      present_keys.insert(key);
      return ++row_count < limit;
    });
  }));
  std::vector<FragmentKey> keys(present_keys.begin(), present_keys.end());
  keys.resize(std::min(keys.size(), limit));
  co_return keys;
}

Task<Result<proto::ScrubProgress>> FragmentStore::load_scrub_progress() {
  return disk_.run([this] { return index_.get_scrub_progress(); });
}

Task<Result<void>> FragmentStore::store_scrub_progress(proto::ScrubProgress progress) {
  QFS_CO_RETURN_IF_ERROR(check_health());
  FragmentIndex::Batch batch;
  batch.put_scrub_progress(progress);
  const Result<void> result = co_await disk_.run([&] { return index_.commit_batch(batch); });
  if (!result && !has_error(result, ErrorCode::kNoSpace)) record_failure(result.error());
  co_return result;
}

}  // namespace quorumfs
