// The unlisted directory `.snapshots`, for the mount, the libraries and the command line.
#pragma once

#include "client/path_resolution.h"
#include "client/snapshots/snapshot_reader.h"
#include "client/tree/tree_walk.h"

namespace quorumfs {

inline constexpr std::string_view kSnapshotDirectoryName = ".snapshots";

// A `.snapshots` directory, or a file or directory below one.
struct SnapshotNode {
  // `inode` then has the volume and the id of the live directory.
  bool is_snapshot_list() const { return inode.snapshot.snapshot_id == 0; }
  auto get_state_fields() { return std::tie(inode, attributes); }

  SnapshotInode inode;
  FileAttributes attributes;
};

// Returns the `.snapshots` of a live directory. Errors: kNotFound if its volume has no snapshots.
Task<Result<SnapshotNode>> open_snapshot_list(Client& client, FileHandle directory);

// Returns the snapshots that have the directory of `list`, oldest first, with their names.
Task<Result<std::vector<std::pair<std::string, SnapshotNode>>>> list_directory_versions(
    Client& client, SnapshotInode list);

Task<Result<SnapshotNode>> look_up_snapshot_node(Client& client, SnapshotInode directory,
                                                 std::string name);

// Returns the ancestors that `directory` has in its snapshot, from its parent to the volume's root.
// If a damaged snapshot has no such path, the last element has mode 0 and owner 0.
Task<Result<std::vector<FileAttributes>>> list_snapshot_ancestors(Client& client,
                                                                  SnapshotNode directory);

// A live inode, or one that a path reaches through `.snapshots`.
struct ReadableInode {
  // With `snapshot_inode`, its `handle` must not be passed to Client.
  FileAttributes attributes;
  std::optional<SnapshotInode> snapshot_inode;
};

// Like resolve_path(), but it also enters `.snapshots`. Defined in path_resolution.cpp.
Task<Result<ReadableInode>> resolve_readable_path(
    Client& client, std::string path, FinalSymlink final_symlink = FinalSymlink::kFollow);

// Like make_page_reader(). The entries of a snapshot always have `attributes`.
EntryPageReader make_readable_page_reader(Client& client, std::string path,
                                          const ReadableInode& directory, bool include_attributes);

}  // namespace quorumfs
