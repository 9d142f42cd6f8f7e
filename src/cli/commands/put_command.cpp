#include "cli/files/cluster_source.h"
#include "cli/files/file_command.h"
#include "cli/files/local_tree.h"
#include "cli/files/mounted_inode.h"
#include "cli/files/symlink_checks.h"
#include "cli/files/tree_operation.h"
#include "client/copy/cluster_destination.h"
#include "client/path_resolution.h"
#include "client/tree/rollback_detector.h"

namespace quorumfs {
namespace {

// Its source may be on a mount of the same cluster.
class UploadDestination final : public ClusterDestination {
 public:
  UploadDestination(Client& client, ClusterDestinationOptions options)
      : ClusterDestination(client, std::move(options)), client_(client) {}

  // As with cp, a replaced file passes on its permissions, unless the source's are preserved.
  Task<Result<InodeId>> store_file(DestinationEntry entry, CopiedMetadata metadata,
                                   ContentsWriter write_contents) override {
    if (!metadata.is_preserved)
      QFS_CO_RETURN_IF_ERROR(co_await read_replaced_metadata(entry, metadata));
    co_return co_await ClusterDestination::store_file(std::move(entry), std::move(metadata),
                                                      std::move(write_contents));
  }

  Task<Result<bool>> is_same_directory(SourceEntry source, std::string path,
                                       InodeId directory_id) override {
    if (source.attributes.handle.inode_id != directory_id) co_return false;
    QFS_CO_ASSIGN_OR_RETURN(
        const FileAttributes directory,
        add_path_to_error(path, co_await client_.get_attributes({directory_id, 0})));
    co_return is_mounted_inode(source.path, directory);
  }

 private:
  Task<Result<void>> read_replaced_metadata(const DestinationEntry& entry,
                                            CopiedMetadata& metadata) {
    const auto file = co_await client_.look_up_entry(entry.directory_id, entry.name);
    // A dangling entry has no permissions.
    if (has_error(file, ErrorCode::kNotFound) || has_error(file, ErrorCode::kCorruption))
      co_return {};
    QFS_CO_RETURN_IF_ERROR(add_path_to_error(entry.path, file));
    if (!file->is_regular_file()) co_return {};
    const SourceEntry replaced{entry.path, *file};
    const auto values = co_await ClusterSource(client_).read_extended_attributes(replaced);
    // Another client has replaced or removed it.
    if (has_error(values, ErrorCode::kFileGone))
      co_return co_await read_replaced_metadata(entry, metadata);
    QFS_CO_RETURN_IF_ERROR(values);
    metadata = {*file, /*is_preserved=*/true, *values};
    metadata.attributes.mode &= S_IFMT | ACCESSPERMS;
    // Such a credential cannot create a file of root.
    if (file->uid == 0 && client_.get_credential().squashes_root())
      metadata.attributes.uid = geteuid();
    metadata.attributes.atime_ns = metadata.attributes.mtime_ns = kCurrentTime;
    co_return {};
  }

  Client& client_;
};

class PutCommand final : public FileCommand {
  void add_command_options(CLI::App& app) override {
    app.add_option("LOCAL", source_path_, "Local file or directory, or - for standard input")
        ->required();
    app.add_option("PATH", path_, "Destination, or an existing directory to copy into")->required();
    options_.add_options(app);
  }

  Task<Result<void>> run_with_client(EventLoop& loop, Client& client) override {
    QFS_CO_ASSIGN_OR_RETURN(const SourceEntry root, LocalSource::get_root_entry(source_path_));
    if (root.attributes.is_directory() && !options_.is_recursive) {
      co_return make_error(ErrorCode::kIsDirectory, "{} is a directory; use -r", source_path_);
    }
    LocalSource source(loop);
    const RollbackDetector rollbacks(client);
    // A single file depends on one partition, and must not replace another after a rollback.
    std::optional<InodeId> file_id;
    ClusterDestinationOptions options{.default_inode = make_owned_inode(ACCESSPERMS)};
    if (!root.attributes.is_directory())
      options.check_written_file = [&](InodeId inode_id) {
        return rollbacks.check_no_rollback(file_id = inode_id);
      };
    UploadDestination destination(client, std::move(options));
    TreeOperation operation(loop, options_.file_concurrency, !options_.is_quiet);
    TreeCopy copy(source, destination, operation,
                  options_.is_recursive && root.attributes.link_count > 0,
                  std::bind_front(check_uploaded_symlink, std::ref(client)));
    QFS_CO_RETURN_IF_ERROR(operation.finish(co_await copy_root(client, copy, root)));
    co_return co_await rollbacks.check_no_rollback(file_id);
  }

