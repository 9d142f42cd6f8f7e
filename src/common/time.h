#pragma once

#include <chrono>
#include <ctime>

namespace quorumfs {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// A monotonic clock that, unlike std::chrono::steady_clock, counts the time for which the machine
// is suspended. A lease therefore expires during a suspension.
struct BootClock {
  using duration = Duration;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr clockid_t kId = CLOCK_BOOTTIME;

  static time_point now() {
    timespec time{};
    ::clock_gettime(kId, &time);
    return time_point(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }
};

// A reading of Runtime::get_time(). Comparable only within one process.
using TimePoint = BootClock::time_point;
using Deadline = TimePoint;

inline constexpr Deadline kNoDeadline = Deadline::max();

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace quorumfs
