// Decides how `admin recover` makes inodes and their entries agree.
#pragma once

#include <vector>

#include "maintenance/operations/namespace_check.h"

namespace quorumfs {

struct InodeCorrection {
  uint32_t file_type = 0;
  std::vector<NamespaceCheck::EntryFields> surplus_entries;
  // The inode gets an entry in the orphan directory, which becomes a directory's parent.
  bool is_orphan = false;
  // 0 keeps the value.
  uint32_t link_count = 0;
  InodeId parent_id = 0;
};

using CorrectionPlan = std::map<InodeId, InodeCorrection>;

// Plans for those of `inodes` that exist. A file keeps all its names. A directory keeps one that is
// reachable from the root if it has any, preferably in its recorded parent. One directory of each
// unreachable cycle becomes an orphan.
CorrectionPlan plan_corrections(const NamespaceCheck::InodeStates& inodes);

}  // namespace quorumfs
