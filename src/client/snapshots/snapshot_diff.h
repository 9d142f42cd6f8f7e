// The inodes and links in which two snapshots of a volume differ.
#pragma once

#include <array>
#include <map>
#include <set>

#include "client/client.h"
#include "client/snapshots/snapshot_comparer.h"
#include "common/range_set.h"

namespace quorumfs {

enum DiffSide { kOldSide, kNewSide };

struct DiffLink {
  auto operator<=>(const DiffLink&) const = default;

  InodeId directory_id = 0;
  std::string name;
};

struct DiffInode {
  // Returns the links that only `side` has.
  std::vector<DiffLink> list_exclusive_links(DiffSide side) const;

  uint32_t file_type = 0;
  bool is_nested_volume = false;
  // Its contents, attributes or extended attributes differ.
  bool is_changed = false;
  // All of them, by DiffSide. The volume's root has none.
  std::array<std::set<DiffLink>, 2> links;
};

struct PathChange {
  enum Kind { kDeleted, kCreated, kMoved, kChanged };

  std::string_view get_kind_name() const;
  auto operator<=>(const PathChange&) const = default;

  // In the new snapshot, unless the kind is kDeleted.
  std::string path;
  Kind kind = kChanged;
  // Of kMoved.
  std::string old_path;
  uint32_t file_type = 0;
};

// Paths are relative to the volume's root, which is ".".
struct SnapshotDiff {
  // A directory in `known_paths` has that path, whatever its link.
  std::string get_path(DiffSide side, const DiffLink& link,
                       const std::map<InodeId, std::string>& known_paths = {}) const;
  // Sorted by path. The contents of a moved directory are not listed as moved.
  std::vector<PathChange> list_changes() const;

  SnapshotPair snapshots;
  // Each inode that differs or whose links do, and all directories above those in either snapshot.
  std::map<InodeId, DiffInode> inodes;
};

// What turns the old version of a file into the new one, once it has the new size.
struct ContentsDiff {
  RangeSet written_ranges;
  RangeSet cleared_ranges;
};

// The file must be in both snapshots.
Task<Result<ContentsDiff>> compare_contents(Client& client, SnapshotPair snapshots,
                                            InodeId inode_id);

}  // namespace quorumfs
