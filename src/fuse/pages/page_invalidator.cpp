#include "fuse/pages/page_invalidator.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <algorithm>

#include "fuse/kernel/kernel_session.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {
namespace {

template <typename Body>
struct Notification {
  fuse_out_header header;
  Body body;
};

Result<void> write_invalidations(int descriptor, fuse_ino_t node_id, const RangeSet& pages) {
  for (const Range& range : pages) {
    const Notification<fuse_notify_inval_inode_out> message{
        .header = {.len = sizeof message, .error = FUSE_NOTIFY_INVAL_INODE},
        .body = {.ino = node_id,
                 .off = static_cast<int64_t>(range.begin),
                 .len = static_cast<int64_t>(range.get_length())}};
    // ENOENT means that the kernel has no such inode.
    if (write(descriptor, &message, sizeof message) < 0 && errno != ENOENT) {
      return make_system_error(errno, "FUSE_NOTIFY_INVAL_INODE");
    }
  }
  return {};
}

}  // namespace

PageInvalidator::PageInvalidator(EventLoop& loop, KernelSession& session)
    : loop_(loop), session_(session), threads_(loop, kMaxThreadCount) {
  threads_.start_first_thread();
}

Task<Result<void>> PageInvalidator::invalidate_pages(fuse_ino_t node_id,
                                                     PageAccessQueue::Access& change) {
  PageAccessQueue& queue = change.queue_;
  co_await change.wait_for_predecessors();
  RangeSet& pending_pages = change.pending_pages_;
  pending_pages = queue.cached_pages_.get_intersection(change.pages_);
  Result<void> result;
  TaskScope notifications(loop_);
  while (!pending_pages.empty()) {
    const RangeSet notified_pages = pending_pages;
    notifications.spawn(send_notifications(node_id, change, notified_pages, result));
    // A notification can block on the lock of a page whose read waits for the change. The other
    // pages then need another notification.
    co_await queue.progressed_.wait_until([&] {
      return pending_pages.empty() || !result ||
             (pending_pages != notified_pages && queue.has_blocked_page_read());
    });
    if (!result) co_return result;
  }
  if (change.kind_ != PageAccessQueue::Kind::kLocalChange) co_return Result<void>{};
  // The kernel drops a page after an early reply, and before Linux 6.16 during any page write.
  co_await queue.progressed_.wait_until([&] {
    return std::ranges::none_of(queue.accesses_, [&](const PageAccessQueue::Access* other) {
      return other->kind_ == PageAccessQueue::Kind::kPageWrite && change.has_common_page(*other);
    });
  });
  co_return Result<void>{};
}

Task<Result<void>> PageInvalidator::invalidate_ranges(fuse_ino_t node_id, PageAccessQueue& queue,
                                                      RangeSet ranges, PageAccessQueue::Kind kind) {
  for (const Range& range : ranges) {
    PageAccessQueue::Access change(queue, kind, range);
    QFS_CO_RETURN_IF_ERROR(co_await invalidate_pages(node_id, change));
  }
  co_return Result<void>{};
}

Task<void> PageInvalidator::raise_size(fuse_ino_t node_id, uint64_t size) {
  const int descriptor = session_.get_device_descriptor();
  if (size == 0) co_return;
  co_await threads_.run_call([=] {
    raise_kernel_size(descriptor, node_id, size);
    return true;
  });
}

Task<void> PageInvalidator::send_notifications(fuse_ino_t node_id, PageAccessQueue::Access& change,
                                               RangeSet pages, Result<void>& result) {
  const auto write_messages = [descriptor = session_.get_device_descriptor(), node_id, pages] {
    return write_invalidations(descriptor, node_id, pages);
  };
  if (Result<void> written = co_await threads_.run_call(write_messages); !written) {
    result = std::move(written);
  } else {
    // A page that the kernel has read again meanwhile is no longer pending, and stays cached.
    change.queue_.cached_pages_.remove(change.pending_pages_.get_intersection(pages));
    change.pending_pages_.remove(pages);
  }
  change.queue_.progressed_.notify_all();
}

}  // namespace quorumfs
