#include "fuse/writes/possible_sizes.h"

#include <algorithm>

namespace quorumfs {
namespace {

// Beyond this count, the two oldest intervals are merged.
constexpr size_t kMaxIntervalCount = 64;

void erase_intervals(auto& intervals, auto predicate) {
  intervals.erase(std::ranges::remove_if(intervals, predicate).begin(), intervals.end());
}

}  // namespace

void PossibleSizes::add_size(uint64_t size) {
  erase_intervals(intervals_, [&](const Interval& interval) {
    return interval.min_size == size && interval.max_size == size;
  });
  if (intervals_.size() == kMaxIntervalCount) {
    intervals_[1].min_size = std::min(intervals_[0].min_size, intervals_[1].min_size);
    intervals_[1].max_size = std::max(intervals_[0].max_size, intervals_[1].max_size);
    intervals_.erase(intervals_.begin());
  }
  intervals_.push_back({size, size, ++sequence_number_});
}

void PossibleSizes::raise_sizes(uint64_t size) {
  const auto is_raised = [&](const Interval& interval) { return interval.min_size < size; };
  if (std::ranges::none_of(intervals_, is_raised)) return;
  erase_intervals(intervals_, [&](const Interval& interval) { return interval.max_size < size; });
  for (Interval& interval : intervals_) interval.min_size = std::max(interval.min_size, size);
  add_size(size);
}

void PossibleSizes::remove_sizes(uint64_t sequence_number) {
  erase_intervals(intervals_, [&](const Interval& interval) {
    return interval.sequence_number <= sequence_number;
  });
}

bool PossibleSizes::has_size(uint64_t size) const {
  return std::ranges::any_of(intervals_, [&](const Interval& interval) {
    return interval.min_size <= size && size <= interval.max_size;
  });
}

uint64_t PossibleSizes::get_max_size() const {
  return intervals_.empty() ? 0 : std::ranges::max(intervals_, {}, &Interval::max_size).max_size;
}

bool PossibleSizes::has_several_sizes() const {
  return !intervals_.empty() &&
         std::ranges::min(intervals_, {}, &Interval::min_size).min_size < get_max_size();
}

}  // namespace quorumfs
