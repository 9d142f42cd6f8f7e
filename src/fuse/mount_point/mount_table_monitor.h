#pragma once

#include <array>
#include <tuple>

#include "fuse/mount_point/related_mounts.h"
#include "fuse/nodes/node_table.h"
#include "io/runtime/blocking_pool.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

struct MountContext;

// Polls the mount tables after lookups, because mount(2) sends no other request.
// It claims the files that are bind-mounted, so that they stay readable after their replacement.
class MountTableMonitor {
 public:
  MountTableMonitor(EventLoop& loop, MountContext& context)
      : context_(context), reader_thread_(loop, 1), scope_(loop) {}

  // It also renews the claims of a decoded state.
  void start_polling();
  // Call it at the start and the end of a lookup. An entry that exists may be a path of mount(2).
  void record_lookup(EntryKey entry);
  // Returns whether the kernel would detach a mount if it invalidated `entry`.
  bool leads_to_mount_point(EntryKey entry) const;
  // The same for a file. It also finds the mounts that the thread has got since the last poll.
  Task<bool> is_mount_point(EntryKey entry, pid_t thread_id);
  // Call it before `entry` replaces the one entry that `node` records, which may be bind-mounted.
  void record_new_entry(const MountNode& node, EntryKey entry);
  auto get_state_fields() {
    return std::tie(bind_mounts_, covered_paths_, poll_time_, last_use_time_);
  }

 private:
  struct BindMount {
    auto get_state_fields() { return std::tie(root, claims); }

    std::string root;
    // Empty for a directory.
    std::vector<FileClaim> claims;
  };

  std::optional<FileHandle> find_former_file(EntryKey entry) const;
  Task<void> poll_mount_tables();
  void claim_bound_files(const std::map<int, std::string>& roots);

  MountContext& context_;
  // Keyed by mount id.
  std::map<int, BindMount> bind_mounts_;
  std::set<std::string> covered_paths_;
  // The entries that record_new_entry() has replaced in this polling period, and in the last one.
  std::array<absl::flat_hash_map<EntryKey, FileHandle>, 2> former_files_;
  TimePoint poll_time_;
  TimePoint last_use_time_;
  BlockingPool reader_thread_;
  TaskScope scope_;
};

}  // namespace quorumfs
