#pragma once

#include <fuse_lowlevel.h>

#include "fuse/pages/page_access_queue.h"
#include "io/runtime/blocking_pool.h"

namespace quorumfs {

class KernelSession;

// Makes the kernel write and drop a range of a file's pages, with FUSE_NOTIFY_INVAL_INODE.
class PageInvalidator {
 public:
  PageInvalidator(EventLoop& loop, KernelSession& session)
      : loop_(loop), session_(session), threads_(loop, kMaxThreadCount) {}

  // Waits for the predecessors of `change`, and until the kernel has written and dropped the pages
  // in its range. Errors: kUnavailable if `deadline` passed first.
  Task<Result<void>> invalidate_pages(fuse_ino_t node_id, PageAccessQueue::Access& change,
                                      Deadline deadline = kNoDeadline);

 private:
  static constexpr size_t kMaxThreadCount = 64;

  Task<void> send_notifications(fuse_ino_t node_id, PageAccessQueue::Access& change,
                                RangeSet pages);

  EventLoop& loop_;
  KernelSession& session_;
  BlockingPool threads_;
};

}  // namespace quorumfs
