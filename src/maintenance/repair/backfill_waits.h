#pragma once

#include <map>
#include <optional>
#include <span>

#include "maintenance/repair/segment_assessment.h"

namespace quorumfs {

// The progress of the `backfill wait` commands in one partition. A segment satisfies a wait once
// the ranges that it had at its first check after the wait began are on all 14 newest locations,
// whatever has been written since.
class BackfillWaits {
 public:
  static constexpr size_t kMaxWaitCount = 16;

  // Starts the wait or extends its lifetime. Returns true if it is new. A new wait is incomplete
  // until set_segments(). Errors: kBusy beyond kMaxWaitCount.
  Result<bool> renew_wait(uint64_t wait_id, TimePoint now);
  void remove_expired_waits(TimePoint now);
  void set_segments(uint64_t wait_id, std::span<const SegmentId> segment_ids);

  bool has_wait(uint64_t wait_id) const { return waits_.contains(wait_id); }

  bool is_segment_awaited(SegmentId segment_id) const;
  // Returns a segment that the wait needs, if there is one. The wait must exist.
  std::optional<SegmentId> find_remaining_segment(uint64_t wait_id) const;
  // Sets all fields but `reason`. The wait must exist.
  proto::WaitForBackfillResponse get_progress(uint64_t wait_id) const;

  // Read it before a check starts. A check counts only for waits that got their segments earlier.
  uint64_t get_generation() const { return generation_; }
  void record_check(SegmentId segment_id, uint64_t generation, const SegmentAssessment& assessment);
  void record_deletion(SegmentId segment_id);

 private:
  struct Wait {
    TimePoint expiry_time;
    // 0 until set_segments().
    uint64_t generation = 0;
    // The awaited ranges are absent until the first check that decided all ranges.
    std::map<SegmentId, std::optional<RangeSet>> remaining_segments;
  };

  std::map<uint64_t, Wait> waits_;
  uint64_t generation_ = 0;
};

}  // namespace quorumfs
