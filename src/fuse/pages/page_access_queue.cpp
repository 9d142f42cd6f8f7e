#include "fuse/pages/page_access_queue.h"

#include <unistd.h>

#include <algorithm>

#include "io/runtime/task_scope.h"

namespace quorumfs {
namespace {

Range align_to_pages(Range range) {
  const uint64_t page_mask = getpagesize() - 1;
  const uint64_t end = std::min<uint64_t>(range.end, INT64_MAX & ~page_mask);
  return {std::min(range.begin, end) & ~page_mask, (end + page_mask) & ~page_mask};
}

bool has_overlap(Range first, Range second) {
  return first.begin < second.end && second.begin < first.end;
}

}  // namespace

PageAccessQueue::Access::Access(PageAccessQueue& queue, Kind kind, Range range)
    : queue_(queue),
      kind_(kind),
      pages_(align_to_pages(range)),
      position_(queue.accesses_.insert(queue.accesses_.end(), this)) {
  if (kind == Kind::kUrgentChange) queue.progressed_.notify_all();
  if (kind != Kind::kPageRead) return;
  // The request proves that the kernel has written and dropped any earlier copy of these pages.
  queue.cached_pages_.remove(pages_);
  queue.zeroed_ranges_.remove(pages_);
  queue.outdated_pages_.remove(pages_);
  queue.failed_pages_.remove(pages_);
  for (Access* other : queue.accesses_) other->pending_pages_.remove(pages_);
  queue.progressed_.notify_all();
}

PageAccessQueue::Access::~Access() {
  if (kind_ == Kind::kPageRead && has_started_) queue_.cached_pages_.add(pages_);
  queue_.accesses_.erase(position_);
  queue_.progressed_.notify_all();
}

Task<bool> PageAccessQueue::Access::wait_for_predecessors(Deadline deadline) {
  has_started_ = false;
  // A remote change may be waiting for a page read that now starts again.
  if (kind_ == Kind::kPageRead) queue_.progressed_.notify_all();
  has_started_ =
      co_await queue_.progressed_.wait_until([this] { return !has_predecessor(); }, deadline);
  co_return has_started_;
}

Task<Result<void>> PageAccessQueue::Access::run_page_write(Task<Result<void>> commit,
                                                           std::function<void()> send_reply) {
  TaskScope scope(Runtime::get_current());
  scope.spawn(reply_at_urgent_change(std::move(send_reply)));
  co_await wait_for_predecessors();
  // The commit's timeout must not discard stores that only the suspension has taken from the
  // kernel.
  co_await queue_.progressed_.wait_until([this] {
    return !queue_.is_waiting_for_leader() ||
           (early_reply_number_ != 0 && early_reply_number_ <= queue_.awaited_reply_count_);
  });
  co_return co_await commit;
}

Task<void> PageAccessQueue::Access::reply_at_urgent_change(std::function<void()> send_reply) {
  // Its pages need not overlap, because fsync(2) sends no page write until all earlier ones end.
  co_await queue_.progressed_.wait_until([this] {
    return queue_.are_reads_suspended_ ||
           std::ranges::count(queue_.accesses_, Kind::kUrgentChange, &Access::kind_) > 0;
  });
  early_reply_number_ = ++queue_.early_reply_count_;
  send_reply();
}

bool PageAccessQueue::Access::has_common_page(const Access& other) const {
  return has_overlap(pages_, other.pages_);
}

bool PageAccessQueue::Access::has_predecessor() const {
  if (kind_ == Kind::kPageRead && !has_started_ && queue_.is_waiting_for_leader()) return true;
  return std::any_of(queue_.accesses_.begin(), position_, [this](const Access* other) {
    if (!has_common_page(*other)) return false;
    if (other->kind_ == Kind::kPageWrite)
      return kind_ == Kind::kPageRead || kind_ == Kind::kPageWrite;
    if (kind_ == Kind::kPageWrite) return false;
    if (kind_ == Kind::kPageRead) return other->kind_ == Kind::kLocalChange;
    return other->kind_ == Kind::kPageRead && (kind_ == Kind::kLocalChange || other->has_started_);
  });
}

bool PageAccessQueue::may_have_pages(Range range) const {
  return !cached_pages_.get_intersection(range).empty() ||
         std::ranges::any_of(accesses_, [&](const Access* access) {
           return (access->kind_ == Kind::kPageRead || access->kind_ == Kind::kPageWrite) &&
                  has_overlap(access->pages_, range);
         });
}

bool PageAccessQueue::has_page_read() const {
  return std::ranges::count(accesses_, Kind::kPageRead, &Access::kind_) > 0;
}

bool PageAccessQueue::has_page_write(Range range) const {
  return std::ranges::any_of(accesses_, [&](const Access* access) {
    return access->kind_ == Kind::kPageWrite && has_overlap(access->pages_, range);
  });
}

Task<void> PageAccessQueue::wait_for_answered_writes(Range range) {
  const auto is_awaited = [range, reply_count = early_reply_count_](const Access* access) {
    return access->early_reply_number_ != 0 && access->early_reply_number_ <= reply_count &&
           has_overlap(access->pages_, range);
  };
  if (std::ranges::none_of(accesses_, is_awaited)) co_return;
  awaited_reply_count_ = early_reply_count_;
  progressed_.notify_all();
  co_await progressed_.wait_until([&] { return std::ranges::none_of(accesses_, is_awaited); });
}

Task<bool> PageAccessQueue::wait_for_deferred_commits(Range range, Deadline deadline) {
  return progressed_.wait_until(
      [this, range] { return !is_waiting_for_leader() || !has_page_write(range); }, deadline);
}

Task<bool> PageAccessQueue::wait_for_page_writes(Range range, Deadline deadline) {
  return progressed_.wait_until([this, range] { return !has_page_write(range); }, deadline);
}

void PageAccessQueue::set_reads_suspended(bool is_suspended) {
  if (std::exchange(are_reads_suspended_, is_suspended) == is_suspended) return;
  had_pages_at_suspension_ |= is_suspended && !cached_pages_.empty();
  is_client_refused_ = false;
  progressed_.notify_all();
}

void PageAccessQueue::record_client_refusal() {
  is_client_refused_ = true;
  progressed_.notify_all();
}

bool PageAccessQueue::has_blocked_page_read() const {
  return std::ranges::any_of(accesses_, [](const Access* access) {
    return access->kind_ == Kind::kPageRead && access->has_predecessor();
  });
}

void PageAccessQueue::record_end_of_file(uint64_t offset) {
  zeroed_ranges_.add({offset, align_to_pages({offset, offset}).end});
}

void PageAccessQueue::record_failed_pages(Range range) { failed_pages_.add(align_to_pages(range)); }

RangeSet PageAccessQueue::find_zeroed_ranges(uint64_t size) const {
  return zeroed_ranges_.get_intersection({0, size}).get_intersection(cached_pages_);
}

}  // namespace quorumfs
