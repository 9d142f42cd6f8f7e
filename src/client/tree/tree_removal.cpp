#include "client/tree/tree_removal.h"

#include <span>

#include "client/attribute_conversion.h"
#include "client/metadata_session.h"
#include "client/overload_retry.h"
#include "client/path_resolution.h"
#include "io/runtime/concurrent_loop.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

using EntryList = std::vector<DirectoryEntry>;

// Appends those of `files` that need a single removal to `remaining_entries`.
Task<Result<void>> remove_batch(Client& client, TreeWalk& walk, const VisitedEntry& directory,
                                std::span<const DirectoryEntry> files,
                                EntryList& remaining_entries) {
  std::vector<std::string> names;
  for (const DirectoryEntry& file : files) names.push_back(file.name);
  const auto send_unless_moved = [&]() -> Task<Result<std::vector<uint32_t>>> {
    QFS_CO_ASSIGN_OR_RETURN(const bool has_moved, co_await has_moved_directory(client, directory));
    if (has_moved) co_return std::vector<uint32_t>();
    co_return add_path_to_error(directory.path,
                                co_await client.remove_files(directory.entry.inode_id, names));
  };
  const auto skipped_indexes =
      co_await retry_while_overloaded(client.get_runtime(), send_unless_moved);
  if (has_error(skipped_indexes, ErrorCode::kNotSupported)) {
    remaining_entries.insert(remaining_entries.end(), files.begin(), files.end());
    co_return Result<void>{};
  }
  if (!skipped_indexes) co_return Failure(skipped_indexes.error());
  for (const uint32_t index : *skipped_indexes) {
    if (index < files.size()) remaining_entries.push_back(files[index]);
  }
  walk.add_to_entry_count(files.size() - skipped_indexes->size());
  co_return Result<void>{};
}

// Returns the entries of `page` that remain.
Task<Result<EntryList>> remove_page_files(Client& client, TreeWalk& walk,
                                          const VisitedEntry& directory, EntryList page) {
  EntryList files;
  EntryList remaining_entries;
  for (DirectoryEntry& entry : page) {
    (S_ISDIR(entry.file_type) ? remaining_entries : files).push_back(std::move(entry));
  }
  const size_t batch_length = std::min<size_t>(kMaxRemovalBatchLength, walk.get_file_concurrency());
  const size_t batch_count = (files.size() + batch_length - 1) / batch_length;
  const auto run_batch = [&](size_t index) {
    const auto rest = std::span(files).subspan(index * batch_length);
    return walk.run_batch(
        get_inode_partition(directory.entry.inode_id),
        remove_batch(client, walk, directory, rest.first(std::min(batch_length, rest.size())),
                     remaining_entries));
  };
  QFS_CO_RETURN_IF_ERROR(co_await run_until_error(batch_count, batch_count, run_batch));
  co_return remaining_entries;
}

// Advances `request`. A published directory refuses other listings during its removal.
Task<Result<EntryList>> read_removal_page(Client& client, proto::ReadDirectoryRequest& request) {
  const Deadline deadline = client.get_operation_deadline();
  Result<proto::ReadDirectoryResponse> response = co_await client.get_metadata_session().send_query(
      get_inode_partition(request.directory_id()), kReadDirectory, request, deadline);
  if (has_error(response, ErrorCode::kNotFound)) co_return EntryList();
  QFS_CO_RETURN_IF_ERROR(response);
  EntryList entries = to_directory_page(std::move(*response)).entries;
  if (!entries.empty()) request.set_start_after_name(entries.back().name);
  co_return entries;
}

// Sets `is_removing` if the directory or its parent is published. Errors: kFileGone.
Task<Result<void>> start_published_removal(Client& client, VisitedEntry& directory,
                                           Epoch start_epoch) {
  const FileHandle handle{directory.entry.inode_id, 0};
  if (directory.parent == nullptr || !directory.parent->is_published) {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                            co_await client.get_attributes(handle));
    if (!attributes.is_immutable) co_return {};
  }
  proto::MutationRequest request;
  request.mutable_set_attributes()->set_inode_id(handle.inode_id);
  request.mutable_set_attributes()->set_sets_removing(true);
  // The flag is permanent, and a restore can return the directory to its published path.
  request.mutable_session()->set_epoch(start_epoch);
  QFS_CO_RETURN_IF_ERROR(co_await client.apply_mutation(std::move(request)));
  directory.is_published = true;
  co_return {};
}

