#include "fuse/writes/write_queue_tracker.h"

#include <utility>

namespace quorumfs {
namespace {

// A write that starts this soon after the end of another, or within half of the other's duration,
// may have waited for it. On a busy machine, the woken thread first waits for a core.
constexpr Duration kMaxWakeUpDuration = 20ms;

}  // namespace

std::optional<WriteQueueTracker::Queue> WriteQueueTracker::record_start(pid_t thread_id,
                                                                        TimePoint now,
                                                                        Duration min_age) {
  const pid_t previous_id = std::exchange(last_thread_id_, thread_id);
  const Duration previous_duration = recent_durations_[1];
  const bool follows_directly =
      previous_id != 0 &&
      now <= activity_time_ + std::max(kMaxWakeUpDuration, previous_duration / 2);
  std::optional<Queue> queue;
  if (!follows_directly) {
    queue_start_time_.reset();
  } else if (previous_id != thread_id) {
    queue = queue_start_time_ ? Queue{*queue_start_time_} : Queue{lock_time_, previous_id};
    queue_start_time_ = queue->start_time;
    if (now - queue->start_time < min_age) queue.reset();
  }
  lock_time_ =
      follows_directly && previous_id == thread_id ? activity_time_ - previous_duration : now;
  activity_time_ = now;
  ++running_count_;
  return queue;
}

void WriteQueueTracker::record_end(TimePoint start_time, TimePoint now) {
  --running_count_;
  activity_time_ = now;
  recent_durations_ = {recent_durations_[1], now - start_time};
}

}  // namespace quorumfs
