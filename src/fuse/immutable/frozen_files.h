#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "fuse/nodes/node_selector.h"
#include "io/runtime/task_scope.h"

namespace quorumfs {

struct MountContext;

// Opens and truncates the files with final contents, which the kernel reads through its page cache.
//
// Two calls need another node than the one that the kernel has resolved: O_TRUNC needs the next
// generation, and O_RDWR needs pages that no other process shares. Both get ESTALE, after which the
// kernel resolves the path again, once. See docs/design/immutable-files.md.
class FrozenFiles {
 public:
  FrozenFiles(Runtime& runtime, MountContext& context) : context_(context), scope_(runtime) {}

  // After a restore or recovery, later lookups get new nodes for all frozen and published inodes.
  void detach_nodes_after_rollback();

  // Returns a node for the repetition of an open with O_RDWR, if this lookup belongs to one.
  std::optional<NodeSelector::Selection> select_private_node(const NodeSelector::Lookup& lookup);
  // Call it for every successful lookup.
  void record_lookup(const NodeSelector::Lookup& lookup, fuse_ino_t node_id);

  // Returns whether the open may keep the kernel's pages, and needs no watch.
  // Errors: kFileGone (the kernel must resolve the path again), kNotPermitted.
  Task<Result<bool>> prepare_open(pid_t thread_id, std::shared_ptr<MountNode> node, int flags);
  // Makes the thread's next lookups of `handle` select a private node.
  void request_private_node(pid_t thread_id, FileHandle handle);
  // Call it before a truncation to size 0 by path.
  // Errors: kFileGone after the recreation of a frozen file; those of any mutation.
  Task<Result<void>> prepare_truncation(pid_t thread_id, const MountNode& node);
  // As WriterRegistry::recreate_frozen_file(). The writer counts until end_recreation() or a
  // timeout.
  Task<Result<FileHandle>> recreate_file(pid_t thread_id, FileHandle handle, EntryKey entry);
  void end_recreation(pid_t thread_id);

 private:
  struct ThreadState {
    TimePoint time;
    // Of the last lookup of a write-once or frozen file. `node_id` is 0 after a second use.
    fuse_ino_t node_id = 0;
    EntryKey entry;
    bool is_opened = false;
    std::optional<FileHandle> private_file;
  };
  // Keeps other clients from freezing a new generation before the repetition has opened it.
  struct Recreation {
    FileHandle handle;
    EntryKey entry;
  };

  ThreadState& get_thread_state(pid_t thread_id);
  Task<bool> verify_pages(std::shared_ptr<MountNode> node);
  Task<void> expire_recreation(pid_t thread_id, FileHandle handle);

  MountContext& context_;
  Epoch rollback_epoch_ = 0;
  absl::flat_hash_map<pid_t, ThreadState> threads_;
  TimePoint next_sweep_time_;
  std::map<pid_t, Recreation> recreations_;
  TaskScope scope_;
};

}  // namespace quorumfs
