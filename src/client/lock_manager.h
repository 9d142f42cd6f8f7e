#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "client/client_options.h"
#include "client/file_types.h"
#include "client/metadata_session.h"
#include "common/range_set.h"

namespace quorumfs {

class SessionSet;

// No process has this session.
inline constexpr uint32_t kNoProcessSessionId = UINT32_MAX;

// The exclusive ranges of one owner on an inode. See FileLock.
struct ExclusiveLock {
  bool operator==(const ExclusiveLock&) const = default;

  InodeId inode_id = 0;
  uint64_t owner = 0;
  bool is_flock = false;
  uint32_t process_id = 0;
  uint32_t process_session_id = 0;
  TimePoint request_time;
};

// The exclusive locks of one process session on an inode.
struct LockHolders {
  void add_lock(const ExclusiveLock& lock) {
    process_ids.insert(lock.process_id);
    request_time = std::min(request_time, lock.request_time);
  }

  // Values of FileLock::process_id.
  std::set<uint32_t> process_ids;
  // When the oldest lock was requested.
  TimePoint request_time = TimePoint::max();
};

// Exists while a change is in progress under a lock, and delays the release of that lock.
using ChangeGuard = std::shared_ptr<void>;

// A client's advisory locks. Its sessions renew them; a partition releases the locks of
// a client that stops renewing. If that happens to a live client, the partition refuses its changes
// of the file until each affected owner has unlocked, because another client may hold the lock.
class LockManager {
 public:
  LockManager(Runtime& runtime, MetadataSession& session, SessionSet& session_set,
              const ClientOptions& options);

  // Acquires, converts or releases a lock, without waiting for a conflicting one. A release that
  // fails with kOutcomeUnknown is completed in the background. Requests on one inode are queued,
  // and each response to an earlier one restarts ClientOptions::operation_timeout. Errors:
  // kWouldBlock, kFileGone, kTooManyLocks, kLockLost (the owner's earlier locks on the inode have
  // expired).
  Task<Result<void>> set_lock(InodeId inode_id, FileLock lock);
  // Like set_lock() for the unlock by a close. The owner may have been killed together with a
  // child, so this first waits for the changes of track_change() in the lock's process session.
  Task<Result<void>> release_closed_owner(InodeId inode_id, FileLock lock);
  ChangeGuard track_change(uint32_t process_session_id);
  // Runs `callback` once the result is destroyed, and the changes that were abandoned during its
  // lifetime are settled. It does not run if this client ends before that.
  ChangeGuard call_after_settlement(std::function<void()> callback);
  // Returns a lock that conflicts with `lock`, after waiting up to `wait_duration` for there to be
  // none.
  Task<Result<std::optional<FileLock>>> find_conflict(InodeId inode_id, FileLock lock,
                                                      Duration wait_duration = {});

  // Like MetadataSession::send_mutation(), on the condition that this client's locks on the changed
  // inode are still held when the mutation is applied. Errors: also kLockLost.
  Task<Result<proto::MutationResponse>> send_mutation(proto::MutationRequest request,
                                                      Deadline deadline,
                                                      GroupCallOptions options = {});

  bool has_locks() const { return !inodes_.empty(); }
  // Renews the exclusive locks with that FileLock::process_session_id, and confirms that they are
  // held. They then outlast a mutation that starts now, in any partition. Those on
  // `excluded_inode_ids` are not checked. Errors: kLockLost, kUnavailable, kOverloaded.
  Task<Result<void>> verify_locks(uint32_t process_session_id, std::set<InodeId> excluded_inode_ids,
                                  Deadline deadline);
  // The same for all of `locks`, which belong to `client_id`.
  Task<Result<void>> renew_locks(uint64_t client_id, std::vector<ExclusiveLock> locks,
                                 Deadline deadline);
  std::map<InodeId, LockHolders> list_holders(uint32_t process_session_id) const;
  std::vector<ExclusiveLock> list_exclusive_locks(InodeId inode_id) const;
  // `observer` is called for each locked inode now, and whenever list_exclusive_locks() may have
  // changed. An owner leaves that list before its last unlock is sent.
  void set_lock_observer(std::function<void(InodeId)> observer);

  // The client runs this check, if there is one, before each change, and keeps the result until
  // that change returns.
  using ChangeCheck = std::function<Task<Result<ChangeGuard>>(
      PartitionId partition_id, Deadline check_deadline, Deadline change_deadline)>;
  void set_change_check(ChangeCheck check) { change_check_ = std::move(check); }
  const ChangeCheck& get_change_check() const { return change_check_; }

  // An exclusive lock passes on only after `barrier` has returned for its process session.
  using ReleaseBarrier = std::function<Task<void>(uint32_t process_session_id)>;
  void set_release_barrier(ReleaseBarrier barrier) { release_barrier_ = std::move(barrier); }

  // See Client::encode_state().
  bool is_quiescent() const;
  void resume_renewals();
  auto get_state_fields() { return std::tie(inodes_, grant_event_count_); }

