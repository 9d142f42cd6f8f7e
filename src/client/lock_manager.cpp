#include "client/lock_manager.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <limits>

#include "client/overload_retry.h"
#include "client/sessions/session_set.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxShortVerificationLength = 64;
// A shorter wait for changes restarts no timeout, so that queued requests fail in an outage.
constexpr Duration kMaxUncountedWait = 10ms;
constexpr PartitionId kNoPartitionId = std::numeric_limits<PartitionId>::max();

proto::FileLock to_lock_message(const FileLock& lock, uint64_t client_id) {
  static_assert(static_cast<int>(LockType::kShared) == proto::LOCK_TYPE_SHARED &&
                static_cast<int>(LockType::kExclusive) == proto::LOCK_TYPE_EXCLUSIVE);
  proto::FileLock message;
  message.set_client_id(client_id);
  message.set_owner(lock.owner);
  message.set_type(static_cast<proto::LockType>(lock.type));
  message.set_begin(lock.begin);
  message.set_end(lock.end);
  message.set_is_flock(lock.is_flock);
  message.set_process_id(lock.process_id);
  return message;
}

FileLock to_file_lock(const proto::FileLock& message, uint64_t client_id) {
  return {.owner = message.owner(),
          .type = static_cast<LockType>(message.type()),
          .begin = message.begin(),
          .end = message.end(),
          .is_flock = message.is_flock(),
          .process_id = message.client_id() == client_id ? message.process_id() : 0};
}

proto::MutationRequest make_lock_request(InodeId inode_id, const FileLock& lock,
                                         uint64_t client_id) {
  proto::MutationRequest request;
  request.mutable_set_file_lock()->set_inode_id(inode_id);
  *request.mutable_set_file_lock()->mutable_lock() = to_lock_message(lock, client_id);
  return request;
}

proto::FileLockOwner to_owner_message(std::pair<uint64_t, bool> owner_key) {
  proto::FileLockOwner owner;
  owner.set_owner(owner_key.first);
  owner.set_is_flock(owner_key.second);
  return owner;
}

void add_required_owner(proto::MutationRequest& request, std::pair<uint64_t, bool> owner_key) {
  *request.add_required_lock_owners() = to_owner_message(owner_key);
}

// Removes the range of `lock` from its owner. Returns true if that was the owner's last.
bool remove_range(std::map<std::pair<uint64_t, bool>, RangeSet>& owner_ranges,
                  const FileLock& lock) {
  const auto found = owner_ranges.find({lock.owner, lock.is_flock});
  if (found == owner_ranges.end()) return false;
  found->second.remove(Range{lock.begin, lock.end});
  if (!found->second.empty()) return false;
  owner_ranges.erase(found);
  return true;
}

}  // namespace

LockManager::LockManager(Runtime& runtime, MetadataSession& session, SessionSet& session_set,
                         const ClientOptions& options)
    : runtime_(runtime),
      session_(session),
      session_set_(session_set),
      options_(options),
      scope_(runtime) {}

Task<Result<void>> LockManager::set_lock(InodeId inode_id, FileLock lock) {
  if (lock.begin >= lock.end) {
    co_return make_error(ErrorCode::kInvalidArgument, "lock range [{}, {}) is empty", lock.begin,
                         lock.end);
  }
  const Deadline deadline = runtime_.get_time() + options_.operation_timeout;
  if (lock.type == LockType::kUnlocked)
    co_return co_await release_lock(inode_id, lock, deadline, /*is_by_close=*/false);
  co_return co_await acquire_lock(inode_id, lock, deadline);
}

Task<Result<void>> LockManager::release_closed_owner(InodeId inode_id, FileLock lock) {
  return release_lock(inode_id, lock, runtime_.get_time() + options_.operation_timeout,
                      /*is_by_close=*/true);
}

ChangeGuard LockManager::track_change(uint32_t process_session_id) {
  const auto change = running_changes_.emplace(process_session_id, next_change_index_++).first;
  return {this, [change](LockManager* manager) {
            manager->running_changes_.erase(change);
            manager->change_ended_.notify_all();
          }};
}

ChangeGuard LockManager::call_after_settlement(std::function<void()> callback) {
  constexpr auto run_callback = [](LockManager& manager, TimePoint start_time,
                                   std::function<void()> function) -> Task<void> {
    co_await manager.wait_for_settlement(start_time, kNoPartitionId);
    function();
  };
  return {this, [run_callback, start_time = runtime_.get_time(),
                 callback = std::move(callback)](LockManager* manager) {
            if (!manager->session_.find_unsettled_deadline(start_time, kNoPartitionId))
              return callback();
            manager->scope_.spawn(run_callback(*manager, start_time, callback));
          }};
}

