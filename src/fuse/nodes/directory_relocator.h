#pragma once

#include <absl/container/flat_hash_map.h>

#include "fuse/kernel/failure_log.h"
#include "fuse/mount_point/mount_accessor.h"
#include "fuse/nodes/node_table.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

struct MountContext;

// Moves the kernel's dentry of a directory to the parent that another client has given it.
//
// The kernel resolves ".." from the dentry, but first requests the directory's attributes to check
// the permission. Before that reply, a thread of this process looks up the directory's new path.
class DirectoryRelocator {
 public:
  DirectoryRelocator(EventLoop& loop, MountContext& context);

  // Waits until the dentry of `directory` is below the inode `parent_id`, but only for a bounded
  // time while the kernel blocks the move, as it does while the old parent is locked.
  // `follows_lookup` is the result of NodeSelector::record_use(). Returns false if this process
  // cannot reach the new path. Errors: the cluster has not reported that path.
  Task<Result<bool>> update_parent(std::shared_ptr<MountNode> directory, InodeId parent_id,
                                   pid_t caller_thread_id, bool follows_lookup);
  // Returns the directory whose new path the thread is looking up, or null.
  std::shared_ptr<MountNode> find_directory(pid_t thread_id) const;
  bool is_idle() const { return relocations_.empty(); }

 private:
  struct Relocation {
    std::shared_ptr<MountNode> directory;
    InodeId parent_id = 0;
    Duration blocked_time{0};
    Event finished;
    Result<void> result;
    // A thread has started to look up the new path.
    std::shared_ptr<std::atomic<bool>> has_reached_kernel = std::make_shared<std::atomic<bool>>();
  };

  Task<void> run_relocation(std::shared_ptr<Relocation> relocation);
  Task<Result<void>> look_up_new_path(std::shared_ptr<Relocation> relocation);
  Task<void> wait_for_relocation(Relocation& relocation);

  MountContext& context_;
  EventLoop& loop_;
  FailureLog failure_log_;
  absl::flat_hash_map<fuse_ino_t, std::shared_ptr<Relocation>> relocations_;
  MountAccessor accessor_;
  TaskScope scope_;
};

}  // namespace quorumfs
