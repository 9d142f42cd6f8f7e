// The write path: small shards go to the journal, and large ones directly to their files.
#include <algorithm>

#include "storage/fragment_store.h"

namespace quorumfs {
namespace {

// Bounds the cost of updating a fragment's range set, and the size of its row.
constexpr size_t kMaxRangeCount = 1 << 16;
// Bounds the directly written bytes that a restart has to verify.
constexpr uint64_t kMaxBytesBetweenCheckpoints = 512 << 20;
// An intent covers this many further bytes, so that most direct writes need no journal write.
constexpr uint64_t kIntentLookaheadBytes = round_up_to_block(32 << 20);

Result<void> check_range_count(const Fragment& fragment, Range range) {
  const RangeSet& ranges = fragment.get_ranges();
  if (ranges.get_ranges().size() >= kMaxRangeCount &&
      ranges.get_intersection({std::max<uint64_t>(range.begin, 1) - 1, range.end + 1}).empty()) {
    return make_error(ErrorCode::kOverloaded, "fragment {} has the maximum of {} separate ranges",
                      format_fragment_key(fragment.get_key()), kMaxRangeCount);
  }
  return {};
}

Result<void> verify_checksum(const Fragment& fragment, const DataPiece& piece) {
  if (piece.is_intact()) return {};
  return make_error(ErrorCode::kCorruption,
                    "shard at offset {} of fragment {} fails checksum {:#x}", piece.offset,
                    format_fragment_key(fragment.get_key()), piece.checksum);
}

}  // namespace

Task<Result<void>> FragmentStore::write_bytes(FragmentPointer fragment, DataPiece piece,
                                              SpaceClass space_class, Deadline deadline) {
  const Range range = piece.get_range();
  if (!fragment->unreadable_blocks.empty() && piece.is_intact()) {
    QFS_CO_RETURN_IF_ERROR(check_admission(range.get_length(), space_class));
    for (const Range& blocks :
         get_complete_blocks(fragment->unreadable_blocks.get_intersection(range))) {
      drop_blocks(fragment, blocks);
    }
  }
  if (fragment->get_ranges().get_intersection(range).empty()) {
    QFS_CO_RETURN_IF_ERROR(check_admission(range.get_length(), space_class));
    QFS_CO_RETURN_IF_ERROR(check_range_count(*fragment, range));
    QFS_CO_RETURN_IF_ERROR(verify_checksum(*fragment, piece));
    store_new_bytes(fragment, piece);
  } else {
    QFS_CO_RETURN_IF_ERROR(co_await compare_present_bytes(fragment, piece));
    const RangeSet new_ranges = RangeSet(range).get_difference(fragment->get_ranges());
    if (!new_ranges.empty()) {
      QFS_CO_RETURN_IF_ERROR(check_admission(new_ranges.get_total_length(), space_class));
    }
    std::vector<DataPiece> new_pieces;
    for (const Range& part : new_ranges) {
      // A slice would keep all of `piece` in memory.
      new_pieces.emplace_back(part.begin,
                              Buffer::copy_from(piece.get_slice(part).bytes.get_view()));
    }
    QFS_CO_RETURN_IF_ERROR(verify_checksum(*fragment, piece));
    for (const DataPiece& new_piece : new_pieces) store_new_bytes(fragment, new_piece);
  }
  co_return co_await wait_until_durable(*fragment, range, deadline);
}

// On success, all bytes in the range of `piece` that the fragment holds now are equal to it.
Task<Result<void>> FragmentStore::compare_present_bytes(FragmentPointer fragment, DataPiece piece) {
  RangeSet equal_ranges;
  while (true) {
    const RangeSet ranges =
        fragment->get_ranges().get_intersection(piece.get_range()).get_difference(equal_ranges);
    if (ranges.empty()) co_return Result<void>();
    const Result<Buffer> present = co_await read_ranges(fragment, ranges, CacheMode::kUsePageCache);
    // The damaged blocks were dropped, so `piece` replaces them.
    if (has_error(present, ErrorCode::kCorruption)) continue;
    if (has_error(present, ErrorCode::kRangeMissing)) continue;
    if (!present) co_return Failure(present.error());
    std::string_view remaining_bytes = present->get_view();
    for (const Range& range : ranges) {
      if (!remaining_bytes.starts_with(
              piece.bytes.get_view().substr(range.begin - piece.offset, range.get_length()))) {
        co_return make_error(ErrorCode::kConflict,
                             "fragment {} holds another value in bytes [{}, {})",
                             format_fragment_key(fragment->get_key()), range.begin, range.end);
      }
      remaining_bytes.remove_prefix(range.get_length());
    }
    equal_ranges.add(ranges);
  }
}

Task<Result<void>> FragmentStore::probe_write_path(SpaceClass space_class, Deadline deadline) {
  QFS_CO_RETURN_IF_ERROR(check_admission(0, space_class));
  co_return co_await journal_->wait_until_durable(journal_->append_record({}), deadline);
}

Result<void> FragmentStore::check_admission(uint64_t length, SpaceClass space_class) const {
  QFS_RETURN_IF_ERROR(check_health());
  if (checkpoint_error_) return Failure(*checkpoint_error_);
  if (!space_.has_space(length, space_class)) {
    return make_error(ErrorCode::kNoSpace, "disk {} is full: {} of {} bytes are used", disk_index_,
                      space_.get_used_bytes(), space_.get_capacity_bytes());
  }
  const uint64_t queued_bytes = journal_->get_queued_bytes() + direct_write_bytes_;
  if (queued_bytes >= options_.max_queued_bytes) {
    return make_error(ErrorCode::kOverloaded, "disk {} has {} bytes queued, the limit is {}",
                      disk_index_, queued_bytes, options_.max_queued_bytes);
  }
  return {};
}

void FragmentStore::add_pending_bytes(const FragmentPointer& fragment, const DataPiece& piece) {
  space_.record_growth(piece.bytes.size(), fragment->get_ranges().empty());
  fragment->add_pending_bytes(piece);
  mark_dirty(fragment);
}

void FragmentStore::store_new_bytes(const FragmentPointer& fragment, const DataPiece& piece) {
  add_pending_bytes(fragment, piece);
  const Range range = piece.get_range();
  const std::string_view bytes = piece.bytes.get_view();
  const bool is_direct = options_.min_direct_write_bytes != 0 &&
                         bytes.size() >= options_.min_direct_write_bytes &&
                         !fragment->is_file_being_removed;
  // The blocks include one that this shard shares with a pending neighbour, so that consecutive
  // shards write consecutive pages.
  const Range blocks = is_direct ? fragment->get_pending_blocks(range) : Range{};
  if (blocks.get_length() == 0) {
    journal_bytes(*fragment, range.begin, bytes);
    return;
  }

  const Range direct{std::max(range.begin, blocks.begin), std::min(range.end, blocks.end)};
  journal_bytes(*fragment, range.begin, bytes.substr(0, direct.begin - range.begin));
  journal_bytes(*fragment, direct.end, bytes.substr(direct.end - range.begin));
  if (record_intent(*fragment, blocks) > journal_->get_durable_sequence()) {
    fragment->add_journal_dependency(direct, journal_->get_last_sequence(),
                                     journal_->get_durable_sequence());
  }
  fragment->queue_direct_write(blocks, direct);
  direct_write_bytes_ += blocks.get_length();
  direct_bytes_counter_.Increment(static_cast<double>(direct.get_length()));
  if (!std::exchange(fragment->is_direct_writer_running, true)) {
    tasks_.spawn(run_direct_writer(fragment));
  }
  if (space_.get_added_bytes() - checkpoint_start_bytes_ >= kMaxBytesBetweenCheckpoints) {
    request_checkpoint();
  }
}

void FragmentStore::journal_bytes(Fragment& fragment, uint64_t offset, std::string_view bytes) {
  journaled_bytes_counter_.Increment(static_cast<double>(bytes.size()));
  const size_t max_length =
      journal_->get_max_record_bytes() - sizeof(FragmentRecordHeader) - sizeof(uint32_t);
  for (size_t begin = 0; begin < bytes.size(); begin += max_length) {
    const std::string_view part = bytes.substr(begin, max_length);
    const Range range{offset + begin, offset + begin + part.size()};
    fragment.add_journal_dependency(
        range, append_record(RecordKind::kData, fragment.get_key(), range, part),
        journal_->get_durable_sequence());
  }
}

// Returns the sequence number of an intent that covers `blocks`, and that no checkpoint releases
// without storing them.
uint64_t FragmentStore::record_intent(Fragment& fragment, Range blocks) {
  DirectWriteIntent& intent = fragment.last_intent;
  if (intent.sequence > checkpoint_sequence_ && intent.blocks.begin <= blocks.begin &&
      blocks.end <= intent.blocks.end) {
    return intent.sequence;
  }
  // A restart must not find dropped blocks that are still in the file.
  if (fragment.get_drop_count() == 0 && fragment.initial_file_end &&
      blocks.end >= *fragment.initial_file_end) {
    blocks.end = std::min(blocks.end + kIntentLookaheadBytes, kWholeFragment.end);
  }
  intent = {blocks, append_record(RecordKind::kDirectWrite, fragment.get_key(), blocks)};
  return intent.sequence;
}

// The shards that arrive during one write share the next write and its sync.
Task<void> FragmentStore::run_direct_writer(FragmentPointer fragment) {
  const FragmentKey key = fragment->get_key();
  while (!fragment->get_queued_blocks().empty() && !get_failure()) {
    const DirectWrite write = fragment->take_direct_write();
    const uint64_t drop_count = fragment->get_drop_count();
    const RangeSet file_blocks = fragment->get_file_blocks();
    const bool is_new_file = file_blocks.empty();
    std::optional<uint64_t> file_end = fragment->initial_file_end;
    const Result<void> result = co_await disk_.run([&]() -> Result<void> {
      if (find_absent_blocks(disk_, key, file_blocks) != RangeSet()) {
        return make_error(ErrorCode::kUnavailable, "the file of fragment {} may lack stored blocks",
                          format_fragment_key(key));
      }
      FragmentFileWriter writer(disk_);
      QFS_ASSIGN_OR_RETURN(const RangeSet damaged_blocks,
                           writer.write_blocks(key, write.blocks, write.pieces, is_new_file));
      if (!damaged_blocks.empty()) {
        return make_error(ErrorCode::kUnavailable, "pending bytes of fragment {} are damaged",
                          format_fragment_key(key));
      }
      QFS_RETURN_IF_ERROR(writer.sync_files());
      if (file_end) return {};
      if (const Result<uint64_t> end = get_fragment_file_end(disk_, key)) file_end = *end;
      return {};
    });
    fragment->initial_file_end = file_end;
    direct_write_bytes_ -= write.blocks.get_total_length();
    if (result && fragment->get_drop_count() == drop_count) {
      fragment->add_file_blocks(write.blocks);
    } else if (result || is_retryable_write_error(result.error())) {
      // The bytes are still pending, so a checkpoint makes them durable. It drops absent and
      // damaged blocks.
      request_checkpoint();
    } else {
      record_failure(result.error());
    }
  }
  fragment->is_direct_writer_running = false;
}

Task<Result<void>> FragmentStore::wait_until_durable(Fragment& fragment, Range range,
                                                     Deadline deadline) {
  const Result<void> result =
      co_await journal_->wait_until_durable(fragment.get_last_journal_dependency(), deadline);
  if (journal_->get_failure()) record_failure(*journal_->get_failure());
  QFS_CO_RETURN_IF_ERROR(check_health());
  QFS_CO_RETURN_IF_ERROR(result);
  while (!fragment.get_unjournaled_ranges().get_intersection(range).empty()) {
    if (!co_await fragment.get_progress_queue().wait(deadline)) {
      co_return make_error(ErrorCode::kDeadlineExceeded,
                           "bytes [{}, {}) of fragment {} were not durable at the deadline",
                           range.begin, range.end, format_fragment_key(fragment.get_key()));
    }
    QFS_CO_RETURN_IF_ERROR(check_health());
  }
  if (!fragment.get_ranges().contains(range) ||
      (fragment.get_drop_count() != 0 && !get_durable_ranges(fragment).contains(range))) {
    co_return make_error(ErrorCode::kAborted, "bytes [{}, {}) of fragment {} were dropped",
                         range.begin, range.end, format_fragment_key(fragment.get_key()));
  }
  co_return Result<void>();
}

}  // namespace quorumfs
