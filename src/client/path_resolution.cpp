#include "client/path_resolution.h"

#include <absl/strings/str_split.h>

#include <vector>

namespace quorumfs {
namespace {

std::vector<std::string> split_path(const std::string& path) {
  return absl::StrSplit(path, '/', absl::SkipEmpty());
}

struct WalkOptions {
  FinalSymlink final_symlink = FinalSymlink::kFollow;
  // If present, missing components are created as directories.
  std::optional<InodeTemplate> missing_directory;
};

Task<Result<FileAttributes>> look_up_or_create(Client& client, InodeId directory_id,
                                               const std::string& name,
                                               const WalkOptions& options) {
  Result<FileAttributes> entry = co_await client.look_up_entry(directory_id, name);
  if (!has_error(entry, ErrorCode::kNotFound) || !options.missing_directory) co_return entry;
  entry = co_await client.create_directory(directory_id, name, *options.missing_directory);
  if (!has_error(entry, ErrorCode::kAlreadyExists)) co_return entry;
  co_return co_await client.look_up_entry(directory_id, name);
}

// The attributes of the root are not fetched: only its handle and type are set.
Task<Result<FileAttributes>> walk_components(Client& client, const std::string& path,
                                             std::vector<std::string> components,
                                             WalkOptions options) {
  std::vector<FileAttributes> ancestors{{.handle = {kRootInodeId, 0}, .mode = S_IFDIR}};
  std::vector<std::string> remaining(components.rbegin(), components.rend());
  int symlink_count = 0;
  while (!remaining.empty()) {
    const std::string name = std::move(remaining.back());
    remaining.pop_back();
    if (!ancestors.back().is_directory()) {
      co_return make_error(ErrorCode::kNotDirectory, "a component of {} is not a directory", path);
    }
    if (name == ".." && ancestors.size() > 1) ancestors.pop_back();
    if (name == "." || name == "..") continue;

    Result<FileAttributes> entry =
        co_await look_up_or_create(client, ancestors.back().handle.inode_id, name, options);
    if (!entry) co_return make_error(entry.error().code, "{}: {}", path, entry.error().message);
    if (!entry->is_symlink() ||
        (remaining.empty() && options.final_symlink == FinalSymlink::kDoNotFollow)) {
      ancestors.push_back(*entry);
      continue;
    }
    if (++symlink_count > kMaxSymlinkCount) {
      co_return make_error(ErrorCode::kSymlinkLoop, "{} leads through more than {} symlinks", path,
                           kMaxSymlinkCount);
    }
    const std::string& target = entry->symlink_target;
    if (target.starts_with('/')) ancestors.resize(1);
    components = split_path(target);
    remaining.insert(remaining.end(), components.rbegin(), components.rend());
  }
  co_return ancestors.back();
}

Task<Result<FileAttributes>> walk_path(Client& client, std::string path, WalkOptions options) {
  QFS_CO_ASSIGN_OR_RETURN(FileAttributes attributes,
                          co_await walk_components(client, path, split_path(path), options));
  if (attributes.handle.inode_id != kRootInodeId) co_return attributes;
  co_return co_await client.get_attributes(attributes.handle);
}

}  // namespace

Task<Result<FileAttributes>> resolve_path(Client& client, std::string path,
                                          FinalSymlink final_symlink) {
  // A trailing slash requires a directory.
  if (path.ends_with('/')) path += '.';
  return walk_path(client, std::move(path), {.final_symlink = final_symlink});
}

Task<Result<EntryLocation>> resolve_parent(Client& client, std::string path) {
  std::vector<std::string> components = split_path(path);
  if (components.empty() || components.back() == "." || components.back() == "..") {
    co_return make_error(ErrorCode::kInvalidArgument, "path '{}' does not end in an entry name",
                         path);
  }
  std::string name = std::exchange(components.back(), ".");
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes parent,
                          co_await walk_components(client, path, std::move(components), {}));
  co_return EntryLocation{parent.handle.inode_id, std::move(name)};
}

Task<Result<FileAttributes>> create_directories(Client& client, std::string path,
                                                InodeTemplate inode) {
  return walk_path(client, std::move(path) + "/.", {.missing_directory = inode});
}

}  // namespace quorumfs
