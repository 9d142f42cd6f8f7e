#pragma once

#include <list>

#include "common/range_set.h"
#include "io/sync.h"

namespace quorumfs {

// Keeps the page writes of one file's mappings from undoing the mount's direct writes.
//
// The kernel drops the pages of a direct write before and after it. A page that is faulted in
// between the two can lack the write, and a store makes the kernel write all of that page.
class PageAccessQueue {
 public:
  enum class Kind { kPageRead, kPageWrite, kDirectWrite };

  // An access in progress. A page read must not wait for a write without a deadline: it
  // holds the lock of its page, and the write can wait for an update that drops that page.
  class Access {
   public:
    Access(PageAccessQueue& queue, Kind kind, Range range);
    Access(const Access&) = delete;
    ~Access();

    // Waits for the earlier writes of the other kind that overlap this one.
    Task<void> wait_for_conflicts(Deadline deadline = kNoDeadline) const;
    // Marks this direct write's range in the page reads in progress and the waiting page writes.
    void supersede_page_accesses() const;
    const RangeSet& get_superseded_ranges() const { return superseded_ranges_; }

   private:
    PageAccessQueue& queue_;
    const Kind kind_;
    const Range range_;
    const std::list<Access*>::iterator position_;
    RangeSet superseded_ranges_;
  };

  // Call it before any wait: the kernel has the pages from the time of its request.
  void record_page_request(Range range);
  // Call it before the data is fetched.
  void record_page_read(Range range);
  void record_commit(Range range) { replaced_ranges_.add(read_pages_.get_intersection(range)); }
  // Only for requests whose successful reply follows, because the kernel drops only their pages.
  void record_direct_write(Range range);
  // Call it when the file can no longer have dirty pages.
  void clear_ranges() { read_pages_ = replaced_ranges_ = stale_ranges_ = {}; }
  bool has_read_pages(Range range) const { return !read_pages_.get_intersection(range).empty(); }
  // Returns whether `offset` is within a page that the kernel has read, and not at its start.
  bool divides_read_page(uint64_t offset) const;
  // Returns the parts of `ranges` that no direct write has replaced since their page was read.
  RangeSet remove_stale_ranges(const std::vector<Range>& ranges) const;

 private:
  std::list<Access*> accesses_;
  WaitQueue access_ended_;
  RangeSet read_pages_;
  // Committed after the read of their page. They become stale with the reply to their request.
  RangeSet replaced_ranges_;
  RangeSet stale_ranges_;
};

}  // namespace quorumfs
