#include "admin/recovery/stray_inodes.h"

#include <sys/stat.h>

#include <algorithm>

#include "protocol/repair_methods.h"

namespace quorumfs {
namespace {

using EntryFields = NamespaceCheck::EntryFields;
using InodeState = NamespaceCheck::InodeState;
using InodeStates = NamespaceCheck::InodeStates;

bool is_volume_root(const InodeStates& inodes, InodeId inode_id) {
  const auto found = inodes.find(inode_id);
  return found != inodes.end() && found->second.inode && found->second.inode->volume_id == inode_id;
}

// Returns the volume of the nearest volume root above `entry`. It is absent unless `entry` is
// certainly outside the tree of `volume_id`, and outside the root volume's orphans.
std::optional<VolumeId> find_enclosing_volume(const InodeStates& inodes, const EntryFields& entry,
                                              VolumeId volume_id) {
  std::optional<VolumeId> enclosing_id;
  std::set<InodeId> visited_ids;
  for (InodeId id = entry.directory_id; id != kRootInodeId;) {
    const auto directory = inodes.find(id);
    if (id == volume_id || directory == inodes.end() || directory->second.entry_count != 1 ||
        !visited_ids.insert(id).second) {
      return std::nullopt;
    }
    if (!enclosing_id && is_volume_root(inodes, id)) enclosing_id = id;
    const EntryFields& parent_entry = directory->second.last_entry;
    id = parent_entry.directory_id;
    if (id == kRootInodeId && parent_entry.name.starts_with(kOrphanDirectoryPrefix))
      return std::nullopt;
  }
  return enclosing_id.value_or(kRootVolumeId);
}

// Returns the volume that a stray inode must get.
std::optional<VolumeId> find_correct_volume(const InodeStates& inodes, InodeId inode_id,
                                            const InodeState& state) {
  if (!state.inode || state.inode->volume_id == kRootVolumeId ||
      state.inode->volume_id == inode_id || !is_volume_root(inodes, state.inode->volume_id) ||
      state.entry_count == 0 ||
      (!S_ISDIR(state.inode->file_type) && state.entry_count != state.inode->link_count)) {
    return std::nullopt;
  }
  const VolumeId volume_id = state.inode->volume_id;
  const auto enclosing_id = find_enclosing_volume(inodes, state.last_entry, volume_id);
  const auto is_in_same_volume = [&](const EntryFields& entry) {
    return find_enclosing_volume(inodes, entry, volume_id) == enclosing_id;
  };
  return std::ranges::all_of(state.earlier_entries, is_in_same_volume) ? enclosing_id
                                                                       : std::nullopt;
}

}  // namespace

std::map<VolumeId, StrayInodes> find_stray_inodes(const InodeStates& inodes) {
  // Most repairs have no such inode, and must not walk up from every directory.
  const auto is_top_of_stray_tree = [&](const auto& element) {
    const auto& [inode_id, state] = element;
    return state.inode && state.inode->volume_id != state.last_entry.directory.volume_id &&
           find_correct_volume(inodes, inode_id, state);
  };
  std::map<VolumeId, StrayInodes> strays_by_volume;
  if (std::ranges::none_of(inodes, is_top_of_stray_tree)) return strays_by_volume;
  for (const auto& [inode_id, state] : inodes) {
    const std::optional<VolumeId> enclosing_id = find_correct_volume(inodes, inode_id, state);
    if (!enclosing_id) continue;
    StrayInodes& strays =
        strays_by_volume.try_emplace(state.inode->volume_id, *enclosing_id).first->second;
    if (strays.enclosing_volume_id == *enclosing_id) strays.inode_ids.push_back(inode_id);
  }
  return strays_by_volume;
}

}  // namespace quorumfs
