#include "io/runtime.h"

#include <utility>

#include "common/check.h"
#include "io/admission_queue.h"

namespace quorumfs {
namespace {
thread_local Runtime* current_runtime = nullptr;
}

Runtime::Runtime(uint64_t seed)
    : random_engine_(seed),
      request_queue_(std::make_unique<AdmissionQueue>(*this)),
      input_queue_(std::make_unique<AdmissionQueue>(*this)) {}

Runtime::~Runtime() = default;

Runtime::CurrentGuard::CurrentGuard(Runtime& runtime)
    : previous_(std::exchange(current_runtime, &runtime)) {}

Runtime::CurrentGuard::~CurrentGuard() { current_runtime = previous_; }

Runtime& Runtime::get_current() {
  QFS_CHECK(current_runtime != nullptr);
  return *current_runtime;
}

Duration Runtime::add_jitter(Duration duration) {
  return duration / 2 + Duration(get_random_below(duration.count() + 1));
}

void Runtime::schedule(WorkItem& item) {
  item.cancel();
  ready_items_.push_back(item);
  notify_work_added(TimePoint::min());
}

void Runtime::schedule_at(WorkItem& item, TimePoint due_time) {
  item.cancel();
  item.due_time_ = due_time;
  timers_.insert(item);
  notify_work_added(due_time);
}

void Runtime::schedule_when_idle(WorkItem& item) {
  if (item.is_scheduled()) return;
  idle_items_.push_back(item);
  notify_work_added(TimePoint::min());
}

Runtime::SleepAwaiter Runtime::sleep_until(TimePoint due_time) { return {*this, due_time}; }

Runtime::SleepAwaiter Runtime::sleep_for(Duration duration) {
  return {*this, get_time() + duration};
}

Runtime::SleepAwaiter Runtime::yield() { return {*this, get_time()}; }

void Runtime::notify_work_added(TimePoint due_time) {
  if (!is_running_work_ && due_time != kNoDeadline) request_wakeup(due_time);
}

void Runtime::run_due_work() {
  const CurrentGuard guard(*this);
  is_running_work_ = true;
  const TimePoint now = get_time();
  while (!timers_.empty() && timers_.begin()->due_time_ <= now) schedule(*timers_.begin());
  while (!ready_items_.empty() || !idle_items_.empty()) {
    WorkItem& item = ready_items_.empty() ? idle_items_.front() : ready_items_.front();
    item.cancel();
    run_work_item(item);
  }
  is_running_work_ = false;
  if (!timers_.empty()) notify_work_added(timers_.begin()->due_time_);
}

}  // namespace quorumfs
