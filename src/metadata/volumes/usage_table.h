#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "metadata/state/inode_table.h"
#include "protocol/volume_methods.h"

namespace quorumfs {

// The bytes and inodes of each (volume, uid) in one partition. All rows are in memory, and are
// written back. They count the inodes below PartitionHeader.usage_cursor.
class UsageTable {
 public:
  struct Row {
    UsageCounters counters;
    uint64_t change_index = 0;
    bool is_dirty = false;
  };
  using RowKey = std::pair<VolumeId, uint32_t>;

  UsageTable(GroupStore& store, proto::PartitionHeader& header);

  // Call it before the command changes `inode`. Repeated calls have no effect.
  void track_inode(const proto::InodeRecord& inode, bool is_new);
  // Call it before a tracked inode is erased.
  void record_deletion(const proto::InodeRecord& inode);
  // Applies the differences of the tracked inodes, at the end of each command.
  void apply_changes(uint64_t log_index);
  // Advances the cursor by one batch.
  void count_inodes(const InodeTable& inodes, uint64_t log_index);
  // Gives all rows the same `change_index`.
  void mark_rows_changed(uint64_t log_index);
  void flush_cache();

  bool is_complete() const { return header_.usage_cursor() == UINT64_MAX; }
  const absl::btree_map<RowKey, Row>& get_rows() const { return rows_; }
  // Errors: kBusy unless is_complete().
  Result<proto::GetUsageResponse> get_usage(const proto::GetUsageRequest& request) const;

 private:
  struct Charge {
    RowKey key;
    UsageCounters counters;
  };
  struct TrackedInode {
    // Null after its deletion.
    const proto::InodeRecord* inode;
    Charge old_charge;
  };

  static Charge get_charge(const proto::InodeRecord& inode);
  void update_row(RowKey key, UsageCounters added, UsageCounters removed, uint64_t log_index);

  GroupStore& store_;
  proto::PartitionHeader& header_;
  absl::btree_map<RowKey, Row> rows_;
  std::vector<RowKey> dirty_keys_;
  std::vector<TrackedInode> tracked_inodes_;
};

}  // namespace quorumfs
