#pragma once

#include <functional>

#include "io/disk/disk.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

// Finds a disk that hangs without an error. It measures for how long one operation has been the
// disk's oldest, which excludes the wait in a queue that moves, and any pause of the process.
class StallDetector {
 public:
  // Longer than the timeout and reset with which Linux recovers a SCSI or NVMe device.
  static constexpr Duration kTimeout = 1min;

  // `change_handler` is called whenever has_timed_out() changes.
  StallDetector(Runtime& runtime, const Disk& disk, std::function<void()> change_handler);

  // True from between 0.25 and 0.5 s, which precedes a client's move to a new segment.
  bool is_stalled() const { return stall_duration_ > Duration::zero(); }
  // True from kTimeout until the operation has ended.
  bool has_timed_out() const { return stall_duration_ >= kTimeout; }

 private:
  Task<void> sample_operations();

  Runtime& runtime_;
  const Disk& disk_;
  std::function<void()> change_handler_;
  std::optional<uint64_t> operation_id_;
  Duration stall_duration_{0};
  TaskScope tasks_;
};

}  // namespace quorumfs
