#pragma once

#include "metadata/snapshots/preserved_rows.h"

namespace quorumfs {

// Applies `change` to the preserved versions of `inode` in all snapshots after `stamp`. The entries
// of a move or a link have the coordinator's stamp, and this partition may have cut since.
void update_preserved_inodes(GroupStore& store, const proto::InodeAttributes& inode,
                             SnapshotId stamp,
                             const std::function<void(proto::InodeAttributes&)>& change);

}  // namespace quorumfs
