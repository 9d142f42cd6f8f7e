#pragma once

#include <absl/container/btree_map.h>

#include <set>

#include "common/ids.h"
#include "common/result.h"
#include "proto/read_lease.pb.h"
#include "replication/group_store.h"

namespace quorumfs {

// The replicated set of inodes on which clients may hold read leases at one partition. Only the
// leader knows the holders. The whole set is also in memory.
class ReadLeaseTable {
 public:
  explicit ReadLeaseTable(GroupStore& store);

  // The value is the longest duration of a lease on the inode, in milliseconds. Earlier versions
  // stored 0 for a file and 1 for a directory.
  const absl::btree_map<InodeId, uint64_t>& get_inodes() const { return inodes_; }
  void update_inodes(const proto::UpdateReadLeases& command);

  // Fails with kConflict, and marks the inode as contended, if it is in the set.
  Result<void> check_not_leased(InodeId inode_id);
  // The inodes whose leases the leader must recall. Not part of the replicated state.
  const std::set<InodeId>& get_contended_inodes() const { return contended_inodes_; }

 private:
  void add_inode(InodeId inode_id, uint64_t duration_ms);

  GroupStore& store_;
  absl::btree_map<InodeId, uint64_t> inodes_;
  std::set<InodeId> contended_inodes_;
};

}  // namespace quorumfs
