// Recursive removal. Once it has returned, and TreeWalk::get_result() is a success, every inode of
// the tree that has no other link is dead. An entry that another client removes or moves out of the
// tree meanwhile is no error. The root of a volume gives kBusy, and keeps its contents.
#pragma once

#include "client/tree/visited_entry.h"

namespace quorumfs {

// Removes the files of `directory` in batches, and calls `remove_entry` for each other entry: the
// subdirectories, and the files that a batch has skipped.
Task<Result<void>> remove_directory_entries(
    Client& client, TreeWalk& walk, const VisitedEntry& directory,
    std::function<Task<Result<void>>(const VisitedEntry&)> remove_entry);

enum class PublishedTrees { kRefuse, kRemove };

// Unless `start_epoch` is 0, a published directory gives kAborted after a restore or recovery that
// follows this epoch.
Task<Result<void>> remove_tree(Client& client, TreeWalk& walk, VisitedEntry visited,
                               PublishedTrees published_trees = PublishedTrees::kRefuse,
                               Epoch start_epoch = 0);

// Does not follow a final symlink. Errors: kIsDirectory without `is_recursive`.
Task<Result<void>> remove_path(Client& client, TreeWalk& walk, std::string path, bool is_recursive);

}  // namespace quorumfs
