#include "metadata/transactions/key_lock_waits.h"

#include "metadata/transactions/transaction_steps.h"

namespace quorumfs {
namespace {

constexpr Duration kMaxWaitTime = 30s;

}  // namespace

Task<Result<void>> wait_for_locked_keys(Runtime& runtime, Partition& partition, std::string begin,
                                        std::string end, Deadline deadline) {
  deadline = std::min(deadline, runtime.get_time() + kMaxWaitTime);
  for (const auto& lock : partition.get_tables().key_locks.list_blocking_locks(begin, end)) {
    while (partition.get_tables().key_locks.is_still_held(lock)) {
      if (!co_await partition.get_transaction_progress_queue().wait(deadline)) {
        co_return make_error(
            ErrorCode::kUnavailable,
            "an entry or inode is locked by an unfinished transaction of partition {}",
            lock.second.coordinator_id);
      }
    }
  }
  co_return {};
}

bool are_contents_locked(const KeyLockTable& key_locks, InodeId inode_id, InodeAccess access) {
  if (key_locks.is_empty()) return false;
  const KeyLockTable::Lock* lock = key_locks.find_lock(make_inode_lock_key(inode_id));
  return lock != nullptr && lock->blocks_readers && lock->discards_contents &&
         (!lock->is_removal || access == InodeAccess::kChange);
}

Task<Result<void>> wait_for_locked_contents(Runtime& runtime, Partition& partition,
                                            InodeId inode_id, InodeAccess access,
                                            Deadline deadline) {
  if (!are_contents_locked(partition.get_tables().key_locks, inode_id, access)) co_return {};
  const std::string key = make_inode_lock_key(inode_id);
  co_return co_await wait_for_locked_keys(runtime, partition, key, key + '\0', deadline);
}

}  // namespace quorumfs
