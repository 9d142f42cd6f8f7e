#pragma once

#include "io/admission_queue.h"

namespace quorumfs {

// Runs the entries of an AdmissionQueue for one time slice in each iteration of the event loop.
// However many wait, the loop's other work is delayed by only that slice.
class FairScheduler {
 public:
  class TurnAwaiter;

  explicit FairScheduler(Runtime& runtime);

  // Resumes in a turn of `flow_id`: with true, or with false if `deadline` has passed by then.
  TurnAwaiter wait_for_turn(uint64_t flow_id, Deadline deadline);
  // Does nothing if `entry` is waiting already.
  void schedule_entry(uint64_t flow_id, AdmissionQueue::Entry& entry);

 private:
  void run_time_slice();

  Runtime& runtime_;
  AdmissionQueue queue_;
  Callback slice_callback_{[this] { run_time_slice(); }};
};

class FairScheduler::TurnAwaiter final : public AdmissionQueue::Entry {
 public:
  TurnAwaiter(FairScheduler& scheduler, uint64_t flow_id, Deadline turn_deadline)
      : scheduler_(scheduler), flow_id_(flow_id) {
    deadline = turn_deadline;
  }

  bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    handle_ = handle;
    scheduler_.schedule_entry(flow_id_, *this);
  }
  bool await_resume() const { return scheduler_.runtime_.get_time() <= deadline; }
  void run() override { handle_.resume(); }

 private:
  FairScheduler& scheduler_;
  const uint64_t flow_id_;
  std::coroutine_handle<> handle_;
};

}  // namespace quorumfs
