#pragma once

#include "common/ids.h"
#include "common/range_set.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// The requests that wait for a flock or fcntl lock of one partition. A change resumes only those
// whose range it overlaps, because each of them then searches all locks of its inode.
class FileLockWaiters {
 public:
  // Resumes when a lock in `range` may have been released, or at `deadline`.
  Task<void> wait_for_change(InodeId inode_id, Range range, Deadline deadline) {
    Waiter waiter;
    waiter.inode_id = inode_id;
    waiter.range = range;
    waiters_.push_back(waiter);
    co_await waiter.changed.wait(deadline);
  }

  void notify_range(InodeId inode_id, Range range) {
    for (Waiter& waiter : waiters_) {
      if (waiter.inode_id == inode_id && waiter.range.begin < range.end &&
          range.begin < waiter.range.end) {
        waiter.changed.notify_all();
      }
    }
  }

  void notify_all() {
    for (Waiter& waiter : waiters_) waiter.changed.notify_all();
  }

 private:
  struct Waiter : ListHook {
    InodeId inode_id = 0;
    Range range;
    WaitQueue changed;
  };

  IntrusiveList<Waiter> waiters_;
};

}  // namespace quorumfs
