#pragma once

#include <sys/types.h>

#include <algorithm>
#include <list>

#include "io/sync.h"

namespace quorumfs {

// Orders the write requests that one thread sends to one file. The kernel sends all parts of a
// large AIO or io_uring write at once, and those of an append must be committed in that order.
class WriteSequencer {
 public:
  // A request's position in the order of arrival, until it is destroyed.
  class Ticket {
   public:
    Ticket(WriteSequencer& sequencer, pid_t thread_id)
        : sequencer_(sequencer),
          position_(sequencer.thread_ids_.insert(sequencer.thread_ids_.end(), thread_id)) {}
    Ticket(const Ticket&) = delete;
    ~Ticket() {
      sequencer_.thread_ids_.erase(position_);
      sequencer_.ticket_removed_.notify_all();
    }

    // Waits until the thread has no earlier ticket.
    Task<bool> wait_until_first() {
      return sequencer_.ticket_removed_.wait_until(
          [this] { return std::ranges::find(sequencer_.thread_ids_, *position_) == position_; });
    }

   private:
    WriteSequencer& sequencer_;
    const std::list<pid_t>::iterator position_;
  };

 private:
  std::list<pid_t> thread_ids_;
  WaitQueue ticket_removed_;
};

}  // namespace quorumfs
