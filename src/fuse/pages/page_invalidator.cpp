#include "fuse/pages/page_invalidator.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <algorithm>

#include "fuse/kernel/kernel_session.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {
namespace {

// A notification can block on the lock of a page whose read waits for the change. The other pages
// then need another notification.
constexpr Duration kNotificationRetryInterval = 1ms;

struct InvalidationMessage {
  fuse_out_header header;
  fuse_notify_inval_inode_out body;
};

// Returns false if a notification failed. ENOENT means that the kernel has no such inode.
bool write_notifications(int descriptor, fuse_ino_t node_id, const RangeSet& pages) {
  return std::ranges::all_of(pages, [&](const Range& range) {
    const InvalidationMessage message{
        .header = {.len = sizeof message, .error = FUSE_NOTIFY_INVAL_INODE},
        .body = {.ino = node_id,
                 .off = static_cast<int64_t>(range.begin),
                 .len = static_cast<int64_t>(range.get_length())}};
    return write(descriptor, &message, sizeof message) > 0 || errno == ENOENT;
  });
}

}  // namespace

Task<Result<void>> PageInvalidator::invalidate_pages(fuse_ino_t node_id,
                                                     PageAccessQueue::Access& change,
                                                     Deadline deadline) {
  PageAccessQueue& queue = change.queue_;
  const auto make_timeout_error = [&] {
    return make_error(ErrorCode::kUnavailable, "timeout invalidating the pages in [{}, {})",
                      change.pages_.begin, change.pages_.end);
  };
  if (!co_await change.wait_for_predecessors(deadline)) co_return make_timeout_error();
  change.pending_pages_ = queue.cached_pages_.get_intersection(change.pages_);
  TaskScope notifications(loop_);
  for (RangeSet notified_pages; !change.pending_pages_.empty();) {
    if (loop_.get_time() >= deadline) co_return make_timeout_error();
    if (notified_pages != change.pending_pages_) {
      notified_pages = change.pending_pages_;
      notifications.spawn(send_notifications(node_id, change, notified_pages));
    }
    co_await queue.progressed_.wait_until([&] { return change.pending_pages_.empty(); },
                                          loop_.get_time() + kNotificationRetryInterval);
  }
  // Before Linux 6.16, the kernel can drop a page while a temporary copy of it is being written.
  const auto is_page_write = [&](const PageAccessQueue::Access* other) {
    return other->kind_ == PageAccessQueue::Kind::kPageWrite &&
           other->pages_.begin < change.pages_.end && change.pages_.begin < other->pages_.end;
  };
  if (change.kind_ == PageAccessQueue::Kind::kLocalChange &&
      !co_await queue.progressed_.wait_until(
          [&] { return std::ranges::none_of(queue.accesses_, is_page_write); }, deadline)) {
    co_return make_timeout_error();
  }
  co_return Result<void>{};
}

Task<void> PageInvalidator::send_notifications(fuse_ino_t node_id, PageAccessQueue::Access& change,
                                               RangeSet pages) {
  const int descriptor = session_.get_device_descriptor();
  if (!co_await threads_.run_call(
          [=] { return write_notifications(descriptor, node_id, pages); })) {
    co_return;
  }
  // A page that the kernel has read again meanwhile is no longer pending, and stays cached.
  change.queue_.cached_pages_.remove(change.pending_pages_.get_intersection(pages));
  change.pending_pages_.remove(pages);
  change.queue_.progressed_.notify_all();
}

}  // namespace quorumfs