  // As cp does, it follows the symlinks at the destination of a file, and refuses a dangling one.
  static Task<Result<std::string>> follow_final_symlinks(Client& client, std::string path) {
    for (int count = 0; count < kMaxSymlinkCount; ++count) {
      const auto entry = co_await resolve_path(client, path, FinalSymlink::kDoNotFollow);
      if (!entry && (count > 0 || !is_unresolvable_path(entry.error())))
        co_return Failure(entry.error());
      if (!entry || !entry->is_symlink()) co_return path;
      QFS_CO_ASSIGN_OR_RETURN(
          path, co_await get_symlink_destination(client, path, entry->symlink_target));
    }
    co_return make_error(ErrorCode::kSymlinkLoop, "{} leads through more than {} symlinks", path,
                         kMaxSymlinkCount);
  }

  // A copy of a directory into itself would never end, and one of a file onto itself would fence
  // its writers.
  Task<Result<void>> check_outside_source(Client& client, std::string path, bool is_directory) {
    Result<FileAttributes> inode = co_await resolve_path(
        client, path, is_directory ? FinalSymlink::kFollow : FinalSymlink::kDoNotFollow);
    if (is_directory && has_error(inode, ErrorCode::kNotFound) && has_base_name(path)) {
      path = path.substr(0, path.rfind(get_base_name(path))) + ".";
      inode = co_await resolve_path(client, path);
    }
    while (inode) {
      if (is_mounted_inode(source_path_, *inode)) {
        co_return make_error(ErrorCode::kInvalidArgument,
                             "the destination in {} is the source {}, or inside it", path_,
                             source_path_);
      }
      if (!is_directory || inode->handle.inode_id == client.get_root_inode_id())
        co_return Result<void>{};
      path += "/..";
      inode = co_await resolve_path(client, path);
    }
    if (is_unresolvable_path(inode.error())) co_return Result<void>{};
    co_return Failure(inode.error());
  }

  Task<Result<void>> copy_root(Client& client, TreeCopy& copy, SourceEntry root) {
    QFS_CO_ASSIGN_OR_RETURN(std::string path,
                            co_await resolve_destination(client, source_path_, path_));
    if (!root.attributes.is_directory() && !options_.is_recursive) {
      QFS_CO_ASSIGN_OR_RETURN(path, co_await follow_final_symlinks(client, path));
    }
    if (source_path_ != "-") {
      QFS_CO_RETURN_IF_ERROR(
          co_await check_outside_source(client, path, root.attributes.is_directory()));
    }
    // The directory that the argument itself names may be the root, which has no parent.
    if (root.attributes.is_directory() && path == path_) {
      const auto existing = co_await resolve_path(client, path);
      if (!existing && !is_unresolvable_path(existing.error())) co_return Failure(existing.error());
      if (existing && existing->is_directory())
        co_return co_await copy.copy_children(root, path, existing->handle.inode_id);
    }
    QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry, co_await resolve_parent(client, path));
    if (entry.requires_directory && !root.attributes.is_directory()) {
      co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", path);
    }
    co_return co_await copy.copy_entry(root, {path, entry.directory_id, entry.name});
  }

  std::string source_path_;
  std::string path_;
  // A small file takes three log entries in sequence, and the nodes' cost is mostly per batch of
  // entries. See journal/decisions/tree-copy.md.
  TreeOptions options_{.file_concurrency = 512};
};

const CommandRegistration<PutCommand> kRegistration{"put", "Copy local files into the cluster"};

}  // namespace
}  // namespace quorumfs
