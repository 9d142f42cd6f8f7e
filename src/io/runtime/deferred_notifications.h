#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

namespace quorumfs {

class WaitQueue;

// Lets a function that notifies WaitQueues run on another thread than their Runtime.
class DeferredNotifications {
 public:
  // Calls `function`, and only records the queues that it notifies. They must outlive
  // deliver_notifications(), and their waiters must tolerate a spurious notification.
  void run_function(absl::FunctionRef<void()> function);
  // Notifies all waiters of the recorded queues. Call it in their Runtime.
  void deliver_notifications();

  // For WaitQueue. Returns false unless this thread is inside run_function().
  static bool try_defer(WaitQueue& queue);

 private:
  std::vector<WaitQueue*> queues_;
};

}  // namespace quorumfs
