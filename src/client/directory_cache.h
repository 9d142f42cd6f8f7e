#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "client/file_types.h"
#include "io/runtime.h"

namespace quorumfs {

// Directories' entries in their parents, and their attributes, for as long as they are leased.
// Leases need not hold off their own client, so the owner must report its own mutations.
class DirectoryCache {
 public:
  // Identifies the moment before a request for a lease was sent.
  struct Ticket {
    TimePoint time;
    uint64_t invalidation_count = 0;
  };
  struct Entry {
    InodeId inode_id = 0;
    TimePoint lease_expiry;
  };

  // An entry is named by its parent and name, and a directory's attributes by an empty name.
  using Key = std::pair<InodeId, std::string>;

  // Hides cached values while a mutation of them is in progress. Other clients see it from its
  // commit, which precedes the response. Must not outlive the cache.
  class PendingChange {
   public:
    PendingChange(DirectoryCache& cache, std::vector<Key> keys);
    PendingChange(const PendingChange&) = delete;
    ~PendingChange();

   private:
    DirectoryCache& cache_;
    std::vector<Key> keys_;
  };

  explicit DirectoryCache(Runtime& runtime) : runtime_(runtime) {}

  std::optional<Entry> find_entry(InodeId parent_id, const std::string& name) const;
  std::optional<FileAttributes> find_attributes(InodeId directory_id) const;

  Ticket get_ticket() const { return {runtime_.get_time(), invalidation_count_}; }
  // Returns when a lease that was granted after `ticket` must no longer be used. That is in the
  // past if there was an invalidation meanwhile.
  TimePoint get_lease_expiry(Ticket ticket, uint32_t lease_duration_ms) const;
  // These ignore an expired lease.
  void insert_entry(InodeId parent_id, const std::string& name, Entry entry);
  void insert_attributes(const FileAttributes& attributes);

  // Records that this client changed the entries of a directory at `time_ns`.
  void set_modification_time(InodeId directory_id, int64_t time_ns);
  void invalidate_entry(InodeId parent_id, const std::string& name);
  void invalidate_attributes(InodeId directory_id);
  void invalidate_all();

 private:
  Runtime& runtime_;
  uint64_t invalidation_count_ = 0;
  absl::flat_hash_map<Key, int> pending_change_counts_;
  absl::flat_hash_map<Key, Entry> entries_;
  absl::flat_hash_map<InodeId, FileAttributes> attributes_;
};

}  // namespace quorumfs
