#pragma once

#include "client/mirror/mirror_pass.h"
#include "client/snapshots/snapshot_source.h"

namespace quorumfs {

// Repeats the moves, removals and writes of a diff in a mirror's target, so that TargetComparison
// need not copy their data again. Each public method is a phase, which can be repeated after an
// interruption until the next one has started. An entry that fails is left to TargetComparison.
// A "file" is any inode but a directory.
class TargetUpdate {
 public:
  // `is_resumed` if an earlier run may have done a part of the phases.
  TargetUpdate(MirrorPass& pass, bool is_resumed);

  // Renames each inode that loses all its links and gains others into the staging directory, and
  // each of list_replaced_files().
  Task<Result<void>> stage_moved_inodes();
  Task<Result<void>> remove_old_links();
  // By then, an entry that exists at a new path is the right inode, a partial copy of it, or stale.
  // Errors: a lack of space, if staged inodes remain.
  Task<Result<void>> add_new_links();

  // No phase: it only frees space, and needs none. Removes the files and empty directories of the
  // old snapshot, staged or not, that the new one has under no name and has not replaced by a new
  // or changed file. The target can have the paths of any of `recorded_ids`. Returns the number of
  // removals.
  Task<Result<uint64_t>> remove_deleted_files(std::vector<SnapshotId> recorded_ids);

 private:
  struct Item {
    InodeId inode_id = 0;
    std::string path;
    // Of an old link.
    DiffLink link;
    // The file that has the path of a deleted link in the new snapshot, or 0.
    InodeId successor_id = 0;
  };
  using ItemHandler = std::function<Task<Result<void>>(const Item&)>;
  enum class Order { kAny, kParentsFirst, kChildrenFirst };

  // Returns the items that have failed for another reason than an outage.
  Task<Result<std::vector<Item>>> process_items(std::vector<Item> items, Order order,
                                                ItemHandler handler);
  // `own_directories` caches the paths that have passed. Errors: kBusy.
  Task<Result<void>> check_not_in_other_mirror(const Item& item,
                                               std::set<std::string>& own_directories);
  // Marks the inodes that get the links of `items`, which still have their old inodes.
  void mark_successors_stale(const std::vector<Item>& items);
  std::string get_target_path(DiffSide side, const DiffLink& link,
                              const std::map<InodeId, std::string>& staged_paths = {}) const;
  // Returns the paths of the inodes that the staging directory has.
  Task<Result<std::map<InodeId, std::string>>> list_staged_paths();
  // Returns the old links of the deleted inodes, except those that a new file gets.
  std::vector<Item> list_deleted_links() const;
  // Returns those of them that are files and have a successor.
  std::vector<Item> list_replaced_files() const;
  // Omits the new directories that get no existing inode, so that they take no space from those
  // that do. TargetComparison creates them.
  std::vector<Item> list_required_directories(const std::vector<Item>& replaced_files) const;
  // Starts with the root.
  std::vector<Item> list_directories(DiffSide side) const;

  // Returns false if the target lacks the inode.
  Task<Result<bool>> place_existing_inode(const Item& item);
  Task<Result<void>> place_directory(const Item& item);
  Task<Result<void>> place_file(const Item& item);
  // Removes the staged file if its moved successor is complete or needs its space. Otherwise it
  // returns that file to its path.
  Task<Result<void>> remove_or_return_replaced_file(const Item& item);
  // `is_repeated` if this object has already applied a part of the update.
  Task<Result<void>> update_file(const Item& item, bool is_repeated);

  MirrorPass& pass_;
  const SnapshotDiff& diff_;
  const InodeId root_id_;
  MirrorTarget& target_;
  const bool is_resumed_;
  SnapshotSource source_;
  TreeCopy copy_;
  // Has the error of each failed update_file().
  std::map<InodeId, Result<void>> update_results_;
  // The last lack of space of an item.
  Result<void> space_result_;
};

}  // namespace quorumfs
