#pragma once

#include <chrono>

namespace quorumfs {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of Runtime::get_time(). Comparable only within one process.
using TimePoint = std::chrono::steady_clock::time_point;
using Deadline = TimePoint;

inline constexpr Deadline kNoDeadline = Deadline::max();

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace quorumfs
