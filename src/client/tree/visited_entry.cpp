#include "client/tree/visited_entry.h"

#include "client/path_resolution.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {

// In sequence, the lookups of a deep path would outlast the leases that they obtain.
Task<Result<bool>> has_moved_directory(Client& client, const VisitedEntry& innermost) {
  constexpr size_t kLookupConcurrency = 64;
  std::vector<const VisitedEntry*> directories;
  for (const VisitedEntry* visited = &innermost; visited != nullptr; visited = visited->parent) {
    if (!S_ISDIR(visited->entry.file_type) || visited->directory_id == 0) continue;
    if (visited->parent == nullptr || !visited->parent->is_published)
      directories.push_back(visited);
  }
  const uint64_t start_index = client.start_path_resolution();
  bool has_moved = false;
  const Result<void> result = co_await run_until_error(
      directories.size(), kLookupConcurrency, [&](size_t index) -> Task<Result<void>> {
        const VisitedEntry& visited = *directories[index];
        const auto current =
            co_await client.look_up_entry(visited.directory_id, visited.entry.name, start_index);
        if (!has_error(current, ErrorCode::kNotFound))
          QFS_CO_RETURN_IF_ERROR(add_path_to_error(visited.path, current));
        if (!current || current->handle.inode_id != visited.entry.inode_id) has_moved = true;
        co_return {};
      });
  if (!has_moved) QFS_CO_RETURN_IF_ERROR(result);
  co_return has_moved;
}

Task<Result<void>> ignore_error_if_removed(Client& client, const VisitedEntry& visited,
                                           Result<void> result) {
  if (visited.directory_id == 0 ||
      !(has_error(result, ErrorCode::kNotFound) || has_error(result, ErrorCode::kFileGone))) {
    co_return result;
  }
  const auto current = co_await client.look_up_entry(visited.directory_id, visited.entry.name);
  if (has_error(current, ErrorCode::kNotFound) ||
      (current && current->handle.inode_id != visited.entry.inode_id)) {
    co_return {};
  }
  co_return result;
}

Task<Result<void>> visit_unmoved_entries(
    Client& client, TreeWalk& walk, const VisitedEntry& directory,
    std::function<Task<Result<void>>(const VisitedEntry&)> process_entry,
    EntryPageReader read_page) {
  if (!read_page)
    read_page = make_page_reader(client, directory.path, DirectoryReader(directory.entry.inode_id));
  const auto read_unless_moved = [&]() -> Task<Result<std::vector<DirectoryEntry>>> {
    Result<std::vector<DirectoryEntry>> entries = co_await read_page();
    QFS_CO_ASSIGN_OR_RETURN(const bool has_moved, co_await has_moved_directory(client, directory));
    if (has_moved) co_return std::vector<DirectoryEntry>();
    co_return entries;
  };
  const auto process_unless_moved = [&](DirectoryEntry entry) -> Task<Result<void>> {
    const VisitedEntry child{&directory, directory.entry.inode_id, entry,
                             join_path(directory.path, entry.name)};
    QFS_CO_ASSIGN_OR_RETURN(const bool has_moved, co_await has_moved_directory(client, child));
    if (has_moved) co_return Result<void>{};
    co_return co_await process_entry(child);
  };
  co_return co_await walk.visit_entries(read_unless_moved, process_unless_moved);
}

}  // namespace quorumfs
