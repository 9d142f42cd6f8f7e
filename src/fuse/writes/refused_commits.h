#pragma once

#include "client/file_types.h"
#include "client/transient_error.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// The large buffered commits of a mount that have been refused, and that are being repeated. Their
// attempts and those of later commits run one at a time, in arrival order. On a slow link,
// concurrent attempts would all miss their deadlines.
class RefusedCommits {
 public:
  // Exists from a commit's first refusal until its end.
  class Entry : public ListHook {
   public:
    explicit Entry(RefusedCommits& commits) { commits.entries_.push_back(*this); }
  };

  // A position in the queue of attempts, until it is destroyed.
  class Ticket : public ListHook {
   public:
    explicit Ticket(RefusedCommits& commits) : commits_(commits) {
      commits.tickets_.push_back(*this);
    }
    Ticket(const Ticket&) = delete;
    ~Ticket() {
      unlink();
      commits_.ticket_removed_.notify_all();
    }

    bool is_first() const { return &commits_.tickets_.front() == this; }
    Task<bool> wait_for_change() { co_return co_await commits_.ticket_removed_.wait(); }

   private:
    RefusedCommits& commits_;
  };

  bool is_empty() const { return entries_.empty(); }
  void record_attempt(const Result<WriteResult>& result, Duration duration) {
    if (result || !is_definite_refusal(result.error())) progress_duration_ += duration;
  }
  // Returns the total duration of the attempts that were not refused.
  Duration get_progress_duration() const { return progress_duration_; }

 private:
  IntrusiveList<Entry> entries_;
  IntrusiveList<Ticket> tickets_;
  Duration progress_duration_{0};
  WaitQueue ticket_removed_;
};

}  // namespace quorumfs
