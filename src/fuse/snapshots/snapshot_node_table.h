#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <map>
#include <tuple>

#include "client/snapshots/snapshot_directory.h"

namespace quorumfs {

// The ids of NodeTable do not have this bit.
inline constexpr fuse_ino_t kSnapshotNodeBit = fuse_ino_t{1} << 63;

inline bool is_snapshot_node(fuse_ino_t node_id) { return (node_id & kSnapshotNodeBit) != 0; }

// The entries that one descriptor has listed. The offset of an entry is its index.
struct SnapshotListing {
  struct Entry {
    auto get_state_fields() { return std::tie(name, inode, file_type); }

    std::string name;
    SnapshotInode inode;
    uint32_t file_type = 0;
    // Absent if the kernel has to look the entry up, or has already received them.
    std::shared_ptr<const FileAttributes> attributes;
  };

  auto get_state_fields() { return std::tie(entries, has_more); }

  std::vector<Entry> entries;
  bool has_more = true;
};

// The result of a lookup in a `.snapshots` directory.
struct DirectoryVersion {
  SnapshotNode node;
  // Its ancestors in the snapshot that deny search permission to some user.
  std::vector<FileAttributes> restricted_ancestors;
  TimePoint expiry_time;
};

// The snapshot nodes that the kernel holds references to. Each has one entry, because a snapshot's
// directory appears below the `.snapshots` of each of its ancestors, and the kernel allows a
// directory only one name.
class SnapshotNodeTable {
 public:
  // See NodeTable.
  explicit SnapshotNodeTable(uint64_t random_value)
      : next_node_id_(kSnapshotNodeBit + random_value / 4) {}

  fuse_ino_t add_reference(fuse_ino_t parent_id, std::string name, SnapshotNode node);
  void remove_references(fuse_ino_t node_id, uint64_t count);
  // Valid until the next change of the table.
  const SnapshotNode& get_node(fuse_ino_t node_id) const { return slots_.at(node_id).node; }
  // The cached lookups in the `.snapshots` directory `node_id`, by name. Valid like get_node().
  std::map<std::string, DirectoryVersion>& get_cached_versions(fuse_ino_t node_id) {
    return slots_.at(node_id).cached_versions;
  }

  // Call it after the state is decoded.
  void link_decoded_entries();
  auto get_state_fields() { return std::tie(next_node_id_, node_ids_by_entry_, slots_); }

 private:
  using EntryMap = std::map<std::tuple<fuse_ino_t, std::string, SnapshotInode>, fuse_ino_t>;

  struct Slot {
    auto get_state_fields() { return std::tie(node, lookup_count); }

    SnapshotNode node;
    EntryMap::iterator entry;
    uint64_t lookup_count = 0;
    std::map<std::string, DirectoryVersion> cached_versions;
  };

  fuse_ino_t next_node_id_;
  EntryMap node_ids_by_entry_;
  absl::flat_hash_map<fuse_ino_t, Slot> slots_;
};

}  // namespace quorumfs
