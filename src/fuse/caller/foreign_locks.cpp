#include "fuse/caller/foreign_locks.h"

#include <unistd.h>

#include <algorithm>

#include "client/client.h"
#include "fuse/caller/process_ancestry.h"

namespace quorumfs {
namespace {

// If several mounts have a lock on one file, that of the nearest process counts, and then the
// newest. A process that has locked the file again acts as its next holder, so none of the earlier
// mount's locks count.
std::vector<MountLocks> find_foreign_locks(uint64_t cluster_id, uint64_t own_client_id,
                                           pid_t thread_id, uint32_t session_id) {
  std::vector<MountLocks> mounts = read_lock_records(cluster_id, session_id);
  // The distance, the negated request time, and the client id.
  std::map<InodeId, std::set<std::tuple<size_t, Duration, uint64_t>>> candidates;
  for (const MountLocks& mount : mounts) {
    std::map<InodeId, LockHolders> holders;
    for (const ExclusiveLock& lock : mount.locks) holders[lock.inode_id].add_lock(lock);
    for (const auto& [inode_id, distance] :
         list_related_inodes(thread_id, static_cast<pid_t>(session_id), holders,
                             mount.device_number, mount.is_mount_running)) {
      candidates[inode_id].emplace(distance, -holders.at(inode_id).request_time.time_since_epoch(),
                                   mount.client_id);
    }
  }
  std::set<uint64_t> ignored_client_ids{own_client_id};
  for (const auto& [inode_id, locks] : candidates) {
    for (auto lock = std::next(locks.begin()); lock != locks.end(); ++lock)
      ignored_client_ids.insert(std::get<2>(*lock));
  }
  for (MountLocks& mount : mounts) {
    std::erase_if(mount.locks, [&](const ExclusiveLock& lock) {
      const auto found = candidates.find(lock.inode_id);
      return found == candidates.end() || std::get<2>(*found->second.begin()) != mount.client_id;
    });
  }
  std::erase_if(mounts, [&](const MountLocks& mount) {
    return ignored_client_ids.contains(mount.client_id) || mount.locks.empty();
  });
  return mounts;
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

Task<Result<void>> verify_foreign_locks(Client& client, pid_t thread_id, uint32_t session_id,
                                        Deadline deadline, LockSearchRunner run_search) {
  if (!has_foreign_lock_records(client, session_id)) co_return Result<void>{};
  const LockSearch search =
      std::bind_front(find_foreign_locks, client.get_cluster_view().get_map()->cluster_id(),
                      client.get_metadata_session().get_client_id(), thread_id, session_id);
  std::vector<MountLocks> mounts = co_await run_search(search);
  while (true) {
    const Result<void> result = co_await verify_mounts(client, mounts, deadline);
    if (!has_error(result, ErrorCode::kLockLost)) co_return result;
    // A concurrent unlock can overtake the renewal. It removes its record first.
    std::vector<MountLocks> current_mounts = co_await run_search(search);
    if (current_mounts == mounts) co_return result;
    mounts = std::move(current_mounts);
  }
}

void enable_lock_fencing(Client& client) {
  client.get_lock_manager().set_change_check([&client](Deadline deadline) {
    return verify_foreign_locks(client, getpid(), getsid(0), deadline, run_search_on_loop);
  });
}

}  // namespace quorumfs
