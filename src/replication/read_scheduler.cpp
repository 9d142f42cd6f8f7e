#include "replication/read_scheduler.h"

#include <algorithm>

namespace quorumfs {
namespace {

constexpr Duration kAdmissionPeriod = 100ms;
// Waiting reads get one slot for each such period. A reply takes less than half of it.
constexpr Duration kMaxSlotInterval = 50us;

}  // namespace

bool ReadScheduler::try_admit_witnessed_reader(uint64_t connection_id) {
  if (const TimePoint now = runtime_.get_time(); now >= admission_end_time_) {
    admission_end_time_ = now + kAdmissionPeriod;
    witnessed_connection_ids_.clear();
  }
  if (std::ranges::count(witnessed_connection_ids_, connection_id) > 0) return true;
  if (witnessed_connection_ids_.size() == kMaxWitnessedReaderCount) return false;
  witnessed_connection_ids_.push_back(connection_id);
  return true;
}

Task<void> ReadScheduler::wait_for_reply_slot(uint64_t connection_id) {
  if (max_replies_per_iteration_ == 0 || (waiters_.empty() && try_take_reply_slot(connection_id))) {
    co_return;
  }
  Waiter waiter;
  waiter.connection_id = connection_id;
  waiters_.push_back(waiter);
  co_await waiter.released.wait();
}

// The slots are renewed only after the last is taken, so a single client sets no timer.
bool ReadScheduler::try_take_reply_slot(uint64_t connection_id) {
  if (connection_id == last_connection_id_) return true;
  if (free_slot_count_ == 0) return false;
  last_connection_id_ = connection_id;
  if (--free_slot_count_ == 0) {
    exhaustion_time_ = runtime_.get_time();
    runtime_.schedule_at(iteration_callback_, exhaustion_time_);
  }
  return true;
}

void ReadScheduler::start_iteration() {
  free_slot_count_ = std::max<uint64_t>(
      max_replies_per_iteration_, (runtime_.get_time() - exhaustion_time_) / kMaxSlotInterval);
  while (!waiters_.empty() && try_take_reply_slot(waiters_.front().connection_id)) {
    waiters_.front().released.notify_one();
    waiters_.pop_front();
  }
  free_slot_count_ = std::min<uint64_t>(free_slot_count_, max_replies_per_iteration_);
}

}  // namespace quorumfs
