#pragma once

#include <sys/types.h>

#include <algorithm>
#include <array>
#include <optional>

#include "common/time.h"

namespace quorumfs {

// Infers from the times of one file's writes since when other calls may have waited for it in the
// kernel. No call has waited for longer than the file has been written without a gap.
class WriteQueueTracker {
 public:
  struct Queue {
    // The earliest time at which a waiting call may have begun.
    TimePoint start_time;
    // A thread that was writing until now, and so was not waiting, or 0.
    pid_t holder_id = 0;
  };

  // Returns the queue if the write has directly followed that of another thread, and such writes
  // have lasted for `min_age` since the last gap or call of forget_queue().
  std::optional<Queue> record_start(pid_t thread_id, TimePoint now, Duration min_age);
  void record_end(TimePoint start_time, TimePoint now);
  // Call it when a search has listed the file's waiters.
  void forget_queue() { queue_start_time_.reset(); }

  pid_t get_last_thread_id() const { return last_thread_id_; }
  // One slow write, as in a failover, says little about the next.
  Duration get_expected_duration() const { return std::ranges::min(recent_durations_); }
  bool is_idle_since(TimePoint time) const { return running_count_ == 0 && activity_time_ <= time; }

 private:
  int running_count_ = 0;
  pid_t last_thread_id_ = 0;
  // Of the last start or end of a write.
  TimePoint activity_time_;
  // The start of the last write, or of the one before if its thread has kept the kernel's lock
  // for both. The kernel hands the lock to a waiter after that waiter has missed it once.
  TimePoint lock_time_;
  std::optional<TimePoint> queue_start_time_;
  std::array<Duration, 2> recent_durations_{};
};

}  // namespace quorumfs
