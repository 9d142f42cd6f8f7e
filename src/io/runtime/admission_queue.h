#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <optional>

#include "io/runtime/runtime.h"

namespace quorumfs {

// Admits work to an event loop, for one time slice in each iteration. However much waits, the
// loop's other work is delayed by only that slice. Classes of work share it by weight, and the
// flows of a class take turns. A flow is in arrival order. It does no I/O.
class AdmissionQueue {
 public:
  class TurnAwaiter;
  struct FlowKey {
    uint64_t class_id = 0;
    uint64_t flow_id = 0;
    // The class's share of the items that run, relative to the other classes that wait.
    int class_weight = 1;
  };

  // The slices are an eighth as long while work waits in `preferred_queue`.
  explicit AdmissionQueue(Runtime& runtime, const AdmissionQueue* preferred_queue = nullptr)
      : runtime_(runtime), preferred_queue_(preferred_queue) {}

  // Runs `item` in a turn of `flow`, or at `deadline` if that is earlier. Does nothing if `item`
  // is scheduled already.
  void schedule_item(WorkItem& item, FlowKey flow, Deadline deadline = kNoDeadline);
  // Resumes with true in a turn of `flow`, or with false at `deadline`.
  TurnAwaiter wait_for_turn(FlowKey flow, Deadline deadline);
  // Returns when work had last been waiting without a break for kLongBacklog.
  TimePoint get_last_long_backlog_time() const { return last_long_backlog_time_; }
  // Counts the items that have run in a turn.
  uint64_t get_turn_count() const { return turn_count_; }

  static constexpr Duration kLongBacklog = 50ms;

 private:
  struct Flow : ListHook {
    uint64_t flow_id = 0;
    IntrusiveList<WorkItem> items;
  };

  struct WorkClass {
    // Returns null if no item waits.
    WorkItem* pop_item();

    // The class with the lowest `virtual_time` runs next, and then advances it by `stride`.
    uint64_t virtual_time = 0;
    uint64_t stride = 0;
    absl::node_hash_map<uint64_t, Flow> flows;
    // The flow at the front has the turn.
    IntrusiveList<Flow> turn_order;
  };

  bool is_empty() const { return !sole_flow_key_ && classes_.empty(); }
  Flow& get_or_insert_flow(FlowKey key);
  WorkItem* pop_sole_flow_item();
  WorkItem* pop_item();
  void run_time_slice();

  Runtime& runtime_;
  const AdmissionQueue* const preferred_queue_;
  // While all waiting items have one flow, they are here and need no allocation. `classes_` is
  // empty then.
  std::optional<FlowKey> sole_flow_key_;
  IntrusiveList<WorkItem> sole_flow_items_;
  std::map<uint64_t, WorkClass> classes_;
  // Of the item that ran last.
  uint64_t virtual_time_ = 0;
  uint64_t turn_count_ = 0;
  // The time by which earlier slices were exceeded. It shortens the following ones.
  Duration deficit_{0};
  TimePoint backlog_start_time_ = kNoDeadline;
  TimePoint last_long_backlog_time_ = TimePoint::min();
  Callback slice_callback_{[this] { run_time_slice(); }};
};

class AdmissionQueue::TurnAwaiter final : public WorkItem {
 public:
  TurnAwaiter(AdmissionQueue& queue, FlowKey flow, Deadline deadline)
      : queue_(queue), flow_(flow), deadline_(deadline) {}

  bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    handle_ = handle;
    Runtime::get_current().bind_work_item(*this);
    queue_.schedule_item(*this, flow_, deadline_);
  }
  bool await_resume() const { return queue_.runtime_.get_time() < deadline_; }
  void run() override { handle_.resume(); }

 private:
  AdmissionQueue& queue_;
  const FlowKey flow_;
  const Deadline deadline_;
  std::coroutine_handle<> handle_;
};

}  // namespace quorumfs
