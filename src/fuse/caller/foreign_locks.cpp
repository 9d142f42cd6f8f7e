#include "fuse/caller/foreign_locks.h"

#include <unistd.h>

#include <algorithm>

#include "client/client.h"
#include "fuse/caller/process_ancestry.h"

namespace quorumfs {
namespace {

// Returns whether the process, or an ancestor no further than the holder of `lock`, has locked that
// file again through another mount. It then acts as the next holder.
bool is_locked_again(const ExclusiveLock& lock, size_t distance, uint64_t client_id,
                     const std::vector<MountLocks>& mounts, const std::vector<pid_t>& ancestry) {
  const auto find_holder = [&](const ExclusiveLock& other) -> size_t {
    return std::ranges::find(ancestry, static_cast<pid_t>(other.process_id)) - ancestry.begin();
  };
  if (find_holder(lock) < ancestry.size()) distance = find_holder(lock);
  const auto is_next_lock = [&](const ExclusiveLock& other) {
    return other.inode_id == lock.inode_id && other.request_time > lock.request_time &&
           find_holder(other) < ancestry.size() && find_holder(other) <= distance;
  };
  return std::ranges::any_of(mounts, [&](const MountLocks& mount) {
    return mount.client_id != client_id && std::ranges::any_of(mount.locks, is_next_lock);
  });
}

std::vector<MountLocks> find_foreign_locks(uint64_t cluster_id, uint64_t own_client_id,
                                           pid_t thread_id, uint32_t session_id) {
  const std::vector<MountLocks> mounts = read_lock_records(cluster_id, session_id);
  const std::vector<pid_t> ancestry = read_ancestry(thread_id, static_cast<pid_t>(session_id));
  std::vector<MountLocks> related_mounts;
  for (MountLocks mount : mounts) {
    if (mount.client_id == own_client_id) continue;
    std::map<InodeId, LockHolders> holders;
    for (const ExclusiveLock& lock : mount.locks) holders[lock.inode_id].add_lock(lock);
    const std::map<InodeId, size_t> distances =
        list_related_inodes(thread_id, static_cast<pid_t>(session_id), holders, mount.device_number,
                            mount.is_mount_running);
    std::erase_if(mount.locks,
                  [&](const ExclusiveLock& lock) { return !distances.contains(lock.inode_id); });
    const auto is_replaced = [&](const ExclusiveLock& lock) {
      return is_locked_again(lock, distances.at(lock.inode_id), mount.client_id, mounts, ancestry);
    };
    if (!mount.locks.empty() && std::ranges::none_of(mount.locks, is_replaced))
      related_mounts.push_back(std::move(mount));
  }
  return related_mounts;
}

Task<Result<void>> verify_mounts(Client& client, const std::vector<MountLocks>& mounts,
                                 Deadline deadline) {
  for (const MountLocks& mount : mounts) {
    if (!mount.is_mount_running) {
      co_return make_error(ErrorCode::kLockLost,
                           "a lock on inode_id={} has ended with its mount; close that file before "
                           "changing any other",
                           mount.locks.front().inode_id);
    }
    QFS_CO_RETURN_IF_ERROR(
        co_await client.get_lock_manager().renew_locks(mount.client_id, mount.locks, deadline));
  }
  co_return Result<void>{};
}

// Unlike the loop of a mount, this one serves nothing that the inspected processes wait for.
Task<std::vector<MountLocks>> run_search_on_loop(LockSearch search) { co_return search(); }

}  // namespace

Task<Result<ChangeGuard>> verify_foreign_locks(Client& client, pid_t thread_id,
                                               RecordedChange change, Deadline deadline,
                                               LockSearchRunner run_search) {
  const uint32_t session_id = change.process_session_id;
  if (!has_foreign_lock_records(client, session_id)) co_return ChangeGuard();
  // A release that starts during the search must find the record.
  ChangeGuard guard = record_change(client, change);
  const LockSearch search =
      std::bind_front(find_foreign_locks, client.get_cluster_view().get_map()->cluster_id(),
                      client.get_metadata_session().get_client_id(), thread_id, session_id);
  std::vector<MountLocks> mounts = co_await run_search(search);
  while (true) {
    const Result<void> result = co_await verify_mounts(client, mounts, deadline);
    if (result) co_return mounts.empty() ? ChangeGuard() : std::move(guard);
    if (!has_error(result, ErrorCode::kLockLost)) co_return Failure(result.error());
    // A concurrent unlock can overtake the renewal. It removes its record first.
    std::vector<MountLocks> current_mounts = co_await run_search(search);
    if (current_mounts == mounts) co_return Failure(result.error());
    mounts = std::move(current_mounts);
  }
}

void enable_lock_fencing(Client& client) {
  client.get_lock_manager().set_change_check(
      [&client](PartitionId partition_id, Deadline check_deadline, Deadline change_deadline) {
        return verify_foreign_locks(
            client, getpid(), {static_cast<uint32_t>(getsid(0)), partition_id, change_deadline},
            check_deadline, run_search_on_loop);
      });
}

}  // namespace quorumfs
