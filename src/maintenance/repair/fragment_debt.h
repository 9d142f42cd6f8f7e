#pragma once

#include <optional>
#include <utility>

#include "common/range_set.h"
#include "common/time.h"

namespace quorumfs {

// Follows the missing ranges of one fragment from check to check. The age that it reports is never
// below the time since the oldest missing byte was first seen, and does not grow while new ranges
// keep appearing and old ones keep being rebuilt.
class FragmentDebt {
 public:
  // `since` is when the ranges were first seen, possibly by an earlier leader.
  FragmentDebt(RangeSet missing_ranges, TimePoint since)
      : missing_ranges_(missing_ranges), oldest_ranges_(std::move(missing_ranges)), since_(since) {}

  // `missing_ranges` is the non-empty result of the check at `now`.
  void update_ranges(RangeSet missing_ranges, TimePoint now) {
    overdue_ranges_ = missing_ranges.get_intersection(missing_ranges_);
    oldest_ranges_ = missing_ranges.get_intersection(oldest_ranges_);
    if (overdue_ranges_.empty()) newer_since_.reset();
    if (oldest_ranges_.empty()) {
      oldest_ranges_ = missing_ranges;
      since_ = std::exchange(newer_since_, std::nullopt).value_or(now);
    } else if (!newer_since_ && oldest_ranges_ != missing_ranges) {
      newer_since_ = now;
    }
    missing_ranges_ = std::move(missing_ranges);
  }

  const RangeSet& get_missing_ranges() const { return missing_ranges_; }
  // Returns the ranges that the last two checks both found missing. The client may still be
  // delivering the others.
  const RangeSet& get_overdue_ranges() const { return overdue_ranges_; }
  TimePoint get_start_time() const { return since_; }

 private:
  RangeSet missing_ranges_;
  RangeSet overdue_ranges_;
  RangeSet oldest_ranges_;
  TimePoint since_;
  // When the first range outside `oldest_ranges_` was seen.
  std::optional<TimePoint> newer_since_;
};

}  // namespace quorumfs
