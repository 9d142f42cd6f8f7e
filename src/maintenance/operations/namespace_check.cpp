#include "maintenance/operations/namespace_check.h"

#include <absl/strings/escaping.h>
#include <sys/stat.h>

#include "maintenance/partition_calls.h"
#include "metadata/methods.h"

namespace quorumfs {

Task<Result<void>> NamespaceCheck::add_inode(const proto::InodeAttributes& inode) {
  const InodeId inode_id = inode.inode_id();
  InodeState& state = inodes_[inode_id];
  state.has_inode = true;
  state.file_type = inode.mode() & S_IFMT;
  state.link_count = inode.link_count();
  state.recorded_parent_id = inode.parent_id();
  state.ctime_ns = inode.ctime_ns();
  forget_if_consistent(inode_id);
  if (!S_ISDIR(inode.mode())) co_return Result<void>();

  proto::ReadDirectoryRequest request;
  request.set_directory_id(inode_id);
  while (true) {
    const auto page = co_await query_partition(group_client_, get_inode_partition(inode_id),
                                               kReadDirectory, request);
    // The directory was removed after the scan of its inode.
    if (has_error(page, ErrorCode::kNotFound)) break;
    if (!page) co_return Failure(page.error());
    for (const proto::DirectoryEntry& entry : page->entries()) {
      InodeState& child = inodes_[entry.inode_id()];
      ++child.entry_count;
      child.entry_file_type = entry.file_type();
      child.directory_id = inode_id;
      child.name = entry.name();
      forget_if_consistent(entry.inode_id());
    }
    if (!page->has_more() || page->entries().empty()) break;
    request.set_start_after_name(page->entries().rbegin()->name());
  }
  co_return Result<void>();
}

void NamespaceCheck::report_problems(ConsistencyReport& report) const {
  for (const auto& [inode_id, state] : inodes_) {
    const auto add_problem = [&](const char* kind, const std::string& detail) {
      report.add_problem(kind, fmt::format("{} {}", inode_id, state.ctime_ns),
                         fmt::format("{} (inode {}): {}", get_path(inode_id), inode_id, detail));
    };
    if (!state.has_inode) {
      add_problem("dangling_entry",
                  "the entry names an inode that does not exist, or one with fewer links");
    } else if (!is_consistent(inode_id, state)) {
      add_problem(
          state.entry_count == 0 ? "orphan_inode" : "entry_mismatch",
          fmt::format("the inode has type {:#o}, link_count={} and parent_id={}; {} entries name "
                      "it, the last with type {:#o} in directory {}",
                      state.file_type, state.link_count, state.recorded_parent_id,
                      state.entry_count, state.entry_file_type, state.directory_id));
    } else if (S_ISDIR(state.file_type) && is_below_cycle(inode_id)) {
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
    path.insert(0, "/" + absl::CHexEscape(entry->second.name));
    inode_id = entry->second.directory_id;
  }
  return path.empty() ? "/" : path;
}

bool NamespaceCheck::is_consistent(InodeId inode_id, const InodeState& state) {
  if (!state.has_inode || (state.entry_count > 0 && state.entry_file_type != state.file_type)) {
    return false;
  }
  if (!S_ISDIR(state.file_type)) return state.entry_count == state.link_count;
  if (inode_id == kRootInodeId) return state.entry_count == 0;
  return state.entry_count == 1 && state.directory_id == state.recorded_parent_id;
}

void NamespaceCheck::forget_if_consistent(InodeId inode_id) {
  const InodeState& state = inodes_.at(inode_id);
  if (!S_ISDIR(state.file_type) && is_consistent(inode_id, state) &&
      !named_inodes_.contains(inode_id)) {
    inodes_.erase(inode_id);
  }
}

// Any other break in the chain is reported for the directory where it is.
bool NamespaceCheck::is_below_cycle(InodeId directory_id) const {
  std::set<InodeId> visited;
  for (auto entry = inodes_.find(directory_id); entry != inodes_.end();
       entry = inodes_.find(entry->second.directory_id)) {
    if (!visited.insert(entry->first).second) return true;
  }
  return false;
}

}  // namespace quorumfs
