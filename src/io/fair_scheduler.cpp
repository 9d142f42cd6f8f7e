#include "io/fair_scheduler.h"

namespace quorumfs {
namespace {

constexpr Duration kTimeSlice = 1ms;
// The entries of one turn tend to finish together, and their output then shares a system call.
constexpr int kTurnLength = 8;

}  // namespace

FairScheduler::FairScheduler(Runtime& runtime) : runtime_(runtime), queue_(kTurnLength) {}

FairScheduler::TurnAwaiter FairScheduler::wait_for_turn(uint64_t flow_id, Deadline deadline) {
  return {*this, flow_id, deadline};
}

void FairScheduler::schedule_entry(uint64_t flow_id, AdmissionQueue::Entry& entry) {
  if (entry.is_scheduled()) return;
  queue_.push_entry(flow_id, entry);
  if (!slice_callback_.is_scheduled()) runtime_.schedule(slice_callback_);
}

void FairScheduler::run_time_slice() {
  const TimePoint start_time = runtime_.get_time();
  // A timer runs in the next iteration at the earliest, after the loop has read its input.
  runtime_.schedule_at(slice_callback_, start_time);
  for (TimePoint now = start_time; now < start_time + kTimeSlice; now = runtime_.get_time()) {
    AdmissionQueue::Entry* entry = queue_.pop_entry(now);
    if (entry == nullptr) return slice_callback_.cancel();
    runtime_.run_work_item(*entry);
  }
}

}  // namespace quorumfs
