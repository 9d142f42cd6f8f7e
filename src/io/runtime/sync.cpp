#include "io/runtime/sync.h"

#include <absl/cleanup/cleanup.h>

#include "io/runtime/deferred_notifications.h"

namespace quorumfs {

void WaitQueue::Awaiter::await_suspend(std::coroutine_handle<> handle) {
  handle_ = handle;
  runtime_ = &Runtime::get_current();
  if (deadline_ != kNoDeadline) runtime_->schedule_at(*this, deadline_);
  queue_.waiters_.push_back(*this);
}

void WaitQueue::notify_one() {
  if (DeferredNotifications::try_defer(*this) || waiters_.empty()) return;
  auto& waiter = static_cast<Awaiter&>(waiters_.front());
  waiter.is_notified_ = true;
  waiter.runtime_->schedule(waiter);
}

void WaitQueue::notify_all() {
  if (DeferredNotifications::try_defer(*this)) return;
  while (!waiters_.empty()) notify_one();
}

std::optional<Semaphore::Permit> Semaphore::try_acquire(uint64_t units) {
  if (!requests_.empty() || units > available_units_) return std::nullopt;
  available_units_ -= units;
  return Permit(*this, units);
}

Task<std::optional<Semaphore::Permit>> Semaphore::acquire(uint64_t units, Deadline deadline) {
  if (std::optional<Permit> permit = try_acquire(units)) co_return permit;
  Request request;
  request.units = units;
  requests_.push_back(request);
  // A request that expires or is cancelled may have blocked smaller ones behind it.
  const absl::Cleanup withdraw_request = [&] {
    request.unlink();
    release(0);
  };
  co_await request.granted.wait(deadline);
  co_return std::move(request.permit);
}

void Semaphore::release(uint64_t units) {
  available_units_ += units;
  while (!requests_.empty() && requests_.front().units <= available_units_) {
    Request& request = requests_.front();
    requests_.pop_front();
    available_units_ -= request.units;
    request.permit.emplace(*this, request.units);
    request.granted.notify_one();
  }
}

}  // namespace quorumfs
