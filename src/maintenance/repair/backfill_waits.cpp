#include "maintenance/repair/backfill_waits.h"

#include <algorithm>

namespace quorumfs {

namespace {
// A wait ends when its command has not polled for this long.
constexpr Duration kWaitLifetime = 10s;
}  // namespace

Result<bool> BackfillWaits::renew_wait(uint64_t wait_id, TimePoint now) {
  const bool is_new = !has_wait(wait_id);
  if (is_new && waits_.size() >= kMaxWaitCount) {
    // A complete wait is kept only to answer a repeated poll.
    std::erase_if(waits_,
                  [&](const auto& entry) { return get_progress(entry.first).is_complete(); });
    if (waits_.size() >= kMaxWaitCount) {
      return make_error(ErrorCode::kBusy, "{} backfill waits are in progress", waits_.size());
    }
  }
  waits_[wait_id].expiry_time = now + kWaitLifetime;
  return is_new;
}

void BackfillWaits::remove_expired_waits(TimePoint now) {
  std::erase_if(waits_, [&](const auto& entry) { return entry.second.expiry_time < now; });
}

void BackfillWaits::set_segments(uint64_t wait_id, std::span<const SegmentId> segment_ids) {
  const auto wait = waits_.find(wait_id);
  if (wait == waits_.end()) return;
  wait->second.generation = ++generation_;
  for (const SegmentId segment_id : segment_ids) wait->second.remaining_segments[segment_id];
}

bool BackfillWaits::is_segment_awaited(SegmentId segment_id) const {
  return std::ranges::any_of(waits_, [&](const auto& entry) {
    return entry.second.remaining_segments.contains(segment_id);
  });
}

std::optional<SegmentId> BackfillWaits::find_remaining_segment(uint64_t wait_id) const {
  const auto& segments = waits_.at(wait_id).remaining_segments;
  if (segments.empty()) return std::nullopt;
  return segments.begin()->first;
}

proto::WaitForBackfillResponse BackfillWaits::get_progress(uint64_t wait_id) const {
  const Wait& wait = waits_.at(wait_id);
  proto::WaitForBackfillResponse progress;
  progress.set_is_complete(wait.generation != 0 && wait.remaining_segments.empty());
  progress.set_remaining_segment_count(wait.remaining_segments.size());
  return progress;
}

void BackfillWaits::record_check(SegmentId segment_id, uint64_t generation,
                                 const SegmentAssessment& assessment) {
  if (waits_.empty() || !assessment.undecided_ranges.empty()) return;
  RangeSet needed_ranges = assessment.recoverable_ranges;
  needed_ranges.add(assessment.unavailable_ranges);
  RangeSet incomplete_ranges = assessment.unavailable_ranges;
  for (const RangeSet& ranges : assessment.missing_ranges) incomplete_ranges.add(ranges);

  for (auto& [wait_id, wait] : waits_) {
    const auto segment = wait.remaining_segments.find(segment_id);
    if (segment == wait.remaining_segments.end() || wait.generation > generation) {
      continue;
    }
    if (!segment->second) segment->second = needed_ranges;
    if (segment->second->get_intersection(incomplete_ranges).empty()) {
      wait.remaining_segments.erase(segment);
    }
  }
}

void BackfillWaits::record_deletion(SegmentId segment_id) {
  for (auto& [wait_id, wait] : waits_) wait.remaining_segments.erase(segment_id);
}

}  // namespace quorumfs
