#include "admin/recovery/correction_plan.h"

#include <sys/stat.h>

#include <algorithm>
#include <deque>

namespace quorumfs {
namespace {

using EntryFields = NamespaceCheck::EntryFields;
using InodeState = NamespaceCheck::InodeState;
// An orphan and the root have the parent 0.
using ParentIdsByDirectory = std::map<InodeId, InodeId>;

ParentIdsByDirectory choose_parents(const NamespaceCheck::InodeStates& inodes) {
  std::vector<InodeId> directory_ids;
  std::map<InodeId, std::vector<InodeId>> child_ids;
  for (const auto& [inode_id, state] : inodes) {
    if (!state.inode || !S_ISDIR(state.inode->file_type)) continue;
    directory_ids.push_back(inode_id);
    for (const EntryFields& entry : state.list_entries()) {
      child_ids[entry.directory_id].push_back(inode_id);
    }
  }
  ParentIdsByDirectory parent_ids;
  // Adds the directories that are reachable from `top_id` and have no parent yet. Entries in
  // recorded parents are followed first.
  const auto add_tree = [&](InodeId top_id) {
    std::deque<std::pair<InodeId, InodeId>> edges{{top_id, 0}};
    while (!edges.empty()) {
      const auto [directory_id, parent_id] = edges.front();
      edges.pop_front();
      if (!parent_ids.try_emplace(directory_id, parent_id).second) continue;
      for (const InodeId child_id : child_ids[directory_id]) {
        const bool is_recorded = inodes.at(child_id).inode->recorded_parent_id == directory_id;
        edges.emplace(is_recorded ? edges.begin() : edges.end(), child_id, directory_id);
      }
    }
  };
  add_tree(kRootInodeId);
  for (const InodeId directory_id : directory_ids) {
    if (inodes.at(directory_id).entry_count == 0) add_tree(directory_id);
  }
  // Each remaining directory is in or below a cycle.
  for (InodeId directory_id : directory_ids) {
    if (parent_ids.contains(directory_id)) continue;
    for (std::set<InodeId> visited_ids; visited_ids.insert(directory_id).second;) {
      directory_id = inodes.at(directory_id).last_entry.directory_id;
    }
    add_tree(directory_id);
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
