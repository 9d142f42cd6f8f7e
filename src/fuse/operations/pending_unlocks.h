#pragma once

#include <set>

#include "common/ids.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// The closes that have not yet released their owner's locks.
//
// A close can outlast its process. A lock owner's id is derived from a kernel address, which the
// next process or open file reuses, so that one's lock requests must wait for the close.
class PendingUnlocks {
 public:
  // Pending until it is destroyed.
  class Unlock {
   public:
    Unlock(PendingUnlocks& table, InodeId inode_id, uint64_t owner)
        : table_(table), position_(table.unlocks_.emplace(inode_id, owner)) {}
    Unlock(const Unlock&) = delete;
    ~Unlock() {
      table_.unlocks_.erase(position_);
      table_.unlock_removed_.notify_all();
    }

   private:
    PendingUnlocks& table_;
    const std::multiset<std::pair<InodeId, uint64_t>>::iterator position_;
  };

  Task<bool> wait_for_unlocks(InodeId inode_id, uint64_t owner) {
    return unlock_removed_.wait_until([=, this] { return !unlocks_.contains({inode_id, owner}); });
  }

 private:
  std::multiset<std::pair<InodeId, uint64_t>> unlocks_;
  WaitQueue unlock_removed_;
};

}  // namespace quorumfs