Task<Result<std::optional<FileLock>>> LockManager::find_conflict(InodeId inode_id, FileLock lock,
                                                                 Duration wait_duration) {
  proto::TestFileLockRequest request;
  request.set_inode_id(inode_id);
  *request.mutable_lock() = to_lock_message(lock, session_.get_client_id());
  request.set_wait_ms(wait_duration / 1ms);
  QFS_CO_ASSIGN_OR_RETURN(
      const proto::TestFileLockResponse response,
      co_await session_.send_query(get_inode_partition(inode_id), kTestFileLock, std::move(request),
                                   runtime_.get_time() + wait_duration + options_.operation_timeout,
                                   {.is_long_running = wait_duration > 0s}));
  if (!response.has_conflicting_lock()) co_return std::nullopt;
  co_return to_file_lock(response.conflicting_lock(), session_.get_client_id());
}

Task<Result<proto::MutationResponse>> LockManager::send_mutation(proto::MutationRequest request,
                                                                 Deadline deadline,
                                                                 GroupCallOptions options) {
  const std::optional<FileHandle> handle = find_mutated_handle(request);
  const auto found = handle ? inodes_.find(handle->inode_id) : inodes_.end();
  if (found == inodes_.end()) return session_.send_mutation(std::move(request), deadline, options);
  return send_under_locks(found->second, std::move(request), deadline, options);
}

Task<Result<proto::MutationResponse>> LockManager::send_under_locks(
    std::shared_ptr<const InodeLocks> locks, proto::MutationRequest request, Deadline deadline,
    GroupCallOptions options) {
  while (true) {
    request.clear_required_lock_owners();
    for (const auto& [owner_key, ranges] : locks->granted_ranges) {
      add_required_owner(request, owner_key);
    }
    const uint64_t released_owner_count = locks->released_owner_count;
    Result<proto::MutationResponse> response =
        co_await session_.send_mutation(request, deadline, options);
    // A concurrent unlock can overtake the mutation, which is then ordered after that unlock.
    if (!has_error(response, ErrorCode::kLockLost) ||
        locks->released_owner_count == released_owner_count) {
      co_return response;
    }
  }
}

Task<Result<void>> LockManager::verify_locks(uint32_t process_session_id,
                                             std::set<InodeId> excluded_inode_ids,
                                             Deadline deadline) {
  std::optional<Semaphore::Permit> permit;
  while (true) {
    const auto required_locks = list_required_locks(process_session_id, excluded_inode_ids);
    if (required_locks.empty()) co_return Result<void>{};
    const auto is_long = [](const auto& entry) {
      return entry.second.size() > kMaxShortVerificationLength;
    };
    if (!permit && std::ranges::any_of(required_locks, is_long)) {
      permit = co_await long_verification_mutex_.acquire(1, deadline);
      if (permit) continue;
      co_return make_error(ErrorCode::kUnavailable,
                           "an earlier verification of locks is unanswered");
    }
    const uint64_t request_index = ++grant_event_count_;
    const Result<void> result =
        co_await send_renewals(session_.get_client_id(), required_locks, deadline);
    if (result) {
      for (const auto& [partition_id, locks] : required_locks) {
        for (const RequiredLock& lock : locks) record_confirmation(lock, request_index);
      }
    }
    // A concurrent unlock can overtake the renewal.
    if (!has_error(result, ErrorCode::kLockLost) ||
        required_locks == list_required_locks(process_session_id, excluded_inode_ids)) {
      co_return result;
    }
  }
}

Task<Result<void>> LockManager::renew_locks(uint64_t client_id, std::vector<ExclusiveLock> locks,
                                            Deadline deadline) {
  RequiredLocks required_locks;
  for (const ExclusiveLock& lock : locks) {
    required_locks[get_inode_partition(lock.inode_id)].push_back(
        {lock.inode_id, {lock.owner, lock.is_flock}});
  }
  co_return co_await send_renewals(client_id, required_locks, deadline);
}