// A recovery can leave the entry of a lost directory. In a published parent, no other directory can
// have taken its name.
Task<Result<void>> remove_dangling_entry(Client& client, const VisitedEntry& visited) {
  if (visited.parent == nullptr || !visited.parent->is_published) co_return {};
  const Result<void> result =
      co_await client.remove_directory(visited.directory_id, visited.entry.name);
  if (has_error(result, ErrorCode::kNotFound)) co_return {};
  co_return add_path_to_error(visited.path, result);
}

}  // namespace

Task<Result<void>> remove_directory_entries(
    Client& client, TreeWalk& walk, const VisitedEntry& directory,
    std::function<Task<Result<void>>(const VisitedEntry&)> remove_entry) {
  EntryPageReader read_page =
      make_page_reader(client, directory.path, DirectoryReader(directory.entry.inode_id));
  proto::ReadDirectoryRequest request;
  request.set_directory_id(directory.entry.inode_id);
  request.set_is_for_removal(true);
  if (directory.is_published) read_page = [&] { return read_removal_page(client, request); };
  const auto read_remaining_entries = [&]() -> Task<Result<EntryList>> {
    while (true) {
      QFS_CO_ASSIGN_OR_RETURN(EntryList page, co_await read_page());
      if (page.empty()) co_return page;
      Result<EntryList> remaining_entries =
          co_await remove_page_files(client, walk, directory, std::move(page));
      if (!remaining_entries || !remaining_entries->empty()) co_return remaining_entries;
    }
  };
  co_return co_await visit_unmoved_entries(client, walk, directory, std::move(remove_entry),
                                           read_remaining_entries);
}

Task<Result<void>> remove_tree(Client& client, TreeWalk& walk, VisitedEntry visited,
                               PublishedTrees published_trees, Epoch start_epoch) {
  if (visited.entry.is_volume_root) {
    co_return make_error(ErrorCode::kBusy, "{} is a volume; use `quorumfs volume delete`",
                         visited.path);
  }
  Result<void> result;
  if (S_ISDIR(visited.entry.file_type)) {
    if (published_trees == PublishedTrees::kRemove) {
      const Result<void> started = co_await start_published_removal(client, visited, start_epoch);
      if (has_error(started, ErrorCode::kFileGone))
        co_return co_await remove_dangling_entry(client, visited);
      QFS_CO_RETURN_IF_ERROR(add_path_to_error(visited.path, started));
    }
    QFS_CO_RETURN_IF_ERROR(
        co_await remove_directory_entries(client, walk, visited, [&](const VisitedEntry& child) {
          return remove_tree(client, walk, child, published_trees, start_epoch);
        }));
    QFS_CO_ASSIGN_OR_RETURN(const bool has_moved, co_await has_moved_directory(client, visited));
    if (has_moved) co_return Result<void>{};
    result = co_await client.remove_directory(visited.directory_id, visited.entry.name);
  } else {
    result = co_await client.remove_file(visited.directory_id, visited.entry.name);
  }
  if (has_error(result, ErrorCode::kNotFound)) co_return Result<void>{};
  co_return add_path_to_error(visited.path, result);
}

Task<Result<void>> remove_path(Client& client, TreeWalk& walk, std::string path,
                               bool is_recursive) {
  QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry, co_await resolve_parent(client, path));
  Result<FileAttributes> lookup = co_await client.look_up_entry(entry.directory_id, entry.name);
  // A dangling entry or a file with an unmigrated lease has no attributes, but can be removed.
  if ((has_error(lookup, ErrorCode::kCorruption) || has_error(lookup, ErrorCode::kUnavailable)) &&
      !entry.requires_directory) {
    Result<void> result = co_await client.remove_file(entry.directory_id, entry.name);
    if (has_error(result, ErrorCode::kIsDirectory) && is_recursive) {
      result = co_await client.remove_directory(entry.directory_id, entry.name);
    }
    co_return add_path_to_error(path, result);
  }
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                          add_path_to_error(path, std::move(lookup)));
  if (attributes.is_directory() && !is_recursive) {
    co_return make_error(ErrorCode::kIsDirectory, "{} is a directory; use -r", path);
  }
  if (attributes.is_directory() && attributes.is_immutable) {
    co_return make_error(ErrorCode::kNotPermitted, "{} is published; use `quorumfs unpublish`",
                         path);
  }
  if (!attributes.is_directory() && entry.requires_directory) {
    co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", path);
  }
  co_return co_await remove_tree(client, walk,
                                 {nullptr,
                                  entry.directory_id,
                                  {entry.name, attributes.handle.inode_id, attributes.mode & S_IFMT,
                                   std::nullopt, attributes.is_volume_root()},
                                  path});
}

}  // namespace quorumfs
