#pragma once

#include <list>

#include "common/range_set.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// Records which pages of one file the kernel may have cached, and orders the requests on them.
//
// Invariant: while this mount commits a write or hole punch, the kernel has no up-to-date page that
// overlaps its range. So no page write can undo the commit, and no store can precede it unnoticed.
class PageAccessQueue {
 public:
  enum class Kind { kPageRead, kPageWrite, kLocalChange, kRemoteChange };

  // A request in progress. `range` is extended to page boundaries.
  class Access {
   public:
    Access(PageAccessQueue& queue, Kind kind, Range range);
    Access(const Access&) = delete;
    ~Access();

    // A page read waits for the earlier local changes, and a local change for the earlier page
    // reads. A remote change waits only for the earlier page reads that have started to fetch data.
    // Returns false if `deadline` passed first.
    Task<bool> wait_for_predecessors(Deadline deadline = kNoDeadline);

   private:
    friend class PageAccessQueue;
    friend class PageInvalidator;

    PageAccessQueue& queue_;
    const Kind kind_;
    const Range pages_;
    const std::list<Access*>::iterator position_;
    bool has_started_ = false;
    // Of a change: the cached pages that are not yet known to be invalidated.
    RangeSet pending_pages_;
  };

  bool has_cached_pages(Range range) const { return cached_pages_.contains(range); }
  // Returns whether a page read holds the locks of its pages while it waits for a local change.
  bool has_waiting_page_read() const;

 private:
  friend class PageInvalidator;

  std::list<Access*> accesses_;
  WaitQueue progressed_;
  RangeSet cached_pages_;
};

}  // namespace quorumfs
