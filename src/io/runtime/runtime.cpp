#include "io/runtime/runtime.h"

#include <utility>

#include "common/check.h"
#include "io/runtime/admission_queue.h"

namespace quorumfs {
namespace {
thread_local Runtime* current_runtime = nullptr;
}

Runtime::SharedState::SharedState(Runtime& root_runtime, uint64_t seed)
    : root(root_runtime),
      random_engine(seed),
      request_queue(std::make_unique<AdmissionQueue>(root)),
      input_queue(std::make_unique<AdmissionQueue>(root, request_queue.get())) {}

Runtime::Runtime(uint64_t seed) : shared_(std::make_shared<SharedState>(*this, seed)) {}

Runtime::Runtime(Runtime* parent) : shared_(parent->shared_) {}

Runtime::~Runtime() = default;

Runtime::CurrentGuard::CurrentGuard(Runtime& runtime)
    : previous_(std::exchange(current_runtime, &runtime)) {}

Runtime::CurrentGuard::~CurrentGuard() { current_runtime = previous_; }

// These two are not inlined, because a caller on a Fiber may change its thread between two calls.
[[gnu::noinline]] Runtime& Runtime::get_current() {
  QFS_CHECK(current_runtime != nullptr);
  return *current_runtime;
}

[[gnu::noinline]] bool Runtime::is_current() const { return current_runtime == this; }

void Runtime::bind_work_item(WorkItem& item) {
  if (this != &shared_->root) item.strand_ = this;
}

void Runtime::run_work_item(WorkItem& item) {
  if (item.strand_ == nullptr) return item.run_with_source();
  item.strand_->run_work_item(item);
}

Duration Runtime::add_jitter(Duration duration) {
  return duration / 2 + Duration(get_random_below(duration.count() + 1));
}

void Runtime::schedule(WorkItem& item) {
  item.cancel();
  bind_work_item(item);
  shared_->ready_items.push_back(item);
  notify_work_added(TimePoint::min());
}

void Runtime::schedule_at(WorkItem& item, TimePoint due_time) {
  item.cancel();
  item.due_time_ = due_time;
  bind_work_item(item);
  shared_->timers.insert(item);
  notify_work_added(due_time);
}

void Runtime::schedule_when_idle(WorkItem& item) {
  if (item.is_scheduled()) return;
  bind_work_item(item);
  shared_->idle_items.push_back(item);
  notify_work_added(TimePoint::min());
}

Runtime::SleepAwaiter Runtime::sleep_until(TimePoint due_time) { return {*this, due_time}; }

Runtime::SleepAwaiter Runtime::sleep_for(Duration duration) {
  return {*this, get_time() + duration};
}

Runtime::SleepAwaiter Runtime::yield() { return {*this, get_time()}; }

void Runtime::notify_work_added(TimePoint due_time) {
  if (!shared_->is_running_work && due_time != kNoDeadline) shared_->root.request_wakeup(due_time);
}

void Runtime::run_due_work() {
  const CurrentGuard guard(*this);
  shared_->is_running_work = true;
  const TimePoint now = get_time();
  while (!shared_->timers.empty() && shared_->timers.begin()->due_time_ <= now)
    schedule(*shared_->timers.begin());
  while (!shared_->ready_items.empty() || !shared_->idle_items.empty()) {
    WorkItem& item =
        shared_->ready_items.empty() ? shared_->idle_items.front() : shared_->ready_items.front();
    item.cancel();
    run_work_item(item);
  }
  shared_->is_running_work = false;
  if (!shared_->timers.empty()) notify_work_added(shared_->timers.begin()->due_time_);
}

}  // namespace quorumfs
