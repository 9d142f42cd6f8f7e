// Finds the inodes that a conversion has given to a volume, after which a recovery has undone their
// move into that volume's tree.
#pragma once

#include <vector>

#include "maintenance/operations/namespace_check.h"

namespace quorumfs {

struct StrayInodes {
  // That of the directory in which they are.
  VolumeId enclosing_volume_id = kRootVolumeId;
  std::vector<InodeId> inode_ids;
};

// Returns them by their present volume, for one enclosing volume each. It omits orphans, and files
// that have links in several volumes. `inodes` has a stray directory's files only once that
// directory is corrected.
std::map<VolumeId, StrayInodes> find_stray_inodes(const NamespaceCheck::InodeStates& inodes);

}  // namespace quorumfs
