#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <vector>

#include "metadata/state/inode_table.h"

namespace quorumfs {

// The files whose generation has ended, and whose inodes are kept for their readers.
class RetainedFileTable {
 public:
  RetainedFileTable(GroupStore& store, const InodeTable& inodes,
                    proto::PartitionStatistics& statistics);

  // Returns the inode that has the contents of `handle`. After a recreation, it has another id.
  std::optional<InodeId> find_inode_id(FileHandle handle) const;
  // Returns the inodes of the claimed generations of `inode_id` that a recreation has ended.
  std::vector<InodeId> list_claimed_generations(InodeId inode_id) const;
  // Returns up to `limit` of the files that ended before the wall time `time_ns`, oldest first.
  std::vector<InodeId> list_files_before(int64_t time_ns, size_t limit) const;

  // Files are numbered in the order of add_file(). The numbers differ between replicas.
  uint64_t get_next_ordinal() const { return next_ordinal_; }
  // Omits the files with locks, which their deletion would end.
  std::vector<InodeId> list_unclaimed_files(uint64_t end_ordinal, size_t limit) const;
  size_t get_unclaimed_count() const { return unclaimed_inode_ids_.size(); }
  // False for an inode that is not retained.
  bool is_unclaimed(const proto::InodeRecord& inode) const;

  // Gives this table the state that it has after a restart, and counts its files again.
  void rebuild_index();
  void add_file(const proto::InodeRecord& inode, int64_t time_ns);
  void erase_file(const proto::InodeRecord& inode);
  // Count the claims on `handle`, which need not have ended yet.
  void add_claim(FileHandle handle);
  void remove_claim(FileHandle handle);
  bool has_claim(FileHandle handle) const { return claim_counts_.contains(handle); }

 private:
  struct File {
    InodeId inode_id = 0;
    uint64_t key_time_ns = 0;
    uint64_t ordinal = 0;
  };

  void load_index();
  void index_file(const proto::InodeRecord& inode, uint64_t key_time_ns);

  GroupStore& store_;
  const InodeTable& inodes_;
  proto::PartitionStatistics& statistics_;
  // By the handle that their readers have.
  absl::btree_map<FileHandle, File> files_;
  absl::flat_hash_map<FileHandle, size_t> claim_counts_;
  // By ordinal.
  absl::btree_map<uint64_t, InodeId> unclaimed_inode_ids_;
  uint64_t next_ordinal_ = 0;
};

}  // namespace quorumfs
