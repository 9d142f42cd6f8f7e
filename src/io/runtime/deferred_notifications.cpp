#include "io/runtime/deferred_notifications.h"

#include <utility>

#include "io/runtime/sync.h"

namespace quorumfs {
namespace {
thread_local std::vector<WaitQueue*>* deferred_queues = nullptr;
}

void DeferredNotifications::run_function(absl::FunctionRef<void()> function) {
  deferred_queues = &queues_;
  function();
  deferred_queues = nullptr;
}

void DeferredNotifications::deliver_notifications() {
  for (WaitQueue* queue : std::exchange(queues_, {})) queue->notify_all();
}

// Not inlined, because a caller on a Fiber may change its thread between two calls.
[[gnu::noinline]] bool DeferredNotifications::try_defer(WaitQueue& queue) {
  if (deferred_queues == nullptr) return false;
  if (deferred_queues->empty() || deferred_queues->back() != &queue) {
    deferred_queues->push_back(&queue);
  }
  return true;
}

}  // namespace quorumfs
