#pragma once

#include "client/tree/tree_walk.h"

namespace quorumfs {

// An entry that a recursive command has reached. Other clients can move it or its ancestors out of
// the tree at any time, after which the command must not change it.
struct VisitedEntry {
  // Null for an argument of the command.
  const VisitedEntry* parent = nullptr;
  // 0 if the command follows this inode wherever it moves.
  InodeId directory_id = 0;
  DirectoryEntry entry;
  std::string path;
  // The directory is published, so its entries cannot move.
  bool is_published = false;
};

// Returns true if a directory on the path of `innermost`, including itself, has moved or was
// removed. Directory leases answer this without a request.
Task<Result<bool>> has_moved_directory(Client& client, const VisitedEntry& innermost);

// Returns success in place of `result` of an operation on `visited` if another client has removed,
// replaced or moved the entry. The error alone does not prove that: kNotFound and kFileGone also
// come from a lost inode, and from a published directory that is being removed.
Task<Result<void>> ignore_error_if_removed(Client& client, const VisitedEntry& visited,
                                           Result<void> result);

// Like TreeWalk::visit_entries() for the entries of `directory`, but skips those for which
// has_moved_directory() holds when their turn comes. `read_page` replaces the plain listing.
Task<Result<void>> visit_unmoved_entries(
    Client& client, TreeWalk& walk, const VisitedEntry& directory,
    std::function<Task<Result<void>>(const VisitedEntry&)> process_entry,
    EntryPageReader read_page = nullptr);

}  // namespace quorumfs
