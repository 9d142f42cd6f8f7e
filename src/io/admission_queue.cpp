#include "io/admission_queue.h"

namespace quorumfs {
namespace {

constexpr Duration kTimeSlice = 1ms;
// A longer excess is probably time in which the process did not run.
constexpr Duration kMaxDeficit = 8 * kTimeSlice;
// The items of one turn tend to finish together, and their output then shares a system call.
constexpr uint64_t kTurnLength = 8;

}  // namespace

WorkItem* AdmissionQueue::Flow::pop_item() {
  if (items.empty()) return nullptr;
  WorkItem& item = items.front();
  item.cancel();
  return &item;
}

template <typename Queue>
Queue& AdmissionQueue::RoundRobin<Queue>::get_queue(uint64_t queue_id, int weight) {
  Member& member = members_[queue_id];
  member.queue_id = queue_id;
  member.turn_length = kTurnLength * weight;
  if (!member.is_linked()) turn_order_.push_back(member);
  return member.queue;
}

template <typename Queue>
WorkItem* AdmissionQueue::RoundRobin<Queue>::pop_item() {
  WorkItem* item = nullptr;
  while (item == nullptr && !turn_order_.empty()) {
    Member& member = turn_order_.front();
    item = member.queue.pop_item();
    if (member.queue.is_empty()) {
      members_.erase(uint64_t{member.queue_id});
    } else if (++member.served_count % member.turn_length == 0) {
      member.unlink();
      turn_order_.push_back(member);
    }
  }
  return item;
}

void AdmissionQueue::schedule_item(WorkItem& item, FlowKey flow, Deadline deadline) {
  if (item.is_scheduled()) return;
  if (deadline != kNoDeadline) runtime_.schedule_at(item, deadline);
  classes_.get_queue(flow.class_id, flow.class_weight)
      .get_queue(flow.flow_id, 1)
      .items.push_back(item);
  if (slice_callback_.is_scheduled()) return;
  backlog_start_time_ = runtime_.get_time();
  runtime_.schedule(slice_callback_);
}

AdmissionQueue::TurnAwaiter AdmissionQueue::wait_for_turn(FlowKey flow, Deadline deadline) {
  return {*this, flow, deadline};
}

void AdmissionQueue::run_time_slice() {
  TimePoint now = runtime_.get_time();
  if (now - backlog_start_time_ >= kLongBacklog) last_long_backlog_time_ = now;
  const TimePoint end_time = now + kTimeSlice - std::exchange(deficit_, 0s);
  // A timer runs in the next iteration at the earliest, after the loop has polled for input.
  runtime_.schedule_at(slice_callback_, now);
  for (; now < end_time; now = runtime_.get_time()) {
    WorkItem* item = classes_.pop_item();
    if (item == nullptr) return slice_callback_.cancel();
    runtime_.run_work_item(*item);
  }
  deficit_ = std::min(now - end_time, kMaxDeficit);
}

}  // namespace quorumfs
