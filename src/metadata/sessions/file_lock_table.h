#pragma once

#include <map>
#include <optional>

#include "common/ids.h"
#include "common/result.h"
#include "metadata/state/inode_table.h"

namespace quorumfs {

// The flock and fcntl locks on the inodes of one partition.
class FileLockTable {
 public:
  static constexpr int kMaxLocksPerInode = 4096;

  explicit FileLockTable(GroupStore& store);

  // Returns a lock of another owner that prevents `lock`.
  std::optional<proto::FileLock> find_conflict(InodeId inode_id, const proto::FileLock& lock) const;
  // Returns whether each of `request.required_lock_owners` holds a lock on the inode.
  bool has_required_locks(InodeId inode_id, const proto::MutationRequest& request) const;
  bool has_lock(uint64_t client_id, const proto::RequiredFileLock& required_lock) const;
  // The clients that hold locks, each with its number of locked inodes.
  const std::map<uint64_t, size_t>& get_holders() const { return holders_; }
  // Returns the `limit` lowest ids of the inodes on which the client holds locks.
  std::vector<InodeId> list_locked_inodes(uint64_t client_id, size_t limit) const;

  // Returns whether the client holds locks for NFS workstations. See protocol/gateway_locks.h.
  bool is_gateway(uint64_t client_id) const;

  // Replaces the owner's locks in the range of `lock`, and those of a failed gateway that it
  // reclaims. Errors: kWouldBlock, kTooManyLocks.
  Result<void> set_lock(proto::InodeRecord& inode, const proto::FileLock& lock,
                        const proto::SilentHolders& silent_holders);
  // Call it before set_lock() for a `release` with kAbandonedLockFlag.
  void abandon_locks(proto::InodeRecord& inode, const proto::FileLock& release);
  void release_inode_locks(proto::InodeRecord& inode);
  void release_client_locks(proto::InodeRecord& inode, uint64_t client_id);

 private:
  proto::FileLockList load_locks(InodeId inode_id) const;
  void store_locks(proto::InodeRecord& inode, const proto::FileLockList& old_list,
                   const proto::FileLockList& new_list);

  GroupStore& store_;
  std::map<uint64_t, size_t> holders_;
  // The long lists that find_conflict() has loaded since their last change.
  mutable std::map<InodeId, proto::FileLockList> cached_lists_;
};

}  // namespace quorumfs
