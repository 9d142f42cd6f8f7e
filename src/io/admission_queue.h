#pragma once

#include <absl/container/node_hash_map.h>

#include "io/runtime.h"

namespace quorumfs {

// Admits work to an event loop, for one time slice in each iteration. However much waits, the
// loop's other work is delayed by only that slice. Flows take turns, and each flow is in arrival
// order, so a flow that asks for little waits for at most one turn of the others. It does no I/O.
class AdmissionQueue {
 public:
  class TurnAwaiter;

  explicit AdmissionQueue(Runtime& runtime) : runtime_(runtime) {}

  // Runs `item` in a turn of `flow_id`, or at `deadline` if that is earlier. Does nothing if `item`
  // is scheduled already.
  void schedule_item(WorkItem& item, uint64_t flow_id, Deadline deadline = kNoDeadline);
  // Resumes with true in a turn of `flow_id`, or with false at `deadline`.
  TurnAwaiter wait_for_turn(uint64_t flow_id, Deadline deadline);

 private:
  struct Flow : ListHook {
    uint64_t flow_id = 0;
    IntrusiveList<WorkItem> items;
    int served_count = 0;
  };

  // Returns null if no item waits.
  WorkItem* pop_item();
  void run_time_slice();

  Runtime& runtime_;
  absl::node_hash_map<uint64_t, Flow> flows_;
  // The flow at the front has the turn.
  IntrusiveList<Flow> turn_order_;
  // The time by which earlier slices were exceeded. It shortens the following ones.
  Duration deficit_{0};
  Callback slice_callback_{[this] { run_time_slice(); }};
};

class AdmissionQueue::TurnAwaiter final : public WorkItem {
 public:
  TurnAwaiter(AdmissionQueue& queue, uint64_t flow_id, Deadline deadline)
      : queue_(queue), flow_id_(flow_id), deadline_(deadline) {}

  bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    handle_ = handle;
    queue_.schedule_item(*this, flow_id_, deadline_);
  }
  bool await_resume() const { return queue_.runtime_.get_time() < deadline_; }
  void run() override { handle_.resume(); }

 private:
  AdmissionQueue& queue_;
  const uint64_t flow_id_;
  const Deadline deadline_;
  std::coroutine_handle<> handle_;
};

}  // namespace quorumfs
