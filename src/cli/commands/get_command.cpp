#include <filesystem>

#include "cli/files/cluster_source.h"
#include "cli/files/file_command.h"
#include "cli/files/local_tree.h"
#include "cli/files/mounted_inode.h"
#include "cli/files/symlink_checks.h"
#include "cli/files/tree_operation.h"
#include "client/snapshots/snapshot_directory.h"
#include "client/snapshots/snapshot_source.h"

namespace quorumfs {
namespace {

namespace fs = std::filesystem;

// A copy of a directory into itself would never end.
Result<void> check_outside_source(const std::string& local_path, const FileAttributes& source) {
  std::error_code ignored;
  for (fs::path path = fs::weakly_canonical(fs::absolute(local_path, ignored), ignored);;
       path = path.parent_path()) {
    if (is_mounted_inode(path, source)) {
      return make_error(ErrorCode::kInvalidArgument, "{} is its source, or inside it", local_path);
    }
    if (!path.has_relative_path()) return {};
  }
}

class GetCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("PATH", path_, "File or directory in the cluster")->required();
    app.add_option("LOCAL", local_path_,
                   "Destination, an existing directory to copy into, or - for standard output")
        ->required();
    options_.add_options(app);
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    QFS_CO_ASSIGN_OR_RETURN(const ReadableInode inode,
                            co_await resolve_readable_path(client, path_));
    const FileAttributes& attributes = inode.attributes;
    if (inode.snapshot_inode && SnapshotNode{*inode.snapshot_inode}.is_snapshot_list()) {
      co_return make_error(ErrorCode::kInvalidArgument, "{} lists snapshots; name one of them",
                           path_);
    }
    if (attributes.is_directory() && (!options_.is_recursive || local_path_ == "-")) {
      co_return make_error(ErrorCode::kIsDirectory,
                           "{} is a directory; use -r and a local directory", path_);
    }
    std::error_code ignored;
    std::error_code error;
    const fs::file_status status =
        local_path_ == "-" ? fs::file_status(fs::file_type::fifo) : fs::status(local_path_, error);
    if (!fs::status_known(status))
      co_return make_system_error(error.value(), "stat " + local_path_);
    const bool copies_into_directory = fs::is_directory(status);
    if (copies_into_directory && has_base_name(path_)) {
      local_path_ = join_path(local_path_, get_base_name(path_));
      if (attributes.is_directory() && fs::is_symlink(local_path_, ignored)) {
        co_return make_error(ErrorCode::kNotDirectory, "{} is a symlink, and {} is a directory",
                             local_path_, path_);
      }
    }
    if (attributes.is_directory() && !inode.snapshot_inode)
      QFS_CO_RETURN_IF_ERROR(check_outside_source(local_path_, attributes));
    // Such a destination keeps its own metadata. /dev/stdout is a symlink.
    const bool is_written_in_place = local_path_ == "-" || fs::is_other(local_path_, ignored) ||
                                     fs::is_symlink(local_path_, ignored) ||
                                     (copies_into_directory && !has_base_name(path_));

    std::unique_ptr<TreeSource> source;
    if (inode.snapshot_inode) {
      source = std::make_unique<SnapshotSource>(client, inode.snapshot_inode->snapshot);
    } else {
      source = std::make_unique<ClusterSource>(client);
    }
    LocalDestination destination(loop, /*has_live_source=*/!inode.snapshot_inode);
    TreeOperation operation(loop, options_.file_concurrency, !options_.is_quiet);
    TreeCopy copy(*source, destination, operation,
                  attributes.is_directory() || (options_.is_recursive && !is_written_in_place),
                  std::bind_front(check_downloaded_symlink, std::ref(client)));
    const SourceEntry root{path_, attributes};
    if (attributes.is_directory() && is_written_in_place) {
      co_return operation.finish(co_await copy.copy_children(root, local_path_, 0));
    }
    co_return operation.finish(co_await copy.copy_entry(root, {.path = local_path_}));
  }

  std::string path_;
  std::string local_path_;
  TreeOptions options_;
};

const CommandRegistration<GetCommand> kRegistration{"get", "Copy files out of the cluster"};

}  // namespace
}  // namespace quorumfs