 private:
  // FileLock::owner and FileLock::is_flock.
  using OwnerKey = std::pair<uint64_t, bool>;
  using OwnerRanges = std::map<OwnerKey, RangeSet>;
  // The first of an owner's present locks on an inode.
  struct Grant {
    uint32_t process_id = 0;
    uint32_t process_session_id = 0;
    TimePoint request_time;
    // Values of `grant_event_count_`. The lock was held at some time after `request_index`, and
    // granted before `response_index`.
    uint64_t request_index = 0;
    uint64_t response_index = 0;
    // Where the owner's present locks are exclusive.
    RangeSet exclusive_ranges;

    auto get_state_fields() {
      return std::tie(process_id, process_session_id, request_time, request_index, response_index,
                      exclusive_ranges);
    }

    bool is_exclusive_in_session(uint32_t session_id) const {
      return process_session_id == session_id && !exclusive_ranges.empty();
    }
  };
  struct RequiredLock {
    InodeId inode_id = 0;
    OwnerKey owner_key;
    uint64_t response_index = 0;

    bool operator==(const RequiredLock&) const = default;
  };
  struct InodeLocks {
    auto get_state_fields() { return std::tie(granted_ranges, grants, requested_ranges); }

    // From SessionSet::keep_locks().
    std::shared_ptr<void> renewal;
    // What the callers were told that they hold.
    OwnerRanges granted_ranges;
    // Has the keys of `granted_ranges`.
    std::map<OwnerKey, Grant> grants;
    // Also includes the acquisitions that were cancelled or had an unknown outcome, and the ranges
    // whose release was refused because of this client's key or version.
    OwnerRanges requested_ranges;
    // How often an owner has left `granted_ranges`.
    uint64_t released_owner_count = 0;
    // One lock request at a time, so that each knows the result of the one before it.
    Semaphore request_mutex{1};
    // The requests that hold or await `request_mutex`.
    size_t request_count = 0;
    // When the partition last answered a holder of `request_mutex`.
    TimePoint last_response_time = TimePoint::min();
    bool is_waiting_for_changes = false;
  };

  struct Release {
    bool is_by_close = false;
    Result<void> result;
    Event finished;
  };

  using RequiredLocks = std::map<PartitionId, std::vector<RequiredLock>>;

  RequiredLocks list_required_locks(uint32_t process_session_id,
                                    const std::set<InodeId>& excluded_inode_ids) const;
  Task<Result<void>> send_renewals(uint64_t client_id, const RequiredLocks& required_locks,
                                   Deadline deadline);
  void notify_observer(InodeId inode_id) const;
  void record_confirmation(const RequiredLock& lock, uint64_t request_index);
  InodeLocks& begin_request(InodeId inode_id);
  void end_request(InodeId inode_id);
  // Moves `deadline` to one timeout after the last response, if that is later. Returns whether it
  // did.
  bool extend_deadline(const InodeLocks& locks, Deadline& deadline) const;
  // Call it under `request_mutex`, before a request that lets another owner take a lock. It waits
  // for the changes that may still apply although their callers have ended or have got an error.
  Task<void> wait_for_holder_changes(InodeId inode_id, OwnerKey owner_key, bool is_by_close);
  Task<void> wait_for_running_changes(uint32_t process_session_id);
  // Waits for the changes that were abandoned at `start_time` or later.
  Task<void> wait_for_settlement(TimePoint start_time, PartitionId excluded_partition_id);
  Task<Result<void>> acquire_lock(InodeId inode_id, FileLock lock, Deadline deadline);
  Task<Result<void>> release_lock(InodeId inode_id, FileLock lock, Deadline deadline,
                                  bool is_by_close);
  Task<void> deliver_release(InodeId inode_id, FileLock lock, std::shared_ptr<Release> release);
  // After a takeover, releases the requested ranges that no caller holds.
  Task<void> release_ungranted_ranges(InodeId inode_id);
  // Call it under `request_mutex`. It repeats the request after each transient error.
  Task<Result<void>> send_release(InodeId inode_id, FileLock lock);
  Task<Result<proto::MutationResponse>> send_under_locks(std::shared_ptr<const InodeLocks> locks,
                                                         proto::MutationRequest request,
                                                         Deadline deadline,
                                                         GroupCallOptions options);

  Runtime& runtime_;
  MetadataSession& session_;
  SessionSet& session_set_;
  const ClientOptions& options_;
  std::map<InodeId, std::shared_ptr<InodeLocks>> inodes_;
  uint64_t grant_event_count_ = 0;
  std::function<void(InodeId)> lock_observer_;
  ChangeCheck change_check_;
  ReleaseBarrier release_barrier_;
  // The process session and the index of each change of track_change().
  std::set<std::pair<uint32_t, uint64_t>> running_changes_;
  uint64_t next_change_index_ = 0;
  WaitQueue change_ended_;
  // Held by a verification of many locks, whose success shortens the lists of the others.
  Semaphore long_verification_mutex_{1};
  TaskScope scope_;
};

}  // namespace quorumfs
