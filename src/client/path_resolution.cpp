#include "client/path_resolution.h"

#include <absl/strings/str_split.h>

#include <vector>

#include "client/snapshots/snapshot_directory.h"

namespace quorumfs {
namespace {

std::vector<std::string> split_path(const std::string& path) {
  return absl::StrSplit(path, '/', absl::SkipEmpty());
}

struct WalkOptions {
  FinalSymlink final_symlink = FinalSymlink::kFollow;
  // If present, missing components are created as directories.
  std::optional<InodeTemplate> missing_directory;
  bool enters_snapshots = false;
};

Failure make_snapshot_change_error() {
  return make_error(ErrorCode::kNotPermitted, "snapshots are read-only");
}

Task<Result<ReadableInode>> look_up_child(Client& client, const ReadableInode& directory,
                                          const std::string& name, uint64_t start_index,
                                          const WalkOptions& options) {
  if (directory.snapshot_inode) {
    const auto node = co_await look_up_snapshot_node(client, *directory.snapshot_inode, name);
    if (node) co_return ReadableInode{node->attributes, node->inode};
    if (has_error(node, ErrorCode::kNotFound) && options.missing_directory)
      co_return make_snapshot_change_error();
    co_return Failure(node.error());
  }
  const FileHandle handle = directory.attributes.handle;
  Result<FileAttributes> entry = co_await client.look_up_entry(handle.inode_id, name, start_index);
  if (has_error(entry, ErrorCode::kNotFound) && options.enters_snapshots &&
      name == kSnapshotDirectoryName) {
    const Result<SnapshotNode> node = co_await open_snapshot_list(client, handle);
    if (node) co_return ReadableInode{node->attributes, node->inode};
    entry = Failure(node.error());
  }
  if (has_error(entry, ErrorCode::kNotFound) && options.missing_directory) {
    entry = co_await client.create_directory(handle.inode_id, name, *options.missing_directory);
    if (has_error(entry, ErrorCode::kAlreadyExists))
      entry = co_await client.look_up_entry(handle.inode_id, name);
  }
  if (!entry) co_return Failure(entry.error());
  co_return ReadableInode{std::move(*entry)};
}

// The attributes of the root are not fetched: only its handle and type are set.
Task<Result<ReadableInode>> walk_components(Client& client, const std::string& path,
                                            std::vector<std::string> components,
                                            WalkOptions options) {
  if (path.empty()) co_return make_error(ErrorCode::kNotFound, "the path is empty");
  std::vector<ReadableInode> ancestors(1);
  ancestors[0].attributes = {.handle = {client.get_root_inode_id(), 0}, .mode = S_IFDIR};
  std::vector<std::string> remaining(components.rbegin(), components.rend());
  // The others in `remaining` come from symlinks, whose targets are never created.
  size_t own_component_count = remaining.size();
  int symlink_count = 0;
  const uint64_t start_index = client.start_path_resolution();
  while (!remaining.empty()) {
    const bool is_own_component = remaining.size() == own_component_count;
    if (is_own_component) --own_component_count;
    const std::string name = std::move(remaining.back());
    remaining.pop_back();
    if (!ancestors.back().attributes.is_directory()) {
      co_return make_error(ErrorCode::kNotDirectory, "a component of {} is not a directory", path);
    }
    if (name == ".." && ancestors.size() > 1) ancestors.pop_back();
    if (name == "." || name == "..") continue;

    const Result<ReadableInode> entry = co_await look_up_child(
        client, ancestors.back(), name, start_index,
        is_own_component ? options : WalkOptions{.enters_snapshots = options.enters_snapshots});
    if (!entry) co_return make_error(entry.error().code, "{}: {}", path, entry.error().message);
    if (!entry->attributes.is_symlink() ||
        (remaining.empty() && options.final_symlink == FinalSymlink::kDoNotFollow)) {
      ancestors.push_back(*entry);
      continue;
    }
    if (++symlink_count > kMaxSymlinkCount) {
      co_return make_error(ErrorCode::kSymlinkLoop, "{} leads through more than {} symlinks", path,
                           kMaxSymlinkCount);
    }
    const std::string& target = entry->attributes.symlink_target;
    if (target.starts_with('/')) ancestors.resize(1);
    components = split_path(target);
    if (target.ends_with('/')) components.emplace_back(".");
    remaining.insert(remaining.end(), components.rbegin(), components.rend());
  }
  co_return ancestors.back();
}

Task<Result<ReadableInode>> walk_path(Client& client, std::string path, WalkOptions options) {
  // A trailing slash requires a directory.
  if (path.ends_with('/')) path += '.';
  QFS_CO_ASSIGN_OR_RETURN(ReadableInode inode,
                          co_await walk_components(client, path, split_path(path), options));
  if (inode.attributes.handle.inode_id == client.get_root_inode_id() && !inode.snapshot_inode) {
    QFS_CO_ASSIGN_OR_RETURN(inode.attributes,
                            co_await client.get_attributes(inode.attributes.handle));
  }
  co_return inode;
}

Task<Result<FileAttributes>> walk_live_path(Client& client, std::string path, WalkOptions options) {
  QFS_CO_ASSIGN_OR_RETURN(ReadableInode inode,
                          co_await walk_path(client, std::move(path), options));
  co_return std::move(inode.attributes);
}

}  // namespace

Task<Result<FileAttributes>> resolve_path(Client& client, std::string path,
                                          FinalSymlink final_symlink) {
  return walk_live_path(client, std::move(path), {.final_symlink = final_symlink});
}

Task<Result<ReadableInode>> resolve_readable_path(Client& client, std::string path,
                                                  FinalSymlink final_symlink) {
  return walk_path(client, std::move(path),
                   {.final_symlink = final_symlink, .enters_snapshots = true});
}

Task<Result<EntryLocation>> resolve_parent(Client& client, std::string path,
                                           ErrorCode no_name_code) {
  std::vector<std::string> components = split_path(path);
  std::string name = components.empty() ? "." : std::exchange(components.back(), ".");
  QFS_CO_ASSIGN_OR_RETURN(
      const ReadableInode parent,
      co_await walk_components(client, path, std::move(components), {.enters_snapshots = true}));
  if (name == "." || name == "..") {
    co_return make_error(no_name_code, "path '{}' does not end in an entry name", path);
  }
  bool is_in_snapshot = parent.snapshot_inode.has_value();
  // A real entry of this name would hide the snapshots.
  if (!is_in_snapshot && name == kSnapshotDirectoryName) {
    const auto entry = co_await look_up_child(client, parent, name, client.start_path_resolution(),
                                              {.enters_snapshots = true});
    if (!has_error(entry, ErrorCode::kNotFound))
      QFS_CO_RETURN_IF_ERROR(add_path_to_error(path, entry));
    is_in_snapshot = entry && entry->snapshot_inode;
  }
  if (is_in_snapshot)
    co_return add_path_to_error<EntryLocation>(path, make_snapshot_change_error());
  co_return EntryLocation{parent.attributes.handle.inode_id, std::move(name), path.ends_with('/')};
}

Task<Result<void>> rename_path(Client& client, std::string old_path, std::string new_path,
                               RenameMode mode) {
  QFS_CO_ASSIGN_OR_RETURN(const EntryLocation source,
                          co_await resolve_parent(client, old_path, ErrorCode::kBusy));
  QFS_CO_ASSIGN_OR_RETURN(const EntryLocation target,
                          co_await resolve_parent(client, new_path, ErrorCode::kBusy));
  const auto make_rename_error = [&](const Error& error) {
    return make_error(error.code, "{} to {}: {}", old_path, new_path, error.message);
  };
  if (source.requires_directory || target.requires_directory) {
    const auto attributes = co_await client.look_up_entry(source.directory_id, source.name);
    if (!attributes) co_return make_rename_error(attributes.error());
    if (!attributes->is_directory()) {
      co_return make_rename_error(
          {ErrorCode::kNotDirectory, "a trailing slash requires a directory as the source"});
    }
  }
  const Result<void> result = co_await client.rename_entry(source.directory_id, source.name,
                                                           target.directory_id, target.name, mode);
  if (!result) co_return make_rename_error(result.error());
  co_return result;
}

Task<Result<FileAttributes>> create_directories(Client& client, std::string path,
                                                InodeTemplate inode) {
  if (!path.empty()) path += "/.";
  return walk_live_path(client, std::move(path),
                        {.missing_directory = inode, .enters_snapshots = true});
}

}  // namespace quorumfs
