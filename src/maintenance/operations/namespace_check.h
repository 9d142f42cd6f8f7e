#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/ids.h"
#include "maintenance/operations/consistency_report.h"
#include "proto/metadata.pb.h"

namespace quorumfs {

// Compares directory entries with inodes, which may be added in any order.
class NamespaceCheck {
 public:
  struct InodeFields {
    uint32_t file_type = 0;
    uint32_t link_count = 0;
    InodeId recorded_parent_id = 0;
    int64_t ctime_ns = 0;
    VolumeId volume_id = kRootVolumeId;
    bool is_converting = false;
  };

  struct DirectoryVolume {
    VolumeId volume_id = kRootVolumeId;
    bool is_converting = false;
  };

  struct EntryFields {
    uint32_t file_type = 0;
    InodeId directory_id = 0;
    std::string name;
    bool is_volume_root = false;
    DirectoryVolume directory;

    bool has_volume_mismatch(const InodeFields& inode) const {
      return !directory.is_converting &&
             (inode.volume_id != directory.volume_id || inode.is_converting);
    }
  };

  struct InodeState {
    std::optional<InodeFields> inode;
    uint32_t entry_count = 0;
    EntryFields last_entry;
    std::vector<EntryFields> earlier_entries;

    void add_entry(EntryFields entry);
    std::vector<EntryFields> list_entries() const;
  };

  using InodeStates = std::map<InodeId, InodeState>;

  // Call it once for each inode.
  void add_inode(const proto::InodeAttributes& inode);
  void add_entry(InodeId directory_id, DirectoryVolume volume, const proto::DirectoryEntry& entry);
  // Adds the contents of `other`. Forgets each file whose inode and entries agree then, unless it
  // is in `kept_inodes`.
  void merge_inodes(NamespaceCheck other, const std::set<InodeId>& kept_inodes);
  void report_problems(ConsistencyReport& report) const;
  const InodeStates& get_inodes() const { return inodes_; }

  // Returns the path, with C escapes, of an inode that has not been forgotten.
  std::string get_path(InodeId inode_id) const;

 private:
  static bool is_consistent(InodeId inode_id, const InodeState& state);
  bool is_below_cycle(InodeId directory_id) const;

  InodeStates inodes_;
};

}  // namespace quorumfs
