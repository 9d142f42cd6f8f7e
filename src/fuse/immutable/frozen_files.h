#pragma once

#include <tuple>

#include "fuse/caller/caller_inspector.h"
#include "fuse/immutable/node_reservations.h"

namespace quorumfs {

struct MountContext;

// Opens the files with final contents, which the kernel reads through its page cache.
// See docs/design/immutable-files.md.
class FrozenFiles {
 public:
  explicit FrozenFiles(MountContext& context) : context_(context), reservations_(context) {}

  // After a restore or recovery, later lookups get new nodes for all frozen and published inodes.
  void detach_nodes_after_rollback();

  // Returns whether the open may keep the kernel's pages, and needs no watch.
  // Errors: kFileGone (the kernel must resolve the path again), kNotPermitted.
  Task<Result<bool>> prepare_open(pid_t thread_id, std::shared_ptr<MountNode> node, int flags);
  NodeReservations& get_reservations() { return reservations_; }

  auto get_state_fields() { return std::tie(rollback_epoch_, unused_, unused_, reservations_); }

 private:
  Task<bool> verify_pages(std::shared_ptr<MountNode> node);

  MountContext& context_;
  Epoch rollback_epoch_ = 0;
  // Keeps the positions of the later members in the state.
  int unused_ = 0;
  NodeReservations reservations_;
};

// The error of an open with O_RDWR, and without O_TRUNC, of contents that must stay final.
Failure make_final_contents_error(InodeId inode_id);

}  // namespace quorumfs
