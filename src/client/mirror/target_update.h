#pragma once

#include "client/mirror/mirror_target.h"
#include "client/snapshots/snapshot_diff.h"
#include "client/snapshots/snapshot_source.h"

namespace quorumfs {

// Changes a mirror's target from the old snapshot of a diff to the new one. Each public method is a
// phase, which can be repeated after an interruption until the next one has started.
class TargetUpdate {
 public:
  TargetUpdate(Client& client, const SnapshotDiff& diff, MirrorTarget& target, TreeWalk& walk);

  // Renames each inode that loses all its links and gains others into the staging directory.
  Task<Result<void>> stage_moved_inodes();
  Task<Result<void>> remove_old_links();
  // By then, an entry that exists at a new path is the right inode, or a partial copy of it.
  Task<Result<void>> add_new_links();
  // Replaces the three phases in the first run, and uses only the ids of the diff's snapshots.
  Task<Result<void>> copy_volume();

 private:
  struct Item {
    InodeId inode_id = 0;
    std::string path;
  };
  using ItemHandler = std::function<Task<Result<void>>(const Item&)>;
  enum class Order { kAny, kParentsFirst, kChildrenFirst };

  Task<Result<void>> process_items(std::vector<Item> items, Order order, ItemHandler handler);
  std::string get_target_path(DiffSide side, const DiffLink& link,
                              const std::map<InodeId, std::string>& staged_paths = {}) const;
  // Starts with the root.
  std::vector<Item> list_directories(DiffSide side) const;

  Task<Result<SourceEntry>> find_source(const Item& item);
  Task<Result<void>> copy_new_file(const Item& item);
  // Returns false if the target has lost the inode, which then is copied again.
  Task<Result<bool>> place_existing_inode(const Item& item);
  Task<Result<void>> place_directory(const Item& item);
  Task<Result<void>> place_file(const Item& item);
  Task<Result<void>> replace_with_copy(const Item& item);
  Task<Result<void>> update_file(const Item& item);
  Task<Result<void>> update_metadata(const Item& item);

  Client& client_;
  const SnapshotDiff& diff_;
  const InodeId root_id_;
  MirrorTarget& target_;
  TreeWalk& walk_;
  SnapshotSource source_;
  TreeCopy copy_;
  Semaphore replacement_mutex_{1};
};

}  // namespace quorumfs
