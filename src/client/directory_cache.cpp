#include "client/directory_cache.h"

#include <algorithm>

namespace quorumfs {
namespace {

// Leases last about a second, so a full table is mostly expired and is simply cleared.
constexpr size_t kMaxCachedCount = 16384;
// The part of a lease that is not used. It covers clock rate drift and the kernel's timer ticks.
constexpr int kLeaseMarginDivisor = 10;

template <typename Table, typename Key>
std::optional<typename Table::mapped_type> find_leased(const Table& table, const Key& key,
                                                       TimePoint now) {
  const auto found = table.find(key);
  if (found == table.end() || found->second.lease_expiry <= now) return std::nullopt;
  return found->second;
}

template <typename Table, typename Key, typename Value>
void insert_leased(Table& table, Key key, const Value& value, TimePoint now) {
  if (value.lease_expiry <= now) return;
  if (table.size() >= kMaxCachedCount) table.clear();
  table.insert_or_assign(std::move(key), value);
}

}  // namespace

DirectoryCache::PendingChange::PendingChange(DirectoryCache& cache, std::vector<Key> keys)
    : cache_(cache), keys_(std::move(keys)) {
  // Removing, replacing or moving an entry also changes the attributes of its directory.
  for (size_t i = 0, key_count = keys_.size(); i < key_count; ++i) {
    const auto found = cache_.entries_.find(keys_[i]);
    if (found != cache_.entries_.end()) keys_.emplace_back(found->second.inode_id, "");
  }
  for (const Key& key : keys_) ++cache_.pending_change_counts_[key];
}

DirectoryCache::PendingChange::~PendingChange() {
  for (const Key& key : keys_) {
    if (--cache_.pending_change_counts_[key] == 0) cache_.pending_change_counts_.erase(key);
  }
}

std::optional<DirectoryCache::Entry> DirectoryCache::find_entry(InodeId parent_id,
                                                                const std::string& name) const {
  const Key key(parent_id, name);
  if (pending_change_counts_.contains(key)) return std::nullopt;
  return find_leased(entries_, key, runtime_.get_time());
}

std::optional<FileAttributes> DirectoryCache::find_attributes(InodeId directory_id) const {
  if (pending_change_counts_.contains(Key(directory_id, ""))) return std::nullopt;
  return find_leased(attributes_, directory_id, runtime_.get_time());
}

TimePoint DirectoryCache::get_lease_expiry(Ticket ticket, uint32_t lease_duration_ms) const {
  if (ticket.invalidation_count != invalidation_count_) return {};
  const Duration duration = std::chrono::milliseconds(lease_duration_ms);
  return ticket.time + duration - duration / kLeaseMarginDivisor;
}

void DirectoryCache::insert_entry(InodeId parent_id, const std::string& name, Entry entry) {
  insert_leased(entries_, std::pair(parent_id, name), entry, runtime_.get_time());
}

void DirectoryCache::insert_attributes(const FileAttributes& attributes) {
  // The response may be older than one of this client's own changes to the directory.
  FileAttributes merged = attributes;
  if (const auto found = attributes_.find(attributes.handle.inode_id);
      found != attributes_.end() && found->second.ctime_ns > attributes.ctime_ns &&
      found->second.mtime_ns == found->second.ctime_ns) {
    merged.mtime_ns = merged.ctime_ns = found->second.ctime_ns;
  }
  insert_leased(attributes_, attributes.handle.inode_id, merged, runtime_.get_time());
}

void DirectoryCache::set_modification_time(InodeId directory_id, int64_t time_ns) {
  const auto found = attributes_.find(directory_id);
  if (found == attributes_.end()) return;
  FileAttributes& attributes = found->second;
  attributes.mtime_ns = attributes.ctime_ns = std::max(attributes.ctime_ns, time_ns);
}

void DirectoryCache::invalidate_entry(InodeId parent_id, const std::string& name) {
  ++invalidation_count_;
  entries_.erase(std::pair(parent_id, name));
}

void DirectoryCache::invalidate_attributes(InodeId directory_id) {
  ++invalidation_count_;
  attributes_.erase(directory_id);
}

void DirectoryCache::invalidate_all() {
  ++invalidation_count_;
  entries_.clear();
  attributes_.clear();
}

}  // namespace quorumfs
