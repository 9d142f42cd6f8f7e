#include "io/runtime/admission_queue.h"

#include <algorithm>

namespace quorumfs {
namespace {

constexpr Duration kTimeSlice = 1ms;
constexpr Duration kYieldingTimeSlice = kTimeSlice / 8;
// A longer excess is probably time in which the process did not run.
constexpr Duration kMaxDeficit = 8 * kTimeSlice;
// Of a class with weight 1.
constexpr uint64_t kMaxStride = 1 << 10;

}  // namespace

WorkItem* AdmissionQueue::WorkClass::pop_item() {
  WorkItem* item = nullptr;
  // A flow is empty if its items were cancelled or have reached their deadlines.
  while (item == nullptr && !turn_order.empty()) {
    Flow& flow = turn_order.front();
    if (!flow.items.empty()) {
      item = &flow.items.front();
      item->cancel();
    }
    if (flow.items.empty()) {
      flows.erase(uint64_t{flow.flow_id});
    } else {
      flow.unlink();
      turn_order.push_back(flow);
    }
  }
  return item;
}

WorkItem* AdmissionQueue::pop_sole_flow_item() {
  virtual_time_ += kMaxStride / sole_flow_key_->class_weight;
  WorkItem* item = sole_flow_items_.empty() ? nullptr : &sole_flow_items_.front();
  if (item != nullptr) item->cancel();
  if (sole_flow_items_.empty()) sole_flow_key_.reset();
  return item;
}

WorkItem* AdmissionQueue::pop_item() {
  if (sole_flow_key_) return pop_sole_flow_item();
  WorkItem* item = nullptr;
  while (item == nullptr && !classes_.empty()) {
    const auto next = std::ranges::min_element(
        classes_, {}, [](const auto& entry) { return entry.second.virtual_time; });
    WorkClass& work_class = next->second;
    item = work_class.pop_item();
    virtual_time_ = work_class.virtual_time;
    work_class.virtual_time += work_class.stride;
    if (work_class.turn_order.empty()) classes_.erase(next);
  }
  return item;
}

AdmissionQueue::Flow& AdmissionQueue::get_or_insert_flow(FlowKey key) {
  WorkClass& work_class = classes_[key.class_id];
  if (work_class.stride == 0) {
    work_class.stride = kMaxStride / key.class_weight;
    work_class.virtual_time = virtual_time_ + work_class.stride;
  }
  Flow& flow = work_class.flows[key.flow_id];
  flow.flow_id = key.flow_id;
  if (!flow.is_linked()) work_class.turn_order.push_back(flow);
  return flow;
}

void AdmissionQueue::schedule_item(WorkItem& item, FlowKey flow, Deadline deadline) {
  if (item.is_scheduled()) return;
  if (deadline != kNoDeadline) runtime_.schedule_at(item, deadline);
  if (is_empty()) sole_flow_key_ = flow;
  if (sole_flow_key_ &&
      (sole_flow_key_->class_id != flow.class_id || sole_flow_key_->flow_id != flow.flow_id)) {
    get_or_insert_flow(*std::exchange(sole_flow_key_, std::nullopt)).items.swap(sole_flow_items_);
  }
  (sole_flow_key_ ? sole_flow_items_ : get_or_insert_flow(flow).items).push_back(item);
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
  const bool is_yielding = preferred_queue_ != nullptr && !preferred_queue_->is_empty();
  const TimePoint end_time =
      now + (is_yielding ? kYieldingTimeSlice : kTimeSlice) - std::exchange(deficit_, 0s);
  // A timer runs in the next iteration at the earliest, after the loop has polled for input.
  runtime_.schedule_at(slice_callback_, now);
  for (; now < end_time; now = runtime_.get_time()) {
    WorkItem* item = pop_item();
    if (item == nullptr) return slice_callback_.cancel();
    ++turn_count_;
    runtime_.run_work_item(*item);
  }
  deficit_ = std::min(now - end_time, kMaxDeficit);
}

}  // namespace quorumfs