Task<Result<void>> LockManager::send_renewals(uint64_t client_id,
                                              const RequiredLocks& required_locks,
                                              Deadline deadline) {
  std::vector<Task<Result<proto::RenewLocksResponse>>> renewals;
  for (const auto& [partition_id, locks] : required_locks) {
    proto::RenewLocksRequest request;
    request.set_client_id(client_id);
    for (const RequiredLock& lock : locks) {
      proto::RequiredFileLock& message = *request.add_required_locks();
      message.set_inode_id(lock.inode_id);
      *message.mutable_owner() = to_owner_message(lock.owner_key);
    }
    renewals.push_back(
        session_.send_renewal(partition_id, kRenewLocks, std::move(request), deadline));
  }
  Result<void> result;
  for (const auto& response : co_await run_all(std::move(renewals))) {
    if (!response && !has_error(result, ErrorCode::kLockLost)) result = Failure(response.error());
  }
  // After a pause of this process, the responses may be older than an expiry.
  if (result && runtime_.get_time() > deadline) {
    co_return make_error(ErrorCode::kUnavailable, "the caller's locks were confirmed too late");
  }
  co_return result;
}

std::map<InodeId, LockHolders> LockManager::list_holders(uint32_t process_session_id) const {
  std::map<InodeId, LockHolders> holders_by_inode;
  for (const auto& [inode_id, locks] : inodes_) {
    for (const ExclusiveLock& lock : list_exclusive_locks(inode_id)) {
      if (lock.process_session_id == process_session_id) holders_by_inode[inode_id].add_lock(lock);
    }
  }
  return holders_by_inode;
}

std::vector<ExclusiveLock> LockManager::list_exclusive_locks(InodeId inode_id) const {
  std::vector<ExclusiveLock> locks;
  for (const auto& [owner_key, grant] : inodes_.at(inode_id)->grants) {
    if (grant.exclusive_ranges.empty()) continue;
    locks.push_back({inode_id, owner_key.first, owner_key.second, grant.process_id,
                     grant.process_session_id, grant.request_time});
  }
  return locks;
}

void LockManager::set_lock_observer(std::function<void(InodeId)> observer) {
  lock_observer_ = std::move(observer);
  for (const auto& [inode_id, locks] : inodes_) notify_observer(inode_id);
}

void LockManager::notify_observer(InodeId inode_id) const {
  if (lock_observer_) lock_observer_(inode_id);
}

bool LockManager::is_quiescent() const {
  return scope_.get_task_count() == 0 && std::ranges::all_of(inodes_, [](const auto& entry) {
           return entry.second->request_count == 0;
         });
}

void LockManager::resume_renewals() {
  for (const auto& [inode_id, locks] : inodes_) {
    locks->renewal = session_set_.keep_locks(get_inode_partition(inode_id));
    if (locks->requested_ranges != locks->granted_ranges)
      scope_.spawn(release_ungranted_ranges(inode_id));
  }
}

void LockManager::record_confirmation(const RequiredLock& lock, uint64_t request_index) {
  const auto inode = inodes_.find(lock.inode_id);
  if (inode == inodes_.end()) return;
  const auto grant = inode->second->grants.find(lock.owner_key);
  if (grant != inode->second->grants.end() && grant->second.response_index == lock.response_index) {
    grant->second.request_index = std::max(grant->second.request_index, request_index);
  }
}

// An expiry releases a client's locks in the order of their inodes. So a lock need not be listed if
// it was held after the grant of another required one, on a lower inode of its partition.
LockManager::RequiredLocks LockManager::list_required_locks(
    uint32_t process_session_id, const std::set<InodeId>& excluded_inode_ids) const {
  RequiredLocks required_locks;
  std::map<PartitionId, uint64_t> min_response_indexes;
  for (const auto& [inode_id, locks] : inodes_) {
    if (excluded_inode_ids.contains(inode_id)) continue;
    for (const auto& [owner_key, grant] : locks->grants) {
      if (!grant.is_exclusive_in_session(process_session_id)) continue;
      const PartitionId partition_id = get_inode_partition(inode_id);
      uint64_t& min_index =
          min_response_indexes.try_emplace(partition_id, UINT64_MAX).first->second;
      if (grant.request_index < min_index) {
        required_locks[partition_id].push_back({inode_id, owner_key, grant.response_index});
      }
      min_index = std::min(min_index, grant.response_index);
    }
  }
  return required_locks;
}

LockManager::InodeLocks& LockManager::begin_request(InodeId inode_id) {
  std::shared_ptr<InodeLocks>& locks = inodes_[inode_id];
  if (!locks)
    locks = std::make_shared<InodeLocks>(session_set_.keep_locks(get_inode_partition(inode_id)));
  ++locks->request_count;
  return *locks;
}

