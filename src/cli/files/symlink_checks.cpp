#include "cli/files/symlink_checks.h"

#include <filesystem>

#include "cli/files/mounted_inode.h"
#include "client/path_resolution.h"

namespace quorumfs {
namespace {

namespace fs = std::filesystem;

Failure make_same_file_error(const std::string& source_path, const std::string& destination_path) {
  return make_error(ErrorCode::kInvalidArgument, "{} and {} are the same file", source_path,
                    destination_path);
}

// Returns nullopt if there is no such inode.
Result<std::optional<FileAttributes>> accept_absent_inode(Result<FileAttributes> inode) {
  if (inode) return std::move(*inode);
  if (is_unresolvable_path(inode.error())) return std::nullopt;
  return Failure(inode.error());
}

// Returns the live inode that a mount would reach through a symlink at `path` with `target`.
Task<Result<std::optional<FileAttributes>>> follow_symlink(Client& client, std::string path,
                                                           std::string target) {
  for (int count = 0; count < kMaxSymlinkCount; ++count) {
    QFS_CO_ASSIGN_OR_RETURN(path, co_await get_symlink_destination(client, path, target));
    QFS_CO_ASSIGN_OR_RETURN(const auto inode, accept_absent_inode(co_await resolve_path(
                                                  client, path, FinalSymlink::kDoNotFollow)));
    if (!inode || !inode->is_symlink()) co_return inode;
    target = inode->symlink_target;
  }
  co_return std::nullopt;
}

Task<Result<bool>> leads_to_inode(Client& client, std::string path, std::string target,
                                  InodeId inode_id) {
  QFS_CO_ASSIGN_OR_RETURN(const auto inode, co_await follow_symlink(client, path, target));
  co_return inode.has_value() && inode->handle.inode_id == inode_id;
}

// On a machine without that mount, `target` may be the path of `path` below a mount point.
bool may_be_mounted_path(const std::string& target, const std::string& path) {
  std::error_code ignored;
  return target.starts_with('/') && !fs::exists(target, ignored) &&
         target.ends_with((fs::path("/") / path).lexically_normal().string());
}

}  // namespace

Task<Result<std::string>> get_symlink_destination(Client& client, std::string path,
                                                  std::string target) {
  if (!target.starts_with('/')) co_return fs::path(path).replace_filename(target).string();
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes root, co_await resolve_path(client, "/"));
  co_return strip_mount_point(target, root);
}

Task<Result<void>> check_distinct_files(Client& client, std::string source_path,
                                        std::string destination_path) {
  // The rename reports a missing entry, and can move or replace a dangling one.
  const auto source = co_await resolve_path(client, source_path, FinalSymlink::kDoNotFollow);
  const auto destination =
      co_await resolve_path(client, destination_path, FinalSymlink::kDoNotFollow);
  for (const auto& inode : {source, destination}) {
    if (inode) continue;
    if (is_unresolvable_path(inode.error()) || has_error(inode, ErrorCode::kCorruption))
      co_return {};
    co_return Failure(inode.error());
  }
  const InodeId replaced_id = destination->handle.inode_id;
  bool is_same = source->handle.inode_id == replaced_id;
  for (const std::string& path : {source_path, destination_path}) {
    if (is_same || !source->is_symlink() || destination->is_symlink()) break;
    QFS_CO_ASSIGN_OR_RETURN(
        is_same, co_await leads_to_inode(client, path, source->symlink_target, replaced_id));
    is_same = is_same || may_be_mounted_path(source->symlink_target, destination_path);
  }
  if (is_same) co_return make_same_file_error(source_path, destination_path);
  co_return {};
}

Task<Result<void>> check_uploaded_symlink(Client& client, SourceEntry source,
                                          DestinationEntry destination) {
  QFS_CO_ASSIGN_OR_RETURN(const auto replaced, accept_absent_inode(co_await client.look_up_entry(
                                                   destination.directory_id, destination.name)));
  if (!replaced || replaced->is_symlink()) co_return {};
  const std::string& target = source.attributes.symlink_target;
  QFS_CO_ASSIGN_OR_RETURN(
      const bool is_loop,
      co_await leads_to_inode(client, destination.path, target, replaced->handle.inode_id));
  if (is_loop || is_mounted_inode(source.path, *replaced) ||
      may_be_mounted_path(target, destination.path)) {
    co_return make_same_file_error(source.path, destination.path);
  }
  co_return {};
}

Task<Result<void>> check_downloaded_symlink(Client& client, SourceEntry source,
                                            DestinationEntry destination) {
  std::error_code ignored;
  if (!fs::is_regular_file(fs::symlink_status(destination.path, ignored))) co_return {};
  const std::string& target = source.attributes.symlink_target;
  QFS_CO_ASSIGN_OR_RETURN(const auto inode, co_await follow_symlink(client, source.path, target));
  if ((inode && is_mounted_inode(destination.path, *inode)) ||
      fs::equivalent(fs::path(destination.path).parent_path() / target, destination.path,
                     ignored)) {
    co_return make_same_file_error(source.path, destination.path);
  }
  co_return {};
}

}  // namespace quorumfs
