#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <tuple>

#include "fuse/caller/caller_inspector.h"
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

  // Call it after each lookup. In a repeated truncation, it recreates a frozen file. In either
  // repetition, it keeps an unfrozen file from freezing. Returns false if the lookup is outdated.
  Task<Result<bool>> prepare_repetition(pid_t thread_id, const FileAttributes& file);
  // Returns a node for the repetition of an open with O_RDWR, if this lookup belongs to one.
  std::optional<NodeSelector::Selection> select_private_node(const NodeSelector::Lookup& lookup);

  // Returns whether the open may keep the kernel's pages, and needs no watch.
  // Errors: kFileGone (the kernel must resolve the path again), kNotPermitted.
  Task<Result<bool>> prepare_open(pid_t thread_id, std::shared_ptr<MountNode> node, int flags);
  // Makes the thread's next lookups of `handle` select a private node.
  void request_private_node(pid_t thread_id, FileHandle handle);
  // Takes the result of a truncation to size 0 by path. Turns its first refusal into kFileGone.
  Task<Result<FileAttributes>> finish_truncation(pid_t thread_id, const MountNode& node,
                                                 Task<Result<FileAttributes>> truncation);
  // As WriterRegistry::recreate_frozen_file(). The writer counts until end_repetition() or a
  // timeout.
  Task<Result<FileHandle>> recreate_file(pid_t thread_id, FileHandle handle);
  void end_repetition(pid_t thread_id);

  // Call it after the state is decoded.
  void resume_timeouts();
  auto get_state_fields() { return std::tie(rollback_epoch_, repetitions_, held_writers_); }

 private:
  // A call that has got ESTALE.
  struct Repetition {
    auto get_state_fields() { return std::tie(time, inode_id, truncating_call); }

    TimePoint time;
    InodeId inode_id = 0;
    // Absent for an open with O_RDWR.
    std::optional<SystemCall> truncating_call;
  };

  void expect_repetition(pid_t thread_id, InodeId inode_id,
                         std::optional<SystemCall> truncating_call);
  std::optional<Repetition> find_repetition(pid_t thread_id, InodeId inode_id) const;
  // Takes over one count of the WriterRegistry.
  void hold_writer(pid_t thread_id, FileHandle handle);
  Task<bool> verify_pages(std::shared_ptr<MountNode> node);
  void release_writer(pid_t thread_id);
  Task<void> expire_writer(pid_t thread_id, FileHandle handle);

  MountContext& context_;
  Epoch rollback_epoch_ = 0;
  absl::flat_hash_map<pid_t, Repetition> repetitions_;
  TimePoint next_sweep_time_;
  // They keep a generation from freezing before the thread has opened it.
  std::map<pid_t, FileHandle> held_writers_;
  TaskScope scope_;
};

}  // namespace quorumfs