void LockManager::end_request(InodeId inode_id) {
  InodeLocks& locks = *inodes_.at(inode_id);
  if (--locks.request_count == 0 && locks.requested_ranges.empty()) inodes_.erase(inode_id);
}

bool LockManager::extend_deadline(const InodeLocks& locks, Deadline& deadline) const {
  const Deadline extended_deadline =
      (locks.is_waiting_for_changes ? runtime_.get_time() : locks.last_response_time) +
      options_.operation_timeout;
  if (extended_deadline <= deadline) return false;
  deadline = extended_deadline;
  return true;
}

Task<void> LockManager::wait_for_holder_changes(InodeId inode_id, OwnerKey owner_key,
                                                bool is_by_close) {
  InodeLocks& locks = *inodes_.at(inode_id);
  const auto found = locks.grants.find(owner_key);
  if (found == locks.grants.end()) co_return;
  const Grant& grant = found->second;
  // The queued requests do not time out meanwhile.
  const TimePoint start_time = runtime_.get_time();
  locks.is_waiting_for_changes = true;
  const absl::Cleanup end_wait = [&] {
    locks.is_waiting_for_changes = false;
    if (runtime_.get_time() > start_time + kMaxUncountedWait)
      locks.last_response_time = runtime_.get_time();
  };
  if (!grant.exclusive_ranges.empty() && grant.process_session_id != kNoProcessSessionId) {
    if (is_by_close) co_await wait_for_running_changes(grant.process_session_id);
    if (release_barrier_) co_await release_barrier_(grant.process_session_id);
  }
  // The request itself waits for the changes in the lock's partition.
  co_await wait_for_settlement(grant.request_time, get_inode_partition(inode_id));
}

// The change of a killed process is abandoned long before this timeout.
Task<void> LockManager::wait_for_running_changes(uint32_t process_session_id) {
  const auto have_changes_ended = [&, end = std::pair(process_session_id, next_change_index_)] {
    const auto oldest = running_changes_.lower_bound({process_session_id, 0});
    return oldest == running_changes_.end() || *oldest >= end;
  };
  co_await change_ended_.wait_until(have_changes_ended,
                                    runtime_.get_time() + options_.write_timeout);
}

// A partition that has not settled a change for a whole timeout after its deadline has lost its
// majority, or this client's route. It then applies or discards the change before it serves another
// holder.
Task<void> LockManager::wait_for_settlement(TimePoint start_time,
                                            PartitionId excluded_partition_id) {
  const auto find_deadline = [&] {
    return session_.find_unsettled_deadline(start_time, excluded_partition_id);
  };
  if (const std::optional<Deadline> change_deadline = find_deadline()) {
    co_await session_.get_settlement_queue().wait_until(
        [&] { return !find_deadline(); }, *change_deadline + options_.operation_timeout);
  }
}

Task<Result<void>> LockManager::acquire_lock(InodeId inode_id, FileLock lock, Deadline deadline) {
  InodeLocks& locks = begin_request(inode_id);
  const absl::Cleanup finish_request = [&] { end_request(inode_id); };
  std::optional<Semaphore::Permit> permit;
  do {
    permit = co_await locks.request_mutex.acquire(1, deadline);
  } while (extend_deadline(locks, deadline) && !permit);
  if (!permit) {
    co_return make_error(ErrorCode::kUnavailable,
                         "an earlier lock request on inode {} is unanswered", inode_id);
  }

  const OwnerKey owner_key{lock.owner, lock.is_flock};
  const Range range{lock.begin, lock.end};
  if (const auto grant = locks.grants.find(owner_key); lock.type == LockType::kShared &&
                                                       grant != locks.grants.end() &&
                                                       !grant->second.exclusive_ranges.empty()) {
    co_await wait_for_holder_changes(inode_id, owner_key, /*is_by_close=*/false);
    extend_deadline(locks, deadline);
  }
  proto::MutationRequest request = make_lock_request(inode_id, lock, session_.get_client_id());
  // Otherwise the new lock would hide the expiry of the owner's earlier ones.
  if (locks.granted_ranges.contains(owner_key)) add_required_owner(request, owner_key);
  absl::Cleanup record_request = [&] { locks.requested_ranges[owner_key].add(range); };
  const TimePoint request_time = runtime_.get_time();
  const uint64_t request_index = ++grant_event_count_;
  const Result<proto::MutationResponse> response =
      co_await session_.send_mutation(std::move(request), deadline);
  if (!is_transient_failure(response)) locks.last_response_time = runtime_.get_time();
  if (!response) {
    if (!has_error(response, ErrorCode::kOutcomeUnknown)) std::move(record_request).Cancel();
    co_return Failure(response.error());
  }
  locks.granted_ranges[owner_key].add(range);
  locks.grants.try_emplace(owner_key, Grant{lock.process_id, lock.process_session_id, request_time,
                                            request_index, ++grant_event_count_});
  RangeSet& exclusive_ranges = locks.grants.at(owner_key).exclusive_ranges;
  lock.type == LockType::kExclusive ? exclusive_ranges.add(range) : exclusive_ranges.remove(range);
  notify_observer(inode_id);
  co_return Result<void>{};
}

