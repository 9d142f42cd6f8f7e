#pragma once

#include <map>
#include <set>

#include "maintenance/operations/consistency_report.h"
#include "proto/metadata.pb.h"
#include "replication/group_client.h"

namespace quorumfs {

// Compares directory entries with inodes. It keeps all directories in memory, and a file only
// until its inode and its entries have both been seen.
class NamespaceCheck {
 public:
  // The entries of `named_inodes` are remembered for get_path().
  NamespaceCheck(GroupClient& group_client, std::set<InodeId> named_inodes)
      : group_client_(group_client), named_inodes_(std::move(named_inodes)) {}

  // Reads the entries of `inode` if it is a directory. Call it once for each inode.
  Task<Result<void>> add_inode(const proto::InodeAttributes& inode);
  void report_problems(ConsistencyReport& report) const;

  // Returns the path, with C escapes, of a directory or of one of `named_inodes`.
  std::string get_path(InodeId inode_id) const;

 private:
  struct InodeState {
    bool has_inode = false;
    uint32_t file_type = 0;
    uint32_t link_count = 0;
    InodeId recorded_parent_id = 0;
    int64_t ctime_ns = 0;

    uint32_t entry_count = 0;
    // Of the last entry.
    uint32_t entry_file_type = 0;
    InodeId directory_id = 0;
    std::string name;
  };

  static bool is_consistent(InodeId inode_id, const InodeState& state);
  void forget_if_consistent(InodeId inode_id);
  bool is_below_cycle(InodeId directory_id) const;

  GroupClient& group_client_;
  std::set<InodeId> named_inodes_;
  std::map<InodeId, InodeState> inodes_;
};

}  // namespace quorumfs
