#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"

namespace quorumfs {

// A transaction at its coordinator, or one of its branches at a participant.
struct LockOwner {
  PartitionId coordinator_id = 0;
  uint64_t id = 0;

  auto operator<=>(const LockOwner&) const = default;
};

// The store keys that unfinished transactions have locked. It is derived from their records.
class KeyLockTable {
 public:
  struct Lock {
    LockOwner owner;
    // The transaction may have taken effect in another partition, so readers must wait for it.
    bool blocks_readers = false;
    // The locked inode loses a link, so a directory accepts no new entries.
    bool is_removal = false;
    // As in TransactionStep.
    bool discards_contents = false;
    // The locked inode changes its volume, so a directory accepts no new entries.
    bool is_conversion = false;
  };

  using HeldLock = std::pair<std::string, LockOwner>;

  void lock_key(std::string key, Lock lock) { locks_.insert_or_assign(std::move(key), lock); }
  void unlock_key(const std::string& key) { locks_.erase(key); }

  bool is_empty() const { return locks_.empty(); }

  const Lock* find_lock(const std::string& key) const {
    const auto found = locks_.find(key);
    return found == locks_.end() ? nullptr : &found->second;
  }

  bool has_lock_with_prefix(const std::string& prefix) const {
    const auto found = locks_.lower_bound(prefix);
    return found != locks_.end() && found->first.starts_with(prefix);
  }

  // Returns the locks on keys in [begin, end) that block readers.
  std::vector<HeldLock> list_blocking_locks(const std::string& begin,
                                            const std::string& end) const {
    std::vector<HeldLock> held_locks;
    for (auto lock = locks_.lower_bound(begin); lock != locks_.end() && lock->first < end; ++lock) {
      if (lock->second.blocks_readers) held_locks.emplace_back(lock->first, lock->second.owner);
    }
    return held_locks;
  }

  bool is_still_held(const HeldLock& held_lock) const {
    const Lock* lock = find_lock(held_lock.first);
    return lock != nullptr && lock->owner == held_lock.second;
  }

 private:
  absl::btree_map<std::string, Lock> locks_;
};

}  // namespace quorumfs
