#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <coroutine>
#include <cstdint>
#include <functional>
#include <memory>
#include <random>

#include "common/metrics.h"
#include "common/time.h"
#include "io/runtime/work_source.h"

namespace quorumfs {

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
using ListHook = boost::intrusive::list_base_hook<AutoUnlink>;
template <typename Element>
using IntrusiveList = boost::intrusive::list<Element, boost::intrusive::constant_time_size<false>>;

class Runtime;

// Work that a Runtime runs later. Destroying it cancels it.
class WorkItem : public ListHook, public boost::intrusive::set_base_hook<AutoUnlink> {
 public:
  explicit WorkItem(WorkSource source = get_work_source()) : source_(source) {}
  WorkItem(const WorkItem&) = delete;
  WorkItem& operator=(const WorkItem&) = delete;
  virtual ~WorkItem() = default;

  virtual void run() = 0;
  // Calls run(), and attributes its time to the source of this item.
  void run_with_source() {
    const WorkSourceGuard guard(source_);
    run();
  }

  bool is_scheduled() const { return ListHook::is_linked() || set_base_hook::is_linked(); }
  void cancel() {
    ListHook::unlink();
    set_base_hook::unlink();
  }
  TimePoint get_due_time() const { return due_time_; }
  bool operator<(const WorkItem& other) const { return due_time_ < other.due_time_; }

 private:
  friend class Runtime;
  TimePoint due_time_;
  // Null unless the item belongs to a Strand.
  Runtime* strand_ = nullptr;
  const WorkSource source_;
};

// A WorkItem that calls a function.
class Callback final : public WorkItem {
 public:
  explicit Callback(std::function<void()> function, WorkSource source = WorkSource::kOther)
      : WorkItem(source), function_(std::move(function)) {}
  void run() override { function_(); }

 private:
  std::function<void()> function_;
};

class AdmissionQueue;

// The clock, random numbers and scheduler of one single-threaded event loop, real or simulated.
// Protocol code uses no other source of time, randomness or threads, and never iterates over a
// hash container where the order matters, so that a simulation is reproducible from its seed.
// A coroutine always resumes in the runtime in which it suspended. Not thread-safe.
class Runtime {
 public:
  class SleepAwaiter;

  explicit Runtime(uint64_t seed);
  virtual ~Runtime();

  // Returns the runtime whose work this thread is running.
  static Runtime& get_current();

  virtual TimePoint get_time() const = 0;
  // Nanoseconds since 1970. It can jump, so use it for timestamps only.
  virtual int64_t get_wall_time_ns() const = 0;

  uint64_t get_random() { return shared_->random_engine(); }
  // Returns a value in [0, bound).
  uint64_t get_random_below(uint64_t bound) { return get_random() % bound; }
  // Returns a duration in [duration / 2, duration * 3 / 2].
  Duration add_jitter(Duration duration);
  std::mt19937_64& get_random_engine() { return shared_->random_engine; }

  // For requests and background work, and for streams whose input may wait unread. Under load, the
  // first gets eight times as much time, because only this node can serve its requests.
  AdmissionQueue& get_request_queue() { return *shared_->request_queue; }
  AdmissionQueue& get_input_queue() { return *shared_->input_queue; }

  Metrics& get_metrics() { return shared_->metrics; }

  // Runs `item` after the work that is ready now. Replaces an earlier scheduling of `item`.
  void schedule(WorkItem& item);
  // Runs `item` at `due_time`. Replaces an earlier scheduling of `item`.
  void schedule_at(WorkItem& item, TimePoint due_time);
  // Runs `item` once no other work is ready, before the loop waits. This forms batches without
  // adding delay. Does nothing if `item` is scheduled already.
  void schedule_when_idle(WorkItem& item);
  // Runs `item` now, or once its Strand is free. A simulation adds its processor time.
  virtual void run_work_item(WorkItem& item);
  // If this is a Strand, makes `item` run in it from now on. Scheduling implies it.
  void bind_work_item(WorkItem& item);

  SleepAwaiter sleep_until(TimePoint due_time);
  SleepAwaiter sleep_for(Duration duration);
  // Lets pending I/O and timers run. Long computations await it between steps.
  SleepAwaiter yield();

 protected:
  // For a Strand, which shares the queues, random numbers and metrics of `parent`.
  explicit Runtime(Runtime* parent);

  bool is_current() const;

  // Makes a runtime the current one for the guard's lifetime.
  class CurrentGuard {
   public:
    explicit CurrentGuard(Runtime& runtime);
    ~CurrentGuard();

   private:
    Runtime* previous_;
  };

  // Asks the implementation to call run_due_work() at `due_time` or earlier. TimePoint::min()
  // means as soon as possible.
  virtual void request_wakeup(TimePoint due_time) = 0;
  // Runs expired timers, then ready and idle work until there is none.
  void run_due_work();

 private:
  struct SharedState {
    SharedState(Runtime& root_runtime, uint64_t seed);

    Runtime& root;
    IntrusiveList<WorkItem> ready_items;
    IntrusiveList<WorkItem> idle_items;
    boost::intrusive::multiset<WorkItem, boost::intrusive::constant_time_size<false>> timers;
    bool is_running_work = false;
    std::mt19937_64 random_engine;
    Metrics metrics;
    std::unique_ptr<AdmissionQueue> request_queue;
    std::unique_ptr<AdmissionQueue> input_queue;
  };

  void notify_work_added(TimePoint due_time);

  std::shared_ptr<SharedState> shared_;
};

class Runtime::SleepAwaiter final : public WorkItem {
 public:
  SleepAwaiter(Runtime& runtime, TimePoint wakeup_time)
      : runtime_(runtime), wakeup_time_(wakeup_time) {}

  bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> handle) {
    handle_ = handle;
    get_current().bind_work_item(*this);
    runtime_.schedule_at(*this, wakeup_time_);
  }
  void await_resume() const {}
  void run() override { handle_.resume(); }

 private:
  Runtime& runtime_;
  TimePoint wakeup_time_;
  std::coroutine_handle<> handle_;
};

}  // namespace quorumfs
