#pragma once

#include <fuse_lowlevel.h>

#include "fuse/pages/page_access_queue.h"
#include "io/runtime/blocking_pool.h"

namespace quorumfs {

class KernelSession;

// Sends the notifications that wait for the locks of a file's pages, and so for this mount's own
// replies. They run on other threads, and continue if their task is cancelled.
class PageInvalidator {
 public:
  PageInvalidator(EventLoop& loop, KernelSession& session);

  // Waits for the predecessors of `change`, and until the kernel has written and dropped the pages
  // in its range. That can take as long as a page write. Errors: the connection has ended.
  Task<Result<void>> invalidate_pages(fuse_ino_t node_id, PageAccessQueue::Access& change);
  // The same for changes that are already committed.
  Task<Result<void>> invalidate_ranges(
      fuse_ino_t node_id, PageAccessQueue& queue, RangeSet ranges,
      PageAccessQueue::Kind kind = PageAccessQueue::Kind::kRemoteChange);
  // Raises the kernel's size to at least `size`, also while the kernel ignores attributes. The size
  // changes at once, but the task then waits for the lock of the last page.
  Task<void> raise_size(fuse_ino_t node_id, uint64_t size);
  bool is_idle() { return threads_.is_idle(); }

 private:
  static constexpr size_t kMaxThreadCount = 64;

  Task<void> send_notifications(fuse_ino_t node_id, PageAccessQueue::Access& change, RangeSet pages,
                                Result<void>& result);

  EventLoop& loop_;
  KernelSession& session_;
  BlockingPool threads_;
};

}  // namespace quorumfs
