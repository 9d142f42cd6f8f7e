#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "client/client_options.h"
#include "client/file_types.h"
#include "client/metadata_session.h"
#include "common/range_set.h"

namespace quorumfs {

// A client's advisory locks. It renews them in the background; a partition releases the locks of
// a client that stops renewing. If that happens to a live client, its writes to the file fail
// until each affected owner has unlocked, because another client may hold the lock by then.
class LockManager {
 public:
  LockManager(Runtime& runtime, MetadataSession& session, const ClientOptions& options);

  // Acquires, converts or releases a lock, without waiting for a conflicting one. A release that
  // fails with kUnavailable is completed in the background. Errors: kWouldBlock, kFileGone.
  Task<Result<void>> set_lock(InodeId inode_id, FileLock lock);
  // Returns a lock that conflicts with `lock`, after waiting up to `wait_duration` for there to be
  // none.
  Task<Result<std::optional<FileLock>>> find_conflict(InodeId inode_id, FileLock lock,
                                                      Duration wait_duration = {});

  bool has_locks(InodeId inode_id) const;
  // True from when a lock is known to have expired until its holder releases it.
  bool has_lost_locks(InodeId inode_id) const;
  // Succeeds if this client's locks on the inode are still in force.
  // Errors: kUnavailable (lost, or not confirmed by `deadline`), kFileGone.
  Task<Result<void>> confirm_locks(InodeId inode_id, Deadline deadline);

 private:
  // Inode, owner and is_flock.
  using HolderKey = std::tuple<InodeId, uint64_t, bool>;
  struct Holder {
    // Includes ranges whose acquisition had an unknown outcome.
    RangeSet ranges;
    // When the oldest of `ranges` was granted. Absent until one certainly was.
    std::optional<TimePoint> grant_time;
    bool is_lost = false;
  };
  struct PartitionLocks {
    std::map<HolderKey, Holder> holders;
    bool is_renewing = false;
    // The partition keeps the locks of `holders` that are not lost until at least then.
    TimePoint lease_expiry;
    // The order of a release and a later acquisition matters, so releases in progress delay those.
    size_t pending_release_count = 0;
    WaitQueue changed;
  };

  Task<Result<void>> acquire_lock(InodeId inode_id, FileLock lock, Deadline deadline);
  Task<Result<void>> release_lock(InodeId inode_id, FileLock lock, Deadline deadline);
  Task<void> deliver_release(InodeId inode_id, FileLock lock);
  Task<Result<void>> send_lock(InodeId inode_id, FileLock lock, Deadline deadline);
  Task<Result<void>> wait_for_lease(PartitionId partition_id, Deadline deadline);
  Task<void> renew_locks(PartitionId partition_id);

  Runtime& runtime_;
  MetadataSession& session_;
  const ClientOptions& options_;
  std::map<PartitionId, PartitionLocks> partitions_;
  TaskScope scope_;
};

}  // namespace quorumfs
