#include "client/lock_manager.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/log.h"

namespace quorumfs {
namespace {

constexpr Duration kRenewalTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;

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

}  // namespace

LockManager::LockManager(Runtime& runtime, MetadataSession& session, const ClientOptions& options)
    : runtime_(runtime), session_(session), options_(options), scope_(runtime) {}

Task<Result<void>> LockManager::set_lock(InodeId inode_id, FileLock lock) {
  if (lock.begin >= lock.end) {
    co_return make_error(ErrorCode::kInvalidArgument, "lock range [{}, {}) is empty", lock.begin,
                         lock.end);
  }
  const Deadline deadline = runtime_.get_time() + options_.operation_timeout;
  if (lock.type == LockType::kUnlocked) co_return co_await release_lock(inode_id, lock, deadline);
  co_return co_await acquire_lock(inode_id, lock, deadline);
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

bool LockManager::has_locks(InodeId inode_id) const {
  const auto partition = partitions_.find(get_inode_partition(inode_id));
  if (partition == partitions_.end()) return false;
  const auto holder = partition->second.holders.lower_bound({inode_id, 0, false});
  return holder != partition->second.holders.end() && std::get<0>(holder->first) == inode_id;
}

bool LockManager::has_lost_locks(InodeId inode_id) const {
  if (!has_locks(inode_id)) return false;
  const auto& holders = partitions_.at(get_inode_partition(inode_id)).holders;
  return std::any_of(holders.lower_bound({inode_id, 0, false}),
                     holders.upper_bound({inode_id, UINT64_MAX, true}),
                     [](const auto& holder) { return holder.second.is_lost; });
}

Task<Result<void>> LockManager::confirm_locks(InodeId inode_id, Deadline deadline) {
  const PartitionId partition_id = get_inode_partition(inode_id);
  QFS_CO_RETURN_IF_ERROR(co_await wait_for_lease(partition_id, deadline));
  if (!has_lost_locks(inode_id)) co_return Result<void>{};

  // Locks also end with their file.
  proto::GetAttributesRequest request;
  request.add_inode_ids(inode_id);
  QFS_CO_ASSIGN_OR_RETURN(
      const proto::GetAttributesResponse response,
      co_await session_.send_query(partition_id, kGetAttributes, std::move(request), deadline));
  if (response.attributes().empty() || response.attributes(0).link_count() == 0) {
    co_return make_error(ErrorCode::kFileGone, "inode {} was deleted", inode_id);
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "a lock on inode {} expired; unlock or close the file before writing",
                       inode_id);
}

Task<Result<void>> LockManager::acquire_lock(InodeId inode_id, FileLock lock, Deadline deadline) {
  const PartitionId partition_id = get_inode_partition(inode_id);
  PartitionLocks& partition = partitions_[partition_id];
  if (!co_await partition.changed.wait_until([&] { return partition.pending_release_count == 0; },
                                             deadline)) {
    co_return make_error(ErrorCode::kUnavailable, "partition {} has not confirmed an unlock",
                         partition_id);
  }
  // A renewal reports only whether any lock is left, so a new lock could hide the loss of others.
  QFS_CO_RETURN_IF_ERROR(co_await wait_for_lease(partition_id, deadline));

  bool is_granted = false;
  absl::Cleanup record_holder = [&] {
    Holder& holder = partition.holders[{inode_id, lock.owner, lock.is_flock}];
    holder.ranges.add(Range{lock.begin, lock.end});
    if (is_granted && !holder.grant_time) holder.grant_time = runtime_.get_time();
    if (!std::exchange(partition.is_renewing, true)) scope_.spawn(renew_locks(partition_id));
  };
  Result<void> result = co_await send_lock(inode_id, lock, deadline);
  is_granted = result.has_value();
  if (!is_granted && !has_error(result, ErrorCode::kOutcomeUnknown)) {
    std::move(record_holder).Cancel();
  }
  co_return result;
}

Task<Result<void>> LockManager::release_lock(InodeId inode_id, FileLock lock, Deadline deadline) {
  const PartitionId partition_id = get_inode_partition(inode_id);
  PartitionLocks& partition = partitions_[partition_id];
  const auto holder = partition.holders.find({inode_id, lock.owner, lock.is_flock});
  if (holder == partition.holders.end()) co_return Result<void>{};
  holder->second.ranges.remove(Range{lock.begin, lock.end});
  if (holder->second.ranges.empty()) partition.holders.erase(holder);

  ++partition.pending_release_count;
  scope_.spawn(deliver_release(inode_id, lock));
  if (!co_await partition.changed.wait_until([&] { return partition.pending_release_count == 0; },
                                             deadline)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "partition {} has not confirmed the unlock of inode {}", partition_id,
                         inode_id);
  }
  co_return Result<void>{};
}

Task<void> LockManager::deliver_release(InodeId inode_id, FileLock lock) {
  while (is_transient_failure(
      co_await send_lock(inode_id, lock, runtime_.get_time() + options_.operation_timeout))) {
    co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
  }
  PartitionLocks& partition = partitions_[get_inode_partition(inode_id)];
  --partition.pending_release_count;
  partition.changed.notify_all();
}

Task<Result<void>> LockManager::send_lock(InodeId inode_id, FileLock lock, Deadline deadline) {
  proto::MutationRequest request;
  request.mutable_set_file_lock()->set_inode_id(inode_id);
  *request.mutable_set_file_lock()->mutable_lock() =
      to_lock_message(lock, session_.get_client_id());
  QFS_CO_RETURN_IF_ERROR(co_await session_.send_mutation(std::move(request), deadline));
  co_return Result<void>{};
}

Task<Result<void>> LockManager::wait_for_lease(PartitionId partition_id, Deadline deadline) {
  PartitionLocks& partition = partitions_[partition_id];
  if (!co_await partition.changed.wait_until(
          [&] { return !partition.is_renewing || runtime_.get_time() < partition.lease_expiry; },
          deadline)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "partition {} has not renewed this client's locks", partition_id);
  }
  co_return Result<void>{};
}

Task<void> LockManager::renew_locks(PartitionId partition_id) {
  PartitionLocks& partition = partitions_[partition_id];
  proto::RenewLocksRequest request;
  request.set_client_id(session_.get_client_id());
  while (!partition.holders.empty()) {
    const TimePoint send_time = runtime_.get_time();
    const Result<proto::RenewLocksResponse> response = co_await session_.send_query(
        partition_id, kRenewLocks, request, send_time + kRenewalTimeout);
    if (!response) {
      co_await runtime_.sleep_for(runtime_.add_jitter(kRetryDelay));
      continue;
    }
    for (auto& [key, holder] : partition.holders) {
      if (response->holds_locks()) break;
      if (holder.is_lost || !holder.grant_time || *holder.grant_time > send_time) continue;
      holder.is_lost = true;
      QFS_LOG_WARNING("a lock on inode {} has expired or ended with its file", std::get<0>(key));
    }
    const Duration timeout = std::chrono::milliseconds(response->timeout_ms());
    partition.lease_expiry = send_time + timeout * 3 / 4;
    partition.changed.notify_all();
    co_await runtime_.sleep_until(send_time + std::max(timeout / 4, kRetryDelay));
  }
  partition.is_renewing = false;
  partition.changed.notify_all();
}

}  // namespace quorumfs
