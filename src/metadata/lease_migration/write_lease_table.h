#pragma once

#include <map>
#include <set>

#include "common/ids.h"
#include "common/result.h"
#include "proto/write_lease.pb.h"
#include "replication/group_store.h"

namespace quorumfs {

// The write leases of one partition, and the final sizes of ended ones. All are also in memory.
class WriteLeaseTable {
 public:
  explicit WriteLeaseTable(GroupStore& store);

  // The leases that have not ended.
  const std::map<InodeId, proto::WriteLeaseRecord>& get_leases() const { return leases_; }
  // These return null if there is no such lease, or it has ended.
  const proto::WriteLeaseRecord* find_lease(InodeId inode_id) const;
  const proto::WriteLeaseRecord* find_lease(InodeId inode_id, uint64_t lease_id) const;
  // Returns null unless the lease has ended and its final size was kept.
  const proto::WriteLeaseRecord* find_ended_lease(InodeId inode_id, uint64_t lease_id) const;
  // At least the `grant_log_index` of every lease, and below that of every later one.
  uint64_t get_last_grant_index() const { return last_grant_index_; }

  // Of the command that is being applied.
  void set_log_index(uint64_t log_index) { log_index_ = log_index; }
  uint64_t get_log_index() const { return log_index_; }

  // Adds or replaces a record. One with a `final_size` requires that its lease was erased.
  void put_record(proto::WriteLeaseRecord record);
  void erase_lease(InodeId inode_id);
  void erase_final_sizes_below(Epoch session_watermark);
  void erase_all_records();

  // Fails with kConflict, and marks the lease as contended, if the inode has one.
  Result<void> check_not_leased(InodeId inode_id);
  // Marks the leases on segments below `commit_watermark` as contended.
  void mark_leases_below(Epoch commit_watermark);
  // Returns the segments below `commit_watermark` that still accept the commits of a lease. No
  // segment is added to them while the watermark stays.
  std::set<SegmentId> list_pinned_segments(Epoch commit_watermark) const;
  // The inodes whose leases the leader must recall. Not part of the replicated state.
  const std::set<InodeId>& get_contended_inodes() const { return contended_inodes_; }

  bool has_blocked_lease(InodeId inode_id) const {
    const proto::WriteLeaseRecord* record = find_lease(inode_id);
    return record != nullptr && record->is_blocked();
  }

 private:
  void index_record(proto::WriteLeaseRecord record);

  GroupStore& store_;
  std::map<InodeId, proto::WriteLeaseRecord> leases_;
  // By inode id and lease id.
  std::map<std::pair<InodeId, uint64_t>, proto::WriteLeaseRecord> ended_leases_;
  std::set<InodeId> contended_inodes_;
  uint64_t last_grant_index_ = 0;
  uint64_t log_index_ = 0;
};

// Returns the lowest epoch of the lease's segments.
Epoch get_lowest_epoch(const proto::WriteLease& lease);

}  // namespace quorumfs
