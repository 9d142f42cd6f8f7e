#include "fuse/pages/page_access_queue.h"

#include <unistd.h>

#include <algorithm>

namespace quorumfs {
namespace {

Range align_to_pages(Range range) {
  const uint64_t page_mask = getpagesize() - 1;
  const uint64_t end = std::min<uint64_t>(range.end, INT64_MAX & ~page_mask);
  return {std::min(range.begin, end) & ~page_mask, (end + page_mask) & ~page_mask};
}

}  // namespace

PageAccessQueue::Access::Access(PageAccessQueue& queue, Kind kind, Range range)
    : queue_(queue),
      kind_(kind),
      pages_(align_to_pages(range)),
      position_(queue.accesses_.insert(queue.accesses_.end(), this)) {
  if (kind != Kind::kPageRead) return;
  // The request proves that the kernel has written and dropped any earlier copy of these pages.
  queue.cached_pages_.remove(pages_);
  for (Access* other : queue.accesses_) other->pending_pages_.remove(pages_);
  queue.progressed_.notify_all();
}

PageAccessQueue::Access::~Access() {
  if (kind_ == Kind::kPageRead && has_started_) queue_.cached_pages_.add(pages_);
  queue_.accesses_.erase(position_);
  queue_.progressed_.notify_all();
}

Task<bool> PageAccessQueue::Access::wait_for_predecessors(Deadline deadline) {
  const auto is_conflict = [this](const Access* other) {
    if (other->pages_.begin >= pages_.end || pages_.begin >= other->pages_.end) return false;
    if (kind_ == Kind::kPageRead) return other->kind_ == Kind::kLocalChange;
    return other->kind_ == Kind::kPageRead && (kind_ == Kind::kLocalChange || other->has_started_);
  };
  has_started_ = co_await queue_.progressed_.wait_until(
      [&] { return std::none_of(queue_.accesses_.begin(), position_, is_conflict); }, deadline);
  co_return has_started_;
}

bool PageAccessQueue::has_waiting_page_read() const {
  return std::ranges::any_of(accesses_, [](const Access* access) {
    return access->kind_ == Kind::kPageRead && !access->has_started_;
  });
}

}  // namespace quorumfs
