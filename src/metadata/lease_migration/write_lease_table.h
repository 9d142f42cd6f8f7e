#pragma once

#include <map>
#include <utility>

#include "common/ids.h"
#include "common/result.h"
#include "proto/write_lease.pb.h"
#include "replication/group_store.h"

namespace quorumfs {

// The write leases that version 0.4.0 or 0.5.0 has left in one partition. The file of such a lease
// may lack acknowledged appends until the leader has migrated it. All are also in memory.
class WriteLeaseTable {
 public:
  explicit WriteLeaseTable(GroupStore& store);

  const std::map<InodeId, proto::WriteLeaseRecord>& get_leases() const { return leases_; }
  // These return null if there is no such lease.
  const proto::WriteLeaseRecord* find_lease(InodeId inode_id) const;
  const proto::WriteLeaseRecord* find_lease(InodeId inode_id, uint64_t lease_id) const;
  const proto::WriteLeaseRecord* find_ended_lease(InodeId inode_id, uint64_t lease_id) const;
  bool has_blocked_lease(InodeId inode_id) const;
  // Errors: kConflict.
  Result<void> check_not_leased(InodeId inode_id) const;
  // Returns the epoch below which no segment can get a commit, not even that of a migration.
  Epoch limit_watermark(Epoch commit_watermark) const;

  // Adds or replaces a record.
  void put_record(proto::WriteLeaseRecord record);
  void erase_lease(InodeId inode_id);
  // Erases the records that those versions kept after the end of a lease, if their `session_epoch`
  // is below `session_watermark`.
  void erase_ended_leases(Epoch session_watermark);
  void erase_all_records();

 private:
  void index_record(proto::WriteLeaseRecord record);

  GroupStore& store_;
  std::map<InodeId, proto::WriteLeaseRecord> leases_;
  // By inode id and lease id.
  std::map<std::pair<InodeId, uint64_t>, proto::WriteLeaseRecord> ended_leases_;
};

// Returns the lowest epoch of the lease's segments.
Epoch get_lowest_epoch(const proto::WriteLease& lease);

}  // namespace quorumfs
