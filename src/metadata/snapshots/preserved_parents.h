#pragma once

#include "metadata/snapshots/preserved_rows.h"

namespace quorumfs {

// Gives the preserved versions of `directory` its present parent in all snapshots after `stamp`.
// The entries of a move have the coordinator's stamp, and this partition may have cut since.
void update_preserved_parents(GroupStore& store, const proto::InodeAttributes& directory,
                              SnapshotId stamp);

}  // namespace quorumfs
