#include "cli/files/file_command.h"
#include "cli/files/visited_entry.h"
#include "client/path_resolution.h"

namespace quorumfs {
namespace {

// An entry that another client has removed meanwhile is no error.
Task<Result<void>> remove_entry(Client& client, TreeOperation& operation, VisitedEntry visited) {
  Result<void> result;
  if (S_ISDIR(visited.entry.file_type)) {
    QFS_CO_RETURN_IF_ERROR(co_await visit_unmoved_entries(
        client, operation, visited,
        [&](const VisitedEntry& child) { return remove_entry(client, operation, child); }));
    QFS_CO_ASSIGN_OR_RETURN(const bool has_moved, co_await has_moved_directory(client, visited));
    if (has_moved) co_return Result<void>{};
    result = co_await client.remove_directory(visited.directory_id, visited.entry.name);
  } else {
    result = co_await client.remove_file(visited.directory_id, visited.entry.name);
  }
  if (has_error(result, ErrorCode::kNotFound)) co_return Result<void>{};
  co_return add_path_to_error(visited.path, result);
}

class RemoveCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("PATH", paths_, "Files or directories in the cluster")->required();
    app.add_flag("-f,--force", ignore_missing_, "Succeed if a path does not exist");
    options_.add_options(app);
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    TreeOperation operation(loop, options_.file_concurrency, !options_.is_quiet);
    co_return operation.finish(
        co_await process_all_paths(paths_, [&](const std::string& path) -> Task<Result<void>> {
          const Result<void> result = co_await remove_path(client, operation, path);
          co_return ignore_missing_&& has_error(result, ErrorCode::kNotFound) ? Result<void>{}
                                                                              : result;
        }));
  }

  Task<Result<void>> remove_path(Client& client, TreeOperation& operation, std::string path) {
    QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry, co_await resolve_parent(client, path));
    Result<FileAttributes> lookup = co_await client.look_up_entry(entry.directory_id, entry.name);
    // A dangling entry or a file with an unmigrated lease has no attributes, but can be removed.
    if ((has_error(lookup, ErrorCode::kCorruption) || has_error(lookup, ErrorCode::kUnavailable)) &&
        !entry.requires_directory) {
      Result<void> result = co_await client.remove_file(entry.directory_id, entry.name);
      if (has_error(result, ErrorCode::kIsDirectory) && options_.is_recursive) {
        result = co_await client.remove_directory(entry.directory_id, entry.name);
      }
      co_return add_path_to_error(path, result);
    }
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                            add_path_to_error(path, std::move(lookup)));
    if (attributes.is_directory() && !options_.is_recursive) {
      co_return make_error(ErrorCode::kIsDirectory, "{} is a directory; use -r", path);
    }
    if (!attributes.is_directory() && entry.requires_directory) {
      co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", path);
    }
    co_return co_await remove_entry(
        client, operation,
        {nullptr,
         entry.directory_id,
         {entry.name, attributes.handle.inode_id, attributes.mode & S_IFMT},
         path});
  }

  std::vector<std::string> paths_;
  bool ignore_missing_ = false;
  TreeOptions options_;
};

const CommandRegistration<RemoveCommand> kRegistration{"rm", "Remove files or directory trees"};

}  // namespace
}  // namespace quorumfs
