#include "maintenance/operations/namespace_check.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <sys/stat.h>

namespace quorumfs {

void NamespaceCheck::InodeState::add_entry(EntryFields entry) {
  if (entry_count++ > 0) earlier_entries.push_back(std::move(last_entry));
  last_entry = std::move(entry);
}

std::vector<NamespaceCheck::EntryFields> NamespaceCheck::InodeState::list_entries() const {
  std::vector<EntryFields> entries = earlier_entries;
  if (entry_count > 0) entries.push_back(last_entry);
  return entries;
}

void NamespaceCheck::add_inode(const proto::InodeAttributes& inode) {
  inodes_[inode.inode_id()].inode =
      InodeFields{inode.mode() & S_IFMT, inode.link_count(), inode.parent_id(),
                  inode.ctime_ns(),      inode.volume_id(),  inode.is_converting()};
}

void NamespaceCheck::add_entry(InodeId directory_id, DirectoryVolume volume,
                               const proto::DirectoryEntry& entry) {
  inodes_[entry.inode_id()].add_entry(
      {entry.file_type(), directory_id, entry.name(), entry.is_volume_root(), volume});
}

void NamespaceCheck::merge_inodes(NamespaceCheck other, const std::set<InodeId>& kept_inodes) {
  for (auto& [inode_id, other_state] : other.inodes_) {
    InodeState& state = inodes_[inode_id];
    if (other_state.inode) state.inode = other_state.inode;
    for (EntryFields& entry : other_state.list_entries()) state.add_entry(std::move(entry));
    if (state.inode && !S_ISDIR(state.inode->file_type) && is_consistent(inode_id, state) &&
        !state.last_entry.has_volume_mismatch(*state.inode) && !kept_inodes.contains(inode_id)) {
      inodes_.erase(inode_id);
    }
  }
}

void NamespaceCheck::report_problems(ConsistencyReport& report) const {
  for (const auto& [inode_id, state] : inodes_) {
    const InodeFields inode = state.inode.value_or(InodeFields());
    const auto add_problem = [&](const char* kind, const std::string& detail) {
      report.add_problem(kind, fmt::format("{} {}", inode_id, inode.ctime_ns),
                         fmt::format("{} (inode {}): {}", get_path(inode_id), inode_id, detail));
    };
    if (!state.inode) {
      add_problem("dangling_entry",
                  "the entry names an inode that does not exist, or one with fewer links");
    } else if (!is_consistent(inode_id, state)) {
      add_problem(
          state.entry_count == 0 ? "orphan_inode" : "entry_mismatch",
          fmt::format("the inode has type {:#o}, link_count={} and parent_id={}; {} entries name "
                      "it, the last with type {:#o} in directory {}",
                      inode.file_type, inode.link_count, inode.recorded_parent_id,
                      state.entry_count, state.last_entry.file_type,
                      state.last_entry.directory_id));
    } else if (S_ISDIR(inode.file_type) && is_below_cycle(inode_id)) {
      add_problem("unreachable_directory", "no path leads from the root to the directory");
    }
  }
}

std::string NamespaceCheck::get_path(InodeId inode_id) const {
  std::string path;
  std::set<InodeId> visited;
  while (inode_id != kRootInodeId) {
    const auto entry = inodes_.find(inode_id);
    if (entry == inodes_.end() || entry->second.entry_count == 0 ||
        !visited.insert(inode_id).second) {
      return "<unreachable>" + path;
    }
    path.insert(0, "/" + absl::CHexEscape(entry->second.last_entry.name));
    inode_id = entry->second.last_entry.directory_id;
  }
  return path.empty() ? "/" : path;
}

bool NamespaceCheck::is_consistent(InodeId inode_id, const InodeState& state) {
  if (!state.inode) return false;
  const InodeFields& inode = *state.inode;
  if (state.entry_count > 0 && state.last_entry.file_type != inode.file_type) return false;
  if (!S_ISDIR(inode.file_type)) return state.entry_count == inode.link_count;
  if (inode_id == kRootInodeId) return state.entry_count == 0;
  return state.entry_count == 1 && state.last_entry.directory_id == inode.recorded_parent_id;
}

// Any other break in the chain is reported for the directory where it is.
bool NamespaceCheck::is_below_cycle(InodeId directory_id) const {
  std::set<InodeId> visited;
  for (auto entry = inodes_.find(directory_id); entry != inodes_.end();
       entry = inodes_.find(entry->second.last_entry.directory_id)) {
    if (!visited.insert(entry->first).second) return true;
  }
  return false;
}

}  // namespace quorumfs
