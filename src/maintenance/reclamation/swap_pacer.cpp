#include "maintenance/reclamation/swap_pacer.h"

#include <algorithm>

namespace quorumfs {
namespace {

constexpr Duration kMinSampleInterval = 1s;
// A timer that fires late by up to this much does not lower the rate.
constexpr Duration kMaxTimerLag = 5ms;
// The excess over 1 covers the time between passes.
constexpr double kSwappedPerNewExtent = 1.5;
// At this rate, extents that are not small reach the default `compaction_bytes_per_second`.
constexpr double kMinExtraExtentsPerSecond = 256;
// Without commits. It is above what the default `compaction_bytes_per_second` allows.
constexpr double kIdleExtentsPerSecond = 16384;
constexpr double kCommitsPerSecondThatHalveIdleRate = 20;
constexpr double kTimedOutPassesThatDoubleRate = 30;

}  // namespace

SwapPacer::SwapPacer(Runtime& runtime, const Partition& partition)
    : runtime_(runtime),
      partition_(partition),
      sample_time_(runtime.get_time()),
      sampled_commit_count_(partition.get_applied_commit_count()),
      sampled_small_extent_count_(partition.get_applied_small_extent_count()) {}

Task<void> SwapPacer::wait_for_turn(int extent_count, const std::function<bool()>& is_paced) {
  if (!is_paced()) co_return;
  const auto permit = co_await turn_mutex_.acquire();
  if (!is_paced()) co_return;
  co_await runtime_.sleep_until(next_turn_time_);
  sample_load();
  next_turn_time_ = std::max(next_turn_time_, runtime_.get_time() - kMaxTimerLag) +
                    from_seconds(extent_count / get_extents_per_second());
}

void SwapPacer::sample_load() {
  const TimePoint now = runtime_.get_time();
  if (now - sample_time_ < kMinSampleInterval) return;
  const double seconds = to_seconds(now - std::exchange(sample_time_, now));
  const auto sample_rate = [&](uint64_t count, uint64_t& sampled_count) {
    return static_cast<double>(count - std::exchange(sampled_count, count)) / seconds;
  };
  commits_per_second_ = sample_rate(partition_.get_applied_commit_count(), sampled_commit_count_);
  small_extents_per_second_ =
      sample_rate(partition_.get_applied_small_extent_count(), sampled_small_extent_count_);
}

double SwapPacer::get_extents_per_second() const {
  const double idle_rate =
      kIdleExtentsPerSecond / (1 + commits_per_second_ / kCommitsPerSecondThatHalveIdleRate);
  return (kSwappedPerNewExtent * small_extents_per_second_ +
          std::max(kMinExtraExtentsPerSecond, idle_rate)) *
         (1 + timed_out_pass_count_ / kTimedOutPassesThatDoubleRate);
}

}  // namespace quorumfs
