#pragma once

#include <algorithm>
#include <cstdint>

#include "common/time.h"

namespace quorumfs {

// A link or a disk: it serves one operation at a time, in arrival order. It is unlimited by
// default.
class SimulatedResource {
 public:
  struct Limits {
    Duration operation_duration{0};
    // 0 is unlimited.
    double bytes_per_second = 0;
  };

  void set_limits(Limits limits) { limits_ = limits; }

  // Returns the time from `now` until an operation on `byte_count` bytes has been served.
  Duration enqueue_operation(TimePoint now, uint64_t byte_count) {
    Duration duration = limits_.operation_duration;
    if (limits_.bytes_per_second > 0) {
      duration += from_seconds(static_cast<double>(byte_count) / limits_.bytes_per_second);
    } else if (duration == 0s) {
      return 0s;
    }
    queue_end_time_ = std::max(queue_end_time_, now) + duration;
    return queue_end_time_ - now;
  }

 private:
  Limits limits_;
  TimePoint queue_end_time_;
};

}  // namespace quorumfs
