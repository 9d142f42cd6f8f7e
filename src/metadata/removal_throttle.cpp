#include "metadata/removal_throttle.h"

#include <algorithm>

namespace quorumfs {
namespace {

// Bounds the work of a bulk delete that can precede a commit in the log.
constexpr uint64_t kMaxConcurrentRemovalCount = 16;
// Removals are not delayed until this many have exceeded the rate.
constexpr int kBurstRemovalCount = 500;
// The rate applies for this long after a commit.
constexpr Duration kCommitActivityPeriod = 20ms;

}  // namespace

RemovalThrottle::RemovalThrottle(Runtime& runtime, uint64_t removals_per_second)
    : runtime_(runtime),
      rate_limiter_(static_cast<double>(removals_per_second), kBurstRemovalCount),
      slots_(kMaxConcurrentRemovalCount) {}

Task<std::optional<Semaphore::Permit>> RemovalThrottle::admit_removal(int entry_count,
                                                                      Deadline deadline) {
  std::optional<Semaphore::Permit> slot = co_await slots_.acquire(1, deadline);
  const TimePoint now = runtime_.get_time();
  if (!slot || now > last_commit_time_ + kCommitActivityPeriod) co_return slot;
  if (rate_limiter_.get_available_time(now) > std::max(now, deadline)) co_return std::nullopt;
  const TimePoint start_time = rate_limiter_.reserve_tokens(now, entry_count);
  if (start_time > now) co_await runtime_.sleep_until(start_time);
  co_return slot;
}

}  // namespace quorumfs
