#include "fuse/kernel/stall_monitor.h"

namespace quorumfs {
namespace {

constexpr Duration kCheckInterval = 1s;

}  // namespace

void StallMonitor::start_pause_detection() { scope_.spawn(detect_pauses()); }

void StallMonitor::record_wait(TimePoint start_time) {
  const TimePoint now = runtime_.get_time();
  if (now - start_time >= kStallTimeout) breaker_.record_failure(now);
}

bool StallMonitor::follows_stall(TimePoint start_time) const {
  const TimePoint now = runtime_.get_time();
  // After a pause, a request can run before detect_pauses().
  return now - std::min(start_time, check_time_) >= kStallTimeout || breaker_.is_open(now);
}

Task<void> StallMonitor::detect_pauses() {
  while (true) {
    check_time_ = runtime_.get_time();
    co_await runtime_.sleep_for(kCheckInterval);
    record_wait(check_time_);
  }
}

}  // namespace quorumfs