Task<Result<void>> LockManager::release_lock(InodeId inode_id, FileLock lock, Deadline deadline,
                                             bool is_by_close) {
  if (!inodes_.contains(inode_id)) co_return Result<void>{};
  const std::shared_ptr<const InodeLocks> locks = inodes_.at(inode_id);
  const auto release = std::make_shared<Release>();
  release->is_by_close = is_by_close;
  scope_.spawn(deliver_release(inode_id, lock, release));
  do {
    if (co_await release->finished.wait(deadline)) co_return release->result;
  } while (extend_deadline(*locks, deadline));
  co_return make_error(ErrorCode::kOutcomeUnknown,
                       "partition {} has not confirmed the unlock of inode {}",
                       get_inode_partition(inode_id), inode_id);
}

Task<void> LockManager::deliver_release(InodeId inode_id, FileLock lock,
                                        std::shared_ptr<Release> release) {
  InodeLocks& locks = begin_request(inode_id);
  const absl::Cleanup finish_request = [&] {
    end_request(inode_id);
    release->finished.set();
  };
  const auto permit = co_await locks.request_mutex.acquire();
  const OwnerKey owner_key{lock.owner, lock.is_flock};
  if (!locks.requested_ranges.contains(owner_key)) co_return;
  co_await wait_for_holder_changes(inode_id, owner_key, release->is_by_close);

  // Mutations must not require an owner whose last lock is being released.
  OwnerRanges granted_ranges = locks.granted_ranges;
  decltype(locks.grants)::node_type grant;
  if (remove_range(locks.granted_ranges, lock)) {
    ++locks.released_owner_count;
    grant = locks.grants.extract(owner_key);
    notify_observer(inode_id);
  }
  const Result<void> response = co_await send_release(inode_id, lock);
  if (has_error(response, ErrorCode::kTooManyLocks)) {
    locks.granted_ranges = std::move(granted_ranges);
    locks.grants.insert(std::move(grant));
    release->result = Failure(response.error());
  } else {
    if (response || !is_client_refusal(response.error()))
      remove_range(locks.requested_ranges, lock);
    if (const auto found = locks.grants.find(owner_key); found != locks.grants.end()) {
      found->second.exclusive_ranges.remove(Range{lock.begin, lock.end});
    }
  }
  notify_observer(inode_id);
}

Task<void> LockManager::release_ungranted_ranges(InodeId inode_id) {
  InodeLocks& locks = begin_request(inode_id);
  const absl::Cleanup finish_request = [&] { end_request(inode_id); };
  const auto permit = co_await locks.request_mutex.acquire();
  OwnerRanges ungranted_ranges = locks.requested_ranges;
  for (const auto& [owner_key, ranges] : locks.granted_ranges)
    ungranted_ranges[owner_key].remove(ranges);
  for (const auto& [owner_key, ranges] : ungranted_ranges) {
    for (const Range range : ranges) {
      const FileLock lock{.owner = owner_key.first,
                          .begin = range.begin,
                          .end = range.end,
                          .is_flock = owner_key.second};
      if (co_await send_release(inode_id, lock)) remove_range(locks.requested_ranges, lock);
    }
  }
}

Task<Result<void>> LockManager::send_release(InodeId inode_id, FileLock lock) {
  const proto::MutationRequest request =
      make_lock_request(inode_id, lock, session_.get_client_id());
  const auto send_request = [&] {
    return session_.send_mutation(request, runtime_.get_time() + options_.operation_timeout);
  };
  const auto response = co_await retry_operation(runtime_, send_request, is_transient_error);
  inodes_.at(inode_id)->last_response_time = runtime_.get_time();
  if (!response) co_return Failure(response.error());
  co_return Result<void>{};
}

}  // namespace quorumfs
