#pragma once

#include <set>

#include "io/runtime/sync.h"

namespace quorumfs {

// The buffered commits of a mount that an overload has refused, and that are being repeated. Later
// large commits wait for them. Otherwise a few files could keep a slow link busy until the others
// have failed.
class RefusedCommits {
 public:
  // Exists from a commit's first refusal until its end.
  class Entry {
   public:
    explicit Entry(RefusedCommits& commits) : commits_(commits), id_(commits.next_id_++) {
      commits.ids_.insert(id_);
    }
    Entry(const Entry&) = delete;
    ~Entry() {
      commits_.ids_.erase(id_);
      commits_.entry_removed_.notify_all();
    }

   private:
    RefusedCommits& commits_;
    const uint64_t id_;
  };

  // Waits until the present entries have ended, or until `deadline`.
  Task<void> wait_for_entries(Deadline deadline) {
    const uint64_t end_id = next_id_;
    const auto have_ended = [&] { return ids_.empty() || *ids_.begin() >= end_id; };
    co_await entry_removed_.wait_until(have_ended, deadline);
  }

 private:
  std::set<uint64_t> ids_;
  uint64_t next_id_ = 0;
  WaitQueue entry_removed_;
};

}  // namespace quorumfs
