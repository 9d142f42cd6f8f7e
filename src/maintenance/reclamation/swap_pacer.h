#pragma once

#include <functional>

#include "io/runtime/sync.h"
#include "metadata/state/partition.h"

namespace quorumfs {

// Spaces the swaps of one partition's leader. Every replica applies a swap between the clients'
// commits, so a burst of swaps delays those. See journal/decisions/merge-pacing.md.
class SwapPacer {
 public:
  // The most extents in a paced swap.
  static constexpr int kMaxExtentsPerSwap = 64;

  SwapPacer(Runtime& runtime, const Partition& partition);

  // Waits for the turn of a swap of `extent_count` extents, or until `is_paced` returns false.
  Task<void> wait_for_turn(int extent_count, const std::function<bool()>& is_paced);
  // Measures the partition's load since the last call, unless that was less than a second ago.
  void sample_load();
  // Raises the rate with each consecutive pass of merging that has reached its time limit.
  void record_merge_pass(bool has_timed_out) {
    timed_out_pass_count_ = has_timed_out ? timed_out_pass_count_ + 1 : 0;
  }
  double get_extents_per_second() const;

 private:
  Runtime& runtime_;
  const Partition& partition_;
  Semaphore turn_mutex_{1};
  TimePoint next_turn_time_;
  TimePoint sample_time_;
  uint64_t sampled_commit_count_;
  uint64_t sampled_small_extent_count_;
  double commits_per_second_ = 0;
  double small_extents_per_second_ = 0;
  int timed_out_pass_count_ = 0;
};

}  // namespace quorumfs
