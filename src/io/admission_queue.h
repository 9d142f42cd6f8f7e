#pragma once

#include <absl/container/node_hash_map.h>

#include "io/runtime.h"

namespace quorumfs {

// Admits work to an event loop, for one time slice in each iteration. However much waits, the
// loop's other work is delayed by only that slice. Classes of work take turns, and so do the flows
// within each class. A flow is in arrival order. It does no I/O.
class AdmissionQueue {
 public:
  class TurnAwaiter;
  struct FlowKey {
    uint64_t class_id = 0;
    uint64_t flow_id = 0;
    // Multiplies the length of the class's turns.
    int class_weight = 1;
  };

  explicit AdmissionQueue(Runtime& runtime) : runtime_(runtime) {}

  // Runs `item` in a turn of `flow`, or at `deadline` if that is earlier. Does nothing if `item`
  // is scheduled already.
  void schedule_item(WorkItem& item, FlowKey flow, Deadline deadline = kNoDeadline);
  // Resumes with true in a turn of `flow`, or with false at `deadline`.
  TurnAwaiter wait_for_turn(FlowKey flow, Deadline deadline);
  // Returns when work had last been waiting without a break for kLongBacklog.
  TimePoint get_last_long_backlog_time() const { return last_long_backlog_time_; }

  static constexpr Duration kLongBacklog = 50ms;

 private:
  struct Flow {
    bool is_empty() const { return items.empty(); }
    WorkItem* pop_item();

    IntrusiveList<WorkItem> items;
  };

  template <typename Queue>
  class RoundRobin {
   public:
    // Adds the queue if it is absent.
    Queue& get_queue(uint64_t queue_id, int weight);
    bool is_empty() const { return turn_order_.empty(); }
    // Returns null if no item waits.
    WorkItem* pop_item();

   private:
    struct Member : ListHook {
      uint64_t queue_id = 0;
      uint64_t turn_length = 0;
      uint64_t served_count = 0;
      Queue queue;
    };

    absl::node_hash_map<uint64_t, Member> members_;
    // The member at the front has the turn.
    IntrusiveList<Member> turn_order_;
  };

  void run_time_slice();

  Runtime& runtime_;
  RoundRobin<RoundRobin<Flow>> classes_;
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
