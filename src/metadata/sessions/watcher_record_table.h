#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <vector>

#include "common/ids.h"
#include "proto/partition.pb.h"
#include "replication/group_store.h"

namespace quorumfs {

// Sorted client ids. {kAnyWatcherId} stands for all clients.
using WatcherIds = std::vector<uint64_t>;
inline constexpr uint64_t kAnyWatcherId = 0;

// Returns the key of a client's own record. That has the client's id if the records of its files
// include it, and kAnyWatcherId if it is unlisted: it may then watch any file.
inline FileHandle make_client_record_key(uint64_t client_id) { return {0, client_id}; }
inline bool is_client_record_key(FileHandle key) { return key.inode_id == 0; }

// The replicated records of the clients that may watch each file of one partition. They tell a new
// leader whose registrations to wait for. All records are also in memory.
class WatcherRecordTable {
 public:
  explicit WatcherRecordTable(GroupStore& store);

  // No value is empty.
  const absl::btree_map<FileHandle, WatcherIds>& get_records() const { return records_; }
  WatcherIds get_watcher_ids(FileHandle handle) const;
  // Returns whether a client other than `client_id` may watch a generation of the inode.
  bool has_other_watcher(InodeId inode_id, uint64_t client_id) const;
  void update_records(const proto::UpdateWatcherRecords& command);

 private:
  void update_unlisted_clients(FileHandle key, const WatcherIds& client_ids);

  GroupStore& store_;
  absl::btree_map<FileHandle, WatcherIds> records_;
  absl::btree_set<uint64_t> unlisted_client_ids_;
};

}  // namespace quorumfs
