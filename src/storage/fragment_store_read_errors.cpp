// Tells transient read errors from lasting ones, and reports the latter as damage.
#include <algorithm>

#include "common/log.h"
#include "storage/fragment_store.h"
#include "storage/scrubber.h"

namespace quorumfs {
namespace {
// Longer than a controller reset.
constexpr Duration kRereadDelay = 1min;
// The failed read waits this long for its error to be stored. Its client then turns to parity.
constexpr Duration kErrorCheckpointTimeout = 100ms;
}  // namespace

bool FragmentStore::has_unreadable_blocks(FragmentKey key) const {
  return suspect_blocks_.contains(key) && !cache_.find_fragment(key)->unreadable_blocks.empty();
}

bool FragmentStore::request_rereads() {
  reread_requested_.notify_all();
  return std::ranges::any_of(suspect_blocks_,
                             [](const auto& entry) { return !entry.second.empty(); });
}

Task<void> FragmentStore::record_read_error(FragmentPointer fragment, RangeSet ranges) {
  const RangeSet blocks = get_overlapping_blocks(ranges);
  if (!fragment->unreadable_blocks.get_intersection(blocks).empty()) co_return;
  const auto [entry, is_new] = suspect_blocks_.try_emplace(fragment->get_key());
  if (blocks.get_difference(entry->second).empty() && !is_new) co_return;
  entry->second.add(blocks);
  mark_dirty(fragment);
  request_checkpoint();
  if (is_new) tasks_.spawn(monitor_read_errors(fragment));
  co_await checkpoint_finished_.wait(runtime_.get_time() + kErrorCheckpointTimeout);
}

void FragmentStore::copy_read_errors_to_disk_state() {
  disk_state_.clear_read_errors();
  for (const auto& [key, suspect_blocks] : suspect_blocks_) {
    RangeSet blocks = suspect_blocks;
    blocks.add(cache_.get_or_insert(key)->unreadable_blocks);
    proto::StorageDiskState::ReadError& error = *disk_state_.add_read_errors();
    error.set_segment_id(key.segment_id);
    error.set_shard_index(key.shard_index);
    *error.mutable_blocks() = blocks.to_proto();
  }
}

Task<void> FragmentStore::monitor_read_errors(FragmentPointer fragment) {
  RangeSet& suspect_blocks = suspect_blocks_.at(fragment->get_key());
  while (!suspect_blocks.empty() || !fragment->unreadable_blocks.empty()) {
    const TimePoint reread_time = runtime_.get_time() + kRereadDelay;
    while (co_await reread_requested_.wait(reread_time)) {
      if (!suspect_blocks.empty()) break;
    }
    if (suspect_blocks.empty()) {
      const auto permit = co_await unreadable_reread_slots_.acquire();
      if (!co_await has_read_error(fragment, fragment->unreadable_blocks))
        fragment->unreadable_blocks = {};
      continue;
    }
    const auto permit = co_await suspect_reread_slots_.acquire();
    const RangeSet blocks = suspect_blocks;
    if (co_await has_read_error(fragment, blocks)) {
      co_await report_unreadable_blocks(fragment, blocks);
      suspect_blocks.remove(fragment->get_file_blocks());
    }
    suspect_blocks.remove(blocks);
  }
  suspect_blocks_.erase(fragment->get_key());
  // The next checkpoint then erases the stored error.
  mark_dirty(fragment);
}

Task<void> FragmentStore::report_unreadable_blocks(FragmentPointer fragment,
                                                   RangeSet failed_blocks) {
  const FragmentKey key = fragment->get_key();
  QFS_LOG_WARNING("disk {}: fragment {} is unreadable, so its segment will be rewritten",
                  disk_index_, format_fragment_key(key));
  // The scrub leaves a fragment at its first error.
  std::vector<RangeSet> parts =
      split_into_scrub_reads(fragment->get_file_blocks().get_difference(failed_blocks));
  parts.insert(parts.begin(), failed_blocks);
  for (const RangeSet& part : parts) {
    if (part != failed_blocks && !co_await has_read_error(fragment, part)) continue;
    for (const Range& block : list_blocks(part)) {
      if (!co_await has_read_error(fragment, RangeSet(block))) continue;
      fragment->unreadable_blocks.add(fragment->get_file_blocks().get_intersection(block));
    }
    damage_handler_(key.segment_id, /*needs_rewrite=*/true);
  }
}

Task<bool> FragmentStore::has_read_error(FragmentPointer fragment, RangeSet ranges) {
  const Result<Buffer> bytes = co_await read_ranges(
      fragment, fragment->get_ranges().get_intersection(ranges), CacheMode::kBypassPageCache);
  co_return !bytes && !has_error(bytes, ErrorCode::kCorruption) &&
      !has_error(bytes, ErrorCode::kRangeMissing) && !has_error(bytes, ErrorCode::kUnavailable) &&
      !get_failure();
}

}  // namespace quorumfs
