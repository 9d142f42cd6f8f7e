#pragma once

#include "fuse/mount_point/related_mounts.h"
#include "fuse/nodes/node_table.h"
#include "io/runtime/blocking_pool.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

struct MountContext;

// Polls the mount tables while the mount is in use, because mount(2) sends no request of its own.
// It claims the files that are bind-mounted, so that they stay readable after their replacement.
class MountTableMonitor {
 public:
  MountTableMonitor(EventLoop& loop, MountContext& context)
      : context_(context), reader_thread_(loop, 1), scope_(loop) {}

  void start_polling() { scope_.spawn(poll_mount_tables()); }
  // Returns whether the kernel would detach a mount if it invalidated `entry`.
  bool leads_to_mount_point(EntryKey entry) const;

 private:
  struct BindMount {
    std::string root;
    // Empty for a directory.
    std::vector<FileClaim> claims;
  };

  Task<void> poll_mount_tables();
  void claim_bound_files(const std::map<int, std::string>& roots);

  MountContext& context_;
  // Keyed by mount id.
  std::map<int, BindMount> bind_mounts_;
  std::set<std::string> covered_paths_;
  BlockingPool reader_thread_;
  TaskScope scope_;
};

}  // namespace quorumfs
