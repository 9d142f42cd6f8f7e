#pragma once

#include "client/mirror/mirror_target.h"
#include "client/snapshots/snapshot_diff.h"

namespace quorumfs {

// What the steps share that bring a mirror's target to the new snapshot of `diff`.
struct MirrorPass {
  // A failed entry must not block the others, but after an outage the next run must continue with
  // the same step. Fails if `error` of an entry is due to the lock, or to the source as a whole.
  Task<Result<void>> check_no_outage(Error error) const;

  Client& client;
  MirrorTarget& target;
  TreeWalk& walk;
  // Has no inodes without an old snapshot.
  SnapshotDiff diff;
  // As in proto::MirrorState.
  std::set<InodeId> stale_inode_ids;
};

}  // namespace quorumfs
