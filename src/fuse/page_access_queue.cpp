#include "fuse/page_access_queue.h"

#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

namespace quorumfs {
namespace {

// Returns whether fuse_direct_io() is known to drop the pages after a write too.
bool has_invalidation_after_writes() {
  utsname system{};
  uname(&system);
  const auto is_at_least = [&](const char* release) {
    return strverscmp(system.release, release) >= 0;
  };
  return is_at_least("7.0") || (is_at_least("6.12.124") && !is_at_least("6.13"));
}

Range align_to_pages(Range range) {
  const uint64_t page_mask = getpagesize() - 1;
  return {range.begin & ~page_mask, (range.end + page_mask) & ~page_mask};
}

}  // namespace

PageAccessQueue::Access::Access(PageAccessQueue& queue, Kind kind, Range range)
    : queue_(queue),
      kind_(kind),
      range_(range),
      position_(queue.accesses_.insert(queue.accesses_.end(), this)) {}

PageAccessQueue::Access::~Access() {
  queue_.accesses_.erase(position_);
  queue_.access_ended_.notify_all();
}

Task<void> PageAccessQueue::Access::wait_for_conflicts(Deadline deadline) const {
  const auto is_conflict = [this](const Access* other) {
    return other->kind_ != kind_ && other->kind_ != Kind::kPageRead &&
           other->range_.begin < range_.end && range_.begin < other->range_.end;
  };
  while (std::any_of(queue_.accesses_.begin(), position_, is_conflict)) {
    if (!co_await queue_.access_ended_.wait(deadline)) break;
  }
}

void PageAccessQueue::Access::supersede_page_accesses() const {
  for (Access* other : queue_.accesses_) {
    other->superseded_ranges_.add(RangeSet(range_).get_intersection(other->range_));
  }
}

void PageAccessQueue::record_page_request(Range range) { read_pages_.add(align_to_pages(range)); }

void PageAccessQueue::record_page_read(Range range) {
  const Range pages = align_to_pages(range);
  stale_ranges_.remove(pages);
  replaced_ranges_.remove(pages);
  read_pages_.add(pages);
}

bool PageAccessQueue::divides_read_page(uint64_t offset) const {
  return offset % getpagesize() != 0 && read_pages_.contains({offset, offset + 1});
}

void PageAccessQueue::record_direct_write(Range range) {
  // Otherwise the page can outlast the write, and hold later stores to `range`.
  static const bool is_page_dropped = has_invalidation_after_writes();
  if (is_page_dropped) stale_ranges_.add(replaced_ranges_.get_intersection(range));
  replaced_ranges_.remove(range);
}

RangeSet PageAccessQueue::remove_stale_ranges(const std::vector<Range>& ranges) const {
  RangeSet result;
  for (const Range& range : ranges) {
    result.add(range);
    result.remove(stale_ranges_.get_intersection(range));
  }
  return result;
}

}  // namespace quorumfs
