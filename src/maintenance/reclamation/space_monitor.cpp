#include "maintenance/reclamation/space_monitor.h"

namespace quorumfs {

namespace {
constexpr uint64_t kLowSpacePercent = 15;
constexpr Duration kLowSpaceHoldTime = 1min;
// The default commit grace period then still exceeds the 5 s in which clients rotate segments.
constexpr int kLowSpaceDelayDivisor = 10;
}  // namespace

SpaceMonitor::SpaceMonitor(Runtime& runtime, ClusterView& view)
    : runtime_(runtime), view_(view), tasks_(runtime) {
  tasks_.spawn(watch_map());
}

Duration SpaceMonitor::scale_delay(Duration delay) const {
  return is_space_low() ? delay / kLowSpaceDelayDivisor : delay;
}

Task<void> SpaceMonitor::sleep_for_scaled_delay(Duration delay) {
  const TimePoint start_time = runtime_.get_time();
  if (co_await space_became_low_.wait_until([&] { return is_space_low(); }, start_time + delay)) {
    co_await runtime_.sleep_until(start_time + scale_delay(delay));
  }
}

Task<void> SpaceMonitor::watch_map() {
  while (true) {
    space_ = estimate_cluster_space(*view_.get_map());
    if (space_.writable_bytes < space_.capacity_bytes / 100 * kLowSpacePercent) {
      low_space_end_time_ = kNoDeadline;
      space_became_low_.notify_all();
    } else if (low_space_end_time_ == kNoDeadline) {
      low_space_end_time_ = runtime_.get_time() + kLowSpaceHoldTime;
    }
    co_await view_.get_change_queue().wait();
  }
}

}  // namespace quorumfs
