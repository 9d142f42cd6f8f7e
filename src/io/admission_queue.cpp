#include "io/admission_queue.h"

namespace quorumfs {
namespace {

constexpr Duration kTimeSlice = 1ms;
// A longer excess is probably time in which the process did not run.
constexpr Duration kMaxDeficit = 16 * kTimeSlice;
// The items of one turn tend to finish together, and their output then shares a system call.
constexpr int kTurnLength = 8;

}  // namespace

void AdmissionQueue::schedule_item(WorkItem& item, uint64_t flow_id, Deadline deadline) {
  if (item.is_scheduled()) return;
  if (deadline != kNoDeadline) runtime_.schedule_at(item, deadline);
  Flow& flow = flows_[flow_id];
  flow.flow_id = flow_id;
  flow.items.push_back(item);
  if (!flow.is_linked()) turn_order_.push_back(flow);
  if (!slice_callback_.is_scheduled()) runtime_.schedule(slice_callback_);
}

AdmissionQueue::TurnAwaiter AdmissionQueue::wait_for_turn(uint64_t flow_id, Deadline deadline) {
  return {*this, flow_id, deadline};
}

WorkItem* AdmissionQueue::pop_item() {
  WorkItem* item = nullptr;
  while (item == nullptr && !turn_order_.empty()) {
    Flow& flow = turn_order_.front();
    if (!flow.items.empty()) {
      item = &flow.items.front();
      item->cancel();
    }
    if (flow.items.empty()) {
      flows_.erase(uint64_t{flow.flow_id});
    } else if (++flow.served_count % kTurnLength == 0) {
      flow.unlink();
      turn_order_.push_back(flow);
    }
  }
  return item;
}

void AdmissionQueue::run_time_slice() {
  TimePoint now = runtime_.get_time();
  const TimePoint end_time = now + kTimeSlice - std::exchange(deficit_, 0s);
  // A timer runs in the next iteration at the earliest, after the loop has polled for input.
  runtime_.schedule_at(slice_callback_, now);
  for (; now < end_time; now = runtime_.get_time()) {
    WorkItem* item = pop_item();
    if (item == nullptr) return slice_callback_.cancel();
    runtime_.run_work_item(*item);
  }
  deficit_ = std::min(now - end_time, kMaxDeficit);
}

}  // namespace quorumfs
