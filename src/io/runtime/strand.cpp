#include "io/runtime/strand.h"

#include "common/check.h"

namespace quorumfs {

Strand::Strand(Runtime& parent, std::function<void()> unblock_handler)
    : Runtime(&parent),
      parent_(parent),
      unblock_handler_(std::move(unblock_handler)),
      fiber_([this] {
        for (; !is_stopping_; fiber_.suspend_execution()) run_waiting_items();
      }) {}

Strand::~Strand() {
  QFS_CHECK(!is_busy_);
  is_stopping_ = true;
  fiber_.resume_execution();
}

void Strand::run_work_item(WorkItem& item) {
  item.cancel();
  waiting_items_.push_back(item);
  if (!is_busy_) resume_fiber();
}

void Strand::resume_fiber() {
  resume_callback_.cancel();
  const CurrentGuard guard(*this);
  const WorkSourceGuard source_guard(get_work_source());
  fiber_.resume_execution();
}

void Strand::run_waiting_items() {
  is_busy_ = true;
  while (!waiting_items_.empty() && !is_finishing_item_) {
    WorkItem& item = waiting_items_.front();
    item.cancel();
    item.run_with_source();
    if (std::exchange(has_item_blocked_, false)) unblock_handler_();
  }
  is_busy_ = false;
}

bool Strand::block_on_task(Task<void> task) {
  if (!is_current() || is_finishing_item_) return false;
  const WorkSourceGuard source_guard(get_work_source());
  has_item_blocked_ = true;
  block_start_time_ = get_time();
  blocking_task_.spawn(unblock_after_task(std::move(task)));
  fiber_.suspend_execution();
  block_start_time_.reset();
  return !is_finishing_item_;
}

Task<void> Strand::unblock_after_task(Task<void> task) {
  co_await task;
  parent_.schedule(resume_callback_);
}

void Strand::finish_blocked_item() {
  if (!is_blocked()) return;
  blocking_task_.cancel_all();
  is_finishing_item_ = true;
  resume_fiber();
  is_finishing_item_ = false;
  parent_.schedule(resume_callback_);
}

}  // namespace quorumfs
