#include "cli/recovery/correction_plan.h"

#include <sys/stat.h>

#include <algorithm>

namespace quorumfs {
namespace {

using EntryFields = NamespaceCheck::EntryFields;
using InodeState = NamespaceCheck::InodeState;
// An orphan and the root have no element.
using ParentIdsByDirectory = std::map<InodeId, InodeId>;

ParentIdsByDirectory choose_parents(const NamespaceCheck::InodeStates& inodes) {
  ParentIdsByDirectory parent_ids;
  const auto creates_cycle = [&](InodeId directory_id, InodeId ancestor_id) {
    while (parent_ids.contains(ancestor_id)) ancestor_id = parent_ids.at(ancestor_id);
    return ancestor_id == directory_id;
  };
  for (const auto& [inode_id, state] : inodes) {
    if (!state.inode || !S_ISDIR(state.inode->file_type)) continue;
    InodeId parent_id = 0;
    for (const EntryFields& entry : state.list_entries()) {
      if (parent_id != state.inode->recorded_parent_id &&
          !creates_cycle(inode_id, entry.directory_id)) {
        parent_id = entry.directory_id;
      }
    }
    if (parent_id != 0) parent_ids[inode_id] = parent_id;
  }
  return parent_ids;
}

// `parent_id` is 0 for an orphan.
InodeCorrection plan_directory_correction(const InodeState& state, InodeId parent_id) {
  InodeCorrection correction{.surplus_entries = state.list_entries(), .is_orphan = parent_id == 0};
  if (correction.is_orphan) return correction;
  correction.surplus_entries.erase(
      std::ranges::find(correction.surplus_entries, parent_id, &EntryFields::directory_id));
  if (parent_id != state.inode->recorded_parent_id) correction.parent_id = parent_id;
  return correction;
}

InodeCorrection plan_file_correction(const InodeState& state) {
  // A deleted file that is retained for its readers must not reappear.
  if (state.inode->link_count == 0) return {.surplus_entries = state.list_entries()};
  const uint32_t link_count = std::max(state.entry_count, 1U);
  return {.is_orphan = state.entry_count == 0,
          .link_count = link_count == state.inode->link_count ? 0 : link_count};
}

}  // namespace

CorrectionPlan plan_corrections(const NamespaceCheck::InodeStates& inodes) {
  ParentIdsByDirectory parent_ids = choose_parents(inodes);
  CorrectionPlan plan;
  for (const auto& [inode_id, state] : inodes) {
    if (!state.inode || inode_id == kRootInodeId) continue;
    InodeCorrection correction = S_ISDIR(state.inode->file_type)
                                     ? plan_directory_correction(state, parent_ids[inode_id])
                                     : plan_file_correction(state);
    correction.file_type = state.inode->file_type;
    if (!correction.surplus_entries.empty() || correction.is_orphan || correction.link_count != 0 ||
        correction.parent_id != 0) {
      plan[inode_id] = std::move(correction);
    }
  }
  return plan;
}

}  // namespace quorumfs
