#pragma once

#include <functional>
#include <list>
#include <tuple>

#include "common/range_set.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// Records which pages of one file the kernel may have cached, and orders the requests on them.
//
// Invariant: while this mount commits a write or hole punch, the kernel has no up-to-date page that
// overlaps its range. So no page write can undo the commit, and no store can precede it unnoticed.
class PageAccessQueue {
 public:
  // kUrgentChange is a remote change that cannot wait for commits. While one exists, page writes
  // are answered before their commit, so that the kernel can drop their pages.
  enum class Kind { kPageRead, kPageWrite, kLocalChange, kRemoteChange, kUrgentChange };

  // A request in progress. `range` is extended to page boundaries.
  class Access {
   public:
    Access(PageAccessQueue& queue, Kind kind, Range range);
    Access(const Access&) = delete;
    ~Access();

    // A page read waits for the earlier local changes and page writes, a page write for the earlier
    // page writes, and a local change for the earlier page reads. A remote change waits only for
    // the earlier page reads that have started to fetch data.
    Task<bool> wait_for_predecessors(Deadline deadline = kNoDeadline);
    // Of a page write: returns the result of `commit`. Calls `send_reply` before its end if there
    // is an urgent change or a suspension. During the latter, `commit` starts only if it is
    // awaited.
    Task<Result<void>> run_page_write(Task<Result<void>> commit, std::function<void()> send_reply);
    // Of a change: the pages that its invalidation may not have dropped yet.
    RangeSet get_remaining_pages() const {
      return has_started_ ? pending_pages_ : RangeSet(pages_);
    }

   private:
    friend class PageAccessQueue;
    friend class PageInvalidator;

    bool has_common_page(const Access& other) const;
    bool has_predecessor() const;
    Task<void> reply_at_urgent_change(std::function<void()> send_reply);

    PageAccessQueue& queue_;
    const Kind kind_;
    const Range pages_;
    const std::list<Access*>::iterator position_;
    bool has_started_ = false;
    // Of a page write that was answered early: the queue's count of those, including this one.
    uint64_t early_reply_number_ = 0;
    // Of a change: the cached pages that are not yet known to be invalidated.
    RangeSet pending_pages_;
  };

  // Returns whether the kernel may have, or is reading or writing, a page that overlaps `range`.
  bool may_have_pages(Range range) const;
  bool has_page_read() const;
  bool has_page_write(Range range = {0, UINT64_MAX}) const;
  // Waits for the page writes in `range` that have been answered early. The kernel no longer orders
  // other calls after them. It starts their commits during a suspension, which can discard them.
  Task<void> wait_for_answered_writes(Range range = {0, UINT64_MAX});
  // Waits until no suspension defers the commit of such a page write.
  Task<bool> wait_for_deferred_commits(Range range, Deadline deadline);
  // Waits until no page write overlaps `range`.
  Task<bool> wait_for_page_writes(Range range, Deadline deadline);
  const RangeSet& get_cached_pages() const { return cached_pages_; }
  // While they are suspended, no page read starts.
  void set_reads_suspended(bool is_suspended);
  bool are_reads_suspended() const { return are_reads_suspended_; }
  // For a suspension that no leader will end: page reads and commits stop waiting, and fail. It
  // lasts until the next change of the suspension.
  void record_client_refusal();
  bool is_client_refused() const { return is_client_refused_; }
  // Returns whether any suspension began with cached pages.
  bool had_pages_at_suspension() const { return had_pages_at_suspension_; }
  // For a node whose pages no watch can keep current.
  void refuse_page_reads() { are_reads_refused_ = true; }
  bool are_reads_refused() const { return are_reads_refused_; }
  void record_first_page(std::string_view data) { is_program_ = data.starts_with("\177ELF"); }
  // Returns whether the kernel has pages of an executable or a shared library.
  bool has_program_pages() const { return is_program_ && !cached_pages_.empty(); }
  // Returns whether a page read holds the locks of its pages while it waits for a predecessor.
  bool has_blocked_page_read() const;

  // Records that the kernel has zeroed a page from `offset` on, because the file ended there.
  void record_end_of_file(uint64_t offset);
  // The same for `range`, which a page read has supplied although the kernel's size may be smaller.
  void record_bytes_beyond_size(Range range) { zeroed_ranges_.add(range); }
  // Returns those offsets below `size` that are zeroed in a cached page.
  RangeSet find_zeroed_ranges(uint64_t size) const;
  // Records that another client's change may be acknowledged before `pages` are dropped.
  void record_outdated_pages(const RangeSet& pages) { outdated_pages_.add(pages); }
  // Returns whether a store to a page in `range` can have followed such an acknowledgement.
  bool has_outdated_page(Range range) const {
    return !outdated_pages_.get_intersection(range).empty();
  }
  // Records that the pages in `range` have stores that the file lacks.
  void record_failed_pages(Range range);
  const RangeSet& get_failed_pages() const { return failed_pages_; }
  auto get_state_fields() {
    return std::tie(cached_pages_, zeroed_ranges_, is_program_, are_reads_refused_);
  }

 private:
  friend class PageInvalidator;

  bool is_waiting_for_leader() const { return are_reads_suspended_ && !is_client_refused_; }

  std::list<Access*> accesses_;
  WaitQueue progressed_;
  RangeSet cached_pages_;
  RangeSet zeroed_ranges_;
  // After a takeover, the watch's registration fills it again.
  RangeSet outdated_pages_;
  // A takeover waits for their invalidation.
  RangeSet failed_pages_;
  uint64_t early_reply_count_ = 0;
  // A call has waited for the page writes up to this number.
  uint64_t awaited_reply_count_ = 0;
  bool are_reads_suspended_ = false;
  bool is_client_refused_ = false;
  bool had_pages_at_suspension_ = false;
  bool is_program_ = false;
  bool are_reads_refused_ = false;
};

}  // namespace quorumfs
