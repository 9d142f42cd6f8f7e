#pragma once

#include <cstdint>

#include "common/time.h"

namespace quorumfs::raft {

// Decides when a leader starts a round, in which it sends its new entries to all eager followers.
// A round costs ten messages and six syncs, whatever its length. See
// journal/decisions/raft-rounds.md.
class RoundScheduler {
 public:
  // Starts a round if one is due. Without `allows_overlap`, it waits for the preceding one's
  // commit.
  void advance_rounds(uint64_t last_index, uint64_t commit_index, bool allows_overlap,
                      TimePoint now) {
    due_time_ = kNoDeadline;
    if (last_index == last_index_) return;
    if (commit_index >= last_index_) {
      due_time_ = entry_count_ >= kMinBusyEntryCount ? start_time_ + kMinBusyInterval : now;
    } else if (allows_overlap) {
      // Aligned to the clock, so that the groups of a node share messages and syncs.
      const TimePoint earliest_time = start_time_ + kMinBusyInterval;
      due_time_ =
          earliest_time - earliest_time.time_since_epoch() % kOverlapInterval + kOverlapInterval;
    }
    if (now < due_time_) return;
    entry_count_ = last_index - last_index_;
    last_index_ = last_index;
    start_time_ = now;
    due_time_ = kNoDeadline;
  }

  // The last entry of the latest round.
  uint64_t get_last_index() const { return last_index_; }
  // When advance_rounds() must be called at the latest.
  TimePoint get_due_time() const { return due_time_; }

 private:
  // Rounds of this length sustain the minimum interval from about 4,000 entries per second.
  static constexpr uint64_t kMinBusyEntryCount = 4;
  static constexpr Duration kMinBusyInterval = 1ms;
  static constexpr Duration kOverlapInterval = 2500us;

  uint64_t last_index_ = 0;
  uint64_t entry_count_ = 0;
  TimePoint start_time_;
  TimePoint due_time_ = kNoDeadline;
};

}  // namespace quorumfs::raft
