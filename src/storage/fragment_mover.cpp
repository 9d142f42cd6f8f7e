#include "storage/fragment_mover.h"

#include <absl/cleanup/cleanup.h>

#include "common/log.h"

namespace quorumfs {
namespace {

// Each step has one sync, whose two seeks then take a fifth of a hard disk's time.
constexpr uint64_t kStepLength = 8 << 20;
constexpr size_t kMaxRangesPerStep = 1024;
constexpr Duration kDiskTimeout = 30s;
constexpr Duration kMaxPollInterval = 250ms;
constexpr Duration kRetryDelay = 10s;
// The share of a data disk's time that moves take without fill pressure.
constexpr double kMinTimeShare = 0.25;
// A step that a hung disk has delayed must not stop the moves for three times as long again.
constexpr Duration kMaxPause = 2s;

Failure make_interruption_error(FragmentKey key) {
  return make_error(ErrorCode::kAborted, "fragment {} changed during its move",
                    format_fragment_key(key));
}

}  // namespace

FragmentMover::FragmentMover(Runtime& runtime, DiskSet& disks, const StorageOptions& options,
                             std::function<void(SegmentId)> conflict_handler)
    : runtime_(runtime),
      disks_(disks),
      options_(options),
      poll_interval_(std::min(kMaxPollInterval, options.checkpoint_interval)),
      conflict_handler_(std::move(conflict_handler)),
      moved_bytes_counter_(runtime.get_metrics().get_counter(
          "storage_moved_bytes_total", "Bytes that were moved from the fast disk to data disks.")),
      failed_move_counter_(runtime.get_metrics().get_counter(
          "storage_failed_moves_total", "Moves from the fast disk that ended with an error.")),
      tasks_(runtime) {
  disks_.set_fast_entry_handler(std::bind_front(&FragmentMover::record_change, this));
}

void FragmentMover::start() {
  // Write times are not stored. The epochs give the order of the recovered fragments.
  const auto get_epoch = [](const Candidate& candidate) {
    return get_segment_epoch(candidate.key.segment_id);
  };
  candidates_.sort(
      [&](const auto& left, const auto& right) { return get_epoch(left) < get_epoch(right); });
  for (Candidate& candidate : candidates_) candidate.write_time = runtime_.get_time();
  for (size_t i = 0; i < disks_.get_disks().size(); ++i) disk_mutexes_.emplace_back(1);
  for (size_t i = 0; i < disks_.get_data_disk_count(); ++i) tasks_.spawn(run_worker());
}

void FragmentMover::record_change(FragmentKey key, bool is_present) {
  const auto [entry, is_new] = candidate_positions_.try_emplace(key);
  if (is_new) entry->second = candidates_.insert(candidates_.end(), {key});
  if (is_present) {
    entry->second->write_time = runtime_.get_time();
    candidates_.splice(candidates_.end(), candidates_, entry->second);
  } else {
    candidates_.erase(entry->second);
    candidate_positions_.erase(entry);
  }
}

void FragmentMover::set_next_attempt_time(FragmentKey key, TimePoint time) {
  const auto entry = candidate_positions_.find(key);
  if (entry != candidate_positions_.end()) entry->second->next_attempt_time = time;
}

double FragmentMover::get_fill_pressure() const {
  const StorageDisk* disk = disks_.find_fast_disk();
  if (disk == nullptr) return 0;
  const DiskSpace& space = disk->get_store().get_space();
  const auto used_bytes = static_cast<double>(space.get_used_bytes());
  const double max_bytes =
      used_bytes + static_cast<double>(space.get_available_bytes(SpaceClass::kClient));
  const double target_bytes = max_bytes * options_.fast_fill_percent / 100;
  return used_bytes <= target_bytes ? 0 : (used_bytes - target_bytes) / (max_bytes - target_bytes);
}

std::optional<FragmentKey> FragmentMover::choose_fragment() const {
  const StorageDisk* disk = disks_.find_fast_disk();
  if (disk == nullptr) return std::nullopt;
  const TimePoint now = runtime_.get_time();
  const Duration min_age = get_fill_pressure() > 0 ? 0s : options_.fast_retention;
  for (const Candidate& candidate : candidates_) {
    if (now - candidate.write_time < min_age) break;
    if (candidate.next_attempt_time <= now && !disk->get_store().is_fragment_deleted(candidate.key))
      return candidate.key;
  }
  return std::nullopt;
}

Task<void> FragmentMover::run_worker() {
  while (true) {
    const std::optional<FragmentKey> key = choose_fragment();
    if (!key) {
      co_await runtime_.sleep_for(poll_interval_);
      continue;
    }
    set_next_attempt_time(*key, TimePoint::max());
    const Result<void> result = co_await move_fragment(*key);
    const bool has_failed = !result && !has_error(result, ErrorCode::kAborted) &&
                            !has_error(result, ErrorCode::kRangeMissing);
    set_next_attempt_time(*key, runtime_.get_time() + (has_failed ? kRetryDelay : poll_interval_));
    if (!has_failed) {
      co_await runtime_.yield();
      continue;
    }
    failed_move_counter_.Increment();
    QFS_LOG_DEBUG("cannot move fragment {}: {}", format_fragment_key(*key),
                  format_error(result.error()));
    if (has_error(result, ErrorCode::kConflict)) conflict_handler_(key->segment_id);
    // Full or failed data disks would otherwise cost one attempt per fragment and retry delay.
    co_await runtime_.sleep_for(poll_interval_);
  }
}

Deadline FragmentMover::get_deadline() const { return runtime_.get_time() + kDiskTimeout; }

Result<StorageDisk*> FragmentMover::choose_target_disk(const Fragment& source) {
  return disks_.choose_data_disk(source.get_key(), source.get_ranges().get_total_length(),
                                 SpaceClass::kReserve);
}

Task<Result<void>> FragmentMover::move_fragment(FragmentKey key) {
  StorageDisk& source_disk = *disks_.find_fast_disk();
  QFS_CO_ASSIGN_OR_RETURN(const FragmentPointer source,
                          co_await source_disk.load_fragment(key, get_deadline()));
  QFS_CO_ASSIGN_OR_RETURN(StorageDisk* const target_disk, choose_target_disk(*source));
  const auto permit = co_await disk_mutexes_[target_disk->get_store().get_disk_index()].acquire();
  QFS_CO_RETURN_IF_ERROR(target_disk->check_health());
  QFS_CO_ASSIGN_OR_RETURN(const FragmentPointer target,
                          co_await target_disk->load_fragment(key, get_deadline()));
  const Move move{source_disk, *target_disk, source, target, source->get_drop_count()};

  // The second pass takes the bytes that arrived during the first.
  RangeSet moved_ranges;
  {
    uint64_t copied_bytes = 0;
    const absl::Cleanup end_copy = [&] { disks_.remove_copied_bytes(copied_bytes); };
    for (int pass = 0; pass < 2; ++pass) {
      const RangeSet ranges = source_disk.get_readable_ranges(*source).get_difference(moved_ranges);
      QFS_CO_RETURN_IF_ERROR(co_await copy_ranges(move, ranges, copied_bytes));
      moved_ranges.add(ranges);
    }
  }
  // A rebuild on the target disk may have replaced the blocks that are unreadable here.
  moved_ranges.add(source->unreadable_blocks);
  const RangeSet safe_ranges =
      moved_ranges.get_intersection(target_disk->get_readable_ranges(*target));
  if (!source_disk.is_working() || !target_disk->is_working() ||
      !source->get_ranges().get_difference(safe_ranges).empty()) {
    co_return make_interruption_error(key);
  }
  moved_bytes_counter_.Increment(static_cast<double>(source->get_ranges().get_total_length()));
  // `source` is loaded, so no write can add bytes between that check and the deletion.
  co_return co_await source_disk.get_store().delete_fragments({key});
}

Task<Result<void>> FragmentMover::copy_ranges(const Move& move, RangeSet ranges,
                                              uint64_t& copied_bytes) {
  const FragmentKey key = move.source->get_key();
  for (const RangeSet& step : split_ranges(ranges, kStepLength, kMaxRangesPerStep)) {
    const TimePoint start_time = runtime_.get_time();
    const RangeSet present_ranges = step.get_intersection(move.target->get_ranges());
    if (!present_ranges.empty())
      QFS_CO_RETURN_IF_ERROR(co_await compare_ranges(move, present_ranges));
    const RangeSet new_ranges = step.get_difference(present_ranges);
    QFS_CO_ASSIGN_OR_RETURN(const Buffer bytes,
                            co_await move.source_disk.read_ranges(
                                key, new_ranges, CacheMode::kBypassPageCache, get_deadline()));
    std::vector<Task<Result<void>>> writes;
    for (DataPiece& piece : split_into_pieces(new_ranges, bytes))
      writes.push_back(write_piece(move, std::move(piece), copied_bytes));
    for (const Result<void>& result : co_await run_all(std::move(writes)))
      QFS_CO_RETURN_IF_ERROR(result);

    // The disk is left to reads for the remaining share of the time.
    const Duration step_duration = runtime_.get_time() - start_time;
    while (true) {
      const double time_share = std::min(kMinTimeShare + 2 * get_fill_pressure(), 1.0);
      const TimePoint end_time =
          start_time +
          std::min(from_seconds(to_seconds(step_duration) / time_share), step_duration + kMaxPause);
      if (runtime_.get_time() >= end_time) break;
      co_await runtime_.sleep_until(std::min(end_time, runtime_.get_time() + poll_interval_));
    }
  }
  co_return Result<void>();
}

// The copy of an earlier move is trusted only once it has been read.
Task<Result<void>> FragmentMover::compare_ranges(const Move& move, RangeSet ranges) {
  const FragmentKey key = move.source->get_key();
  QFS_CO_ASSIGN_OR_RETURN(const Buffer target_bytes,
                          co_await move.target_disk.read_ranges(
                              key, ranges, CacheMode::kBypassPageCache, get_deadline()));
  QFS_CO_ASSIGN_OR_RETURN(const Buffer source_bytes,
                          co_await move.source_disk.read_ranges(
                              key, ranges, CacheMode::kBypassPageCache, get_deadline()));
  if (source_bytes.get_view() == target_bytes.get_view()) co_return Result<void>();
  co_return make_error(ErrorCode::kConflict, "the copies of fragment {} differ after offset {}",
                       format_fragment_key(key), ranges.begin()->begin);
}

// Nothing suspends between the check and the addition of the bytes. A deletion reaches the fast
// disk first, so it either prevents this write or finds its bytes.
Task<Result<void>> FragmentMover::write_piece(const Move& move, DataPiece piece,
                                              uint64_t& copied_bytes) {
  const FragmentKey key = move.source->get_key();
  if (move.source->get_drop_count() != move.source_drop_count)
    co_return make_interruption_error(key);
  // A write that bypassed the fast disk may have chosen another data disk meanwhile.
  const DiskSet::DiskList holders = disks_.find_data_holders(key);
  if (!holders.empty() && std::ranges::count(holders, &move.target_disk) == 0 &&
      std::ranges::count(holders, choose_target_disk(*move.source).value_or(nullptr)) > 0) {
    co_return make_interruption_error(key);
  }
  copied_bytes += piece.bytes.size();
  disks_.add_copied_bytes(piece.bytes.size());
  co_return co_await move.target_disk.write_bytes(key, std::move(piece), SpaceClass::kReserve,
                                                  get_deadline());
}

}  // namespace quorumfs
