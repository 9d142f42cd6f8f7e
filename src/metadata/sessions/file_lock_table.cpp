#include "metadata/sessions/file_lock_table.h"

#include <algorithm>
#include <set>
#include <vector>

#include "metadata/state/keys.h"
#include "protocol/gateway_locks.h"

namespace quorumfs {
namespace {

constexpr int kMinCachedListLength = 16;
// Other programs on a gateway can lock a few files too.
constexpr size_t kMaxExaminedInodeCount = 64;

bool has_same_owner(const proto::FileLock& left, const proto::FileLock& right) {
  return left.client_id() == right.client_id() && left.owner() == right.owner() &&
         left.is_flock() == right.is_flock();
}

std::optional<proto::FileLock> find_conflict_in(const proto::FileLockList& list,
                                                const proto::FileLock& lock) {
  if (lock.type() == proto::LOCK_TYPE_UNLOCKED) return std::nullopt;
  for (const proto::FileLock& other : list.locks()) {
    if (other.is_flock() == lock.is_flock() && !has_same_owner(other, lock) &&
        other.begin() < lock.end() && lock.begin() < other.end() &&
        (other.type() == proto::LOCK_TYPE_EXCLUSIVE || lock.type() == proto::LOCK_TYPE_EXCLUSIVE)) {
      return other;
    }
  }
  return std::nullopt;
}

// The owner's locks of the same type are merged with `lock`, and those of another type are cut.
proto::FileLockList overlay_lock(const proto::FileLockList& list, const proto::FileLock& lock) {
  proto::FileLockList new_list;
  proto::FileLock merged = lock;
  for (const proto::FileLock& other : list.locks()) {
    if (!has_same_owner(other, lock) || other.end() < lock.begin() || lock.end() < other.begin()) {
      *new_list.add_locks() = other;
    } else if (other.type() == lock.type()) {
      merged.set_begin(std::min(merged.begin(), other.begin()));
      merged.set_end(std::max(merged.end(), other.end()));
    } else {
      if (other.begin() < lock.begin()) (*new_list.add_locks() = other).set_end(lock.begin());
      if (other.end() > lock.end()) (*new_list.add_locks() = other).set_begin(lock.end());
    }
  }
  if (lock.type() != proto::LOCK_TYPE_UNLOCKED) *new_list.add_locks() = merged;
  return new_list;
}

bool is_abandoned(const proto::FileLock& lock) {
  return (lock.process_id() & kAbandonedLockFlag) != 0;
}

// Passes the gateway locks of the owner of `reference` to a holder that never renews them.
void abandon_owner(proto::FileLockList& list, const proto::FileLock& reference) {
  for (proto::FileLock& lock : *list.mutable_locks()) {
    if (!has_same_owner(lock, reference) || (lock.process_id() & kGatewayProcessFlag) == 0)
      continue;
    // Client ids are random, so each process of the server gets its own holder and timeout.
    lock.set_client_id(reference.client_id() + reference.process_id());
    lock.set_process_id(lock.process_id() | kAbandonedLockFlag);
  }
}

// Before version 3, there are no `silent_holders`.
bool may_reclaim_lock(const proto::FileLock& lock, const proto::FileLock& conflict,
                      const proto::SilentHolders& silent_holders) {
  const auto is_failed_holder = [&](const proto::SilentHolder& holder) {
    return holder.holder_id() == conflict.client_id() &&
           holder.silence_ms() * 1ms > kGatewayFailureTimeout;
  };
  return (lock.process_id() & kGatewayProcessFlag) != 0 &&
         lock.process_id() == (conflict.process_id() & ~kAbandonedLockFlag) &&
         (is_abandoned(conflict) ||
          std::ranges::any_of(silent_holders.lock_holders(), is_failed_holder));
}

std::set<uint64_t> list_clients(const proto::FileLockList& list) {
  std::set<uint64_t> client_ids;
  for (const proto::FileLock& lock : list.locks()) client_ids.insert(lock.client_id());
  return client_ids;
}

}  // namespace

FileLockTable::FileLockTable(GroupStore& store) : store_(store) {
  store_.scan(keys::get_tag_begin(keys::kLockHolderTag), keys::get_tag_end(keys::kLockHolderTag),
              [&](std::string_view key, std::string_view) {
                ++holders_[keys::KeyParser(key).read_integer<uint64_t>()];
                return true;
              });
}

proto::FileLockList FileLockTable::load_locks(InodeId inode_id) const {
  proto::FileLockList list;
  store_.get_record(keys::FixedKey(keys::kFileLocksTag, inode_id), list);
  return list;
}

void FileLockTable::store_locks(proto::InodeRecord& inode, const proto::FileLockList& old_list,
                                const proto::FileLockList& new_list) {
  const InodeId inode_id = inode.attributes().inode_id();
  cached_lists_.erase(inode_id);
  inode.set_has_file_locks(!new_list.locks().empty());
  if (inode.has_file_locks()) {
    store_.put_record(keys::FixedKey(keys::kFileLocksTag, inode_id), new_list);
  } else {
    store_.erase(keys::FixedKey(keys::kFileLocksTag, inode_id));
  }

  std::set<uint64_t> former_client_ids = list_clients(old_list);
  for (const uint64_t client_id : list_clients(new_list)) {
    if (former_client_ids.erase(client_id) > 0) continue;
    store_.put(keys::FixedKey(keys::kLockHolderTag, client_id, inode_id), {});
    ++holders_[client_id];
  }
  for (const uint64_t client_id : former_client_ids) {
    store_.erase(keys::FixedKey(keys::kLockHolderTag, client_id, inode_id));
    if (--holders_[client_id] == 0) holders_.erase(client_id);
  }
}

std::optional<proto::FileLock> FileLockTable::find_conflict(InodeId inode_id,
                                                            const proto::FileLock& lock) const {
  if (const auto cached = cached_lists_.find(inode_id); cached != cached_lists_.end()) {
    return find_conflict_in(cached->second, lock);
  }
  proto::FileLockList list = load_locks(inode_id);
  std::optional<proto::FileLock> conflict = find_conflict_in(list, lock);
  if (list.locks_size() >= kMinCachedListLength) cached_lists_.emplace(inode_id, std::move(list));
  return conflict;
}

bool FileLockTable::has_required_locks(InodeId inode_id,
                                       const proto::MutationRequest& request) const {
  std::set<std::pair<uint64_t, bool>> missing_owners;
  for (const proto::FileLockOwner& owner : request.required_lock_owners()) {
    missing_owners.emplace(owner.owner(), owner.is_flock());
  }
  const proto::FileLockList list = load_locks(inode_id);
  for (const proto::FileLock& lock : list.locks()) {
    if (lock.client_id() != request.session().client_id()) continue;
    missing_owners.erase({lock.owner(), lock.is_flock()});
  }
  return missing_owners.empty();
}

bool FileLockTable::has_lock(uint64_t client_id,
                             const proto::RequiredFileLock& required_lock) const {
  const proto::FileLockList list = load_locks(required_lock.inode_id());
  return std::ranges::any_of(list.locks(), [&](const proto::FileLock& lock) {
    return lock.client_id() == client_id && lock.owner() == required_lock.owner().owner() &&
           lock.is_flock() == required_lock.owner().is_flock();
  });
}

bool FileLockTable::is_gateway(uint64_t client_id) const {
  const std::vector<InodeId> inode_ids = list_locked_inodes(client_id, kMaxExaminedInodeCount);
  return std::ranges::any_of(inode_ids, [&](InodeId inode_id) {
    const proto::FileLockList list = load_locks(inode_id);
    return std::ranges::any_of(list.locks(), [&](const proto::FileLock& lock) {
      return lock.client_id() == client_id && (lock.process_id() & kGatewayProcessFlag) != 0;
    });
  });
}

Result<void> FileLockTable::set_lock(proto::InodeRecord& inode, const proto::FileLock& lock,
                                     const proto::SilentHolders& silent_holders) {
  if (lock.type() == proto::LOCK_TYPE_UNLOCKED && !inode.has_file_locks()) return {};
  const InodeId inode_id = inode.attributes().inode_id();
  const proto::FileLockList old_list = load_locks(inode_id);
  proto::FileLockList new_list = old_list;
  while (const std::optional<proto::FileLock> conflict = find_conflict_in(new_list, lock)) {
    if (!may_reclaim_lock(lock, *conflict, silent_holders)) {
      return make_error(ErrorCode::kWouldBlock, "inode_id={} is locked by client_id={:x}", inode_id,
                        conflict->client_id());
    }
    if (!is_abandoned(*conflict)) {
      // An owner that keeps any range is not fenced.
      abandon_owner(new_list, *conflict);
      continue;
    }
    proto::FileLock release = *conflict;
    release.set_type(proto::LOCK_TYPE_UNLOCKED);
    release.set_begin(lock.begin());
    release.set_end(lock.end());
    new_list = overlay_lock(new_list, release);
  }
  new_list = overlay_lock(new_list, lock);
  if (new_list.locks_size() > kMaxLocksPerInode) {
    return make_error(ErrorCode::kTooManyLocks, "inode_id={} has {} locks", inode_id,
                      kMaxLocksPerInode);
  }
  store_locks(inode, old_list, new_list);
  return {};
}

void FileLockTable::abandon_locks(proto::InodeRecord& inode, const proto::FileLock& release) {
  if (!inode.has_file_locks()) return;
  const proto::FileLockList old_list = load_locks(inode.attributes().inode_id());
  proto::FileLockList new_list = old_list;
  abandon_owner(new_list, release);
  store_locks(inode, old_list, new_list);
}

void FileLockTable::release_inode_locks(proto::InodeRecord& inode) {
  if (inode.has_file_locks()) store_locks(inode, load_locks(inode.attributes().inode_id()), {});
}

std::vector<InodeId> FileLockTable::list_locked_inodes(uint64_t client_id, size_t limit) const {
  std::vector<InodeId> inode_ids;
  const std::string prefix = encode_key(keys::kLockHolderTag, client_id);
  store_.scan(prefix, get_prefix_end(prefix), [&](std::string_view key, std::string_view) {
    inode_ids.push_back(decode_key_integer<InodeId>(key, prefix.size()));
    return inode_ids.size() < limit;
  });
  return inode_ids;
}

void FileLockTable::release_client_locks(proto::InodeRecord& inode, uint64_t client_id) {
  const proto::FileLockList old_list = load_locks(inode.attributes().inode_id());
  proto::FileLockList new_list;
  for (const proto::FileLock& lock : old_list.locks()) {
    if (lock.client_id() != client_id) *new_list.add_locks() = lock;
  }
  store_locks(inode, old_list, new_list);
}

}  // namespace quorumfs
