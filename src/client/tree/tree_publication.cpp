#include "client/tree/tree_publication.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include "client/path_resolution.h"
#include "client/tree/rollback_detector.h"
#include "client/tree/tree_removal.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxListedPathCount = 20;

// Walks a tree without changing it.
class TreeCheck {
 public:
  TreeCheck(Client& client, TreeWalk& walk) : client_(client), walk_(walk) {}

  Task<Result<void>> check_entry(VisitedEntry visited) {
    if (visited.entry.is_volume_root) {
      co_return make_error(ErrorCode::kBusy, "{} is the root of a volume", visited.path);
    }
    if (!S_ISDIR(visited.entry.file_type)) co_return co_await check_file(visited);
    ++report_.directory_count;
    const DirectoryReader reader(visited.entry.inode_id, /*include_attributes=*/true);
    // A directory that has moved can still be in the tree, so it is not skipped.
    const auto check_child = [&](const DirectoryEntry& entry) {
      return check_entry(
          {&visited, visited.entry.inode_id, entry, join_path(visited.path, entry.name)});
    };
    const Result<void> result =
        co_await walk_.visit_entries(make_page_reader(client_, visited.path, reader), check_child);
    co_return co_await ignore_error_if_removed(client_, visited, result);
  }

  Result<void> check_no_shared_links() const {
    std::vector<std::string> paths;
    size_t shared_count = 0;
    for (const auto& [inode_id, file] : linked_files_) {
      if (file.unvisited_link_count > 0 && ++shared_count <= kMaxListedPathCount)
        paths.push_back(absl::Utf8SafeCHexEscape(file.path));
    }
    if (shared_count == 0) return {};
    return make_error(ErrorCode::kTooManyLinks,
                      "{} files have a link outside the tree, which would become read-only; copy "
                      "them, or use --allow-shared-links: {}{}",
                      shared_count, absl::StrJoin(paths, ", "),
                      shared_count > paths.size() ? ", ..." : "");
  }

  const PublicationReport& get_report() const { return report_; }

 private:
  struct LinkedFile {
    std::string path;
    int64_t unvisited_link_count = 0;
  };

  Task<Result<void>> check_file(const VisitedEntry& visited) {
    Result<FileAttributes> file = visited.entry.attributes.value_or(FileAttributes());
    if (!visited.entry.attributes)
      file = co_await client_.get_attributes({visited.entry.inode_id, 0});
    if (has_error(file, ErrorCode::kFileGone)) co_return {};
    QFS_CO_RETURN_IF_ERROR(add_path_to_error(visited.path, file));
    // The other links of a published file are read-only already.
    if (file->link_count > 1 && !file->is_immutable) {
      const auto [linked, is_new] =
          linked_files_.try_emplace(file->handle.inode_id, visited.path, file->link_count);
      --linked->second.unvisited_link_count;
      if (!is_new) co_return {};
    }
    ++report_.file_count;
    report_.byte_count += file->size;
    co_return {};
  }

  Client& client_;
  TreeWalk& walk_;
  PublicationReport report_;
  std::map<InodeId, LinkedFile> linked_files_;
};

// A directory is published before it is listed, so that its listing is final.
Task<Result<void>> publish_entry(Client& client, TreeWalk& walk, VisitedEntry visited) {
  const AttributeChanges changes{.sets_immutable = true};
  QFS_CO_RETURN_IF_ERROR(add_path_to_error(
      visited.path, co_await client.set_attributes({visited.entry.inode_id, 0}, changes)));
  if (!S_ISDIR(visited.entry.file_type)) co_return {};
  visited.is_published = true;
  co_return co_await visit_unmoved_entries(client, walk, visited, [&](const VisitedEntry& child) {
    return publish_entry(client, walk, child);
  });
}

// Returns the directory's new name.
Task<Result<std::string>> rename_for_removal(Client& client, const EntryLocation& entry,
                                             InodeId inode_id) {
  std::string name = fmt::format(".unpublishing-{}", inode_id);
  if (entry.name == name) co_return name;
  const InodeId parent_id = entry.directory_id;
  QFS_CO_RETURN_IF_ERROR(
      co_await client.rename_entry(parent_id, entry.name, parent_id, name, RenameMode::kNoReplace));
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes renamed,
                          co_await client.look_up_entry(parent_id, name));
  if (renamed.handle.inode_id == inode_id) co_return name;
  const Result<void> restored =
      co_await client.rename_entry(parent_id, name, parent_id, entry.name, RenameMode::kNoReplace);
  co_return make_error(ErrorCode::kConflict, "another client has replaced the tree{}",
                       restored ? "" : fmt::format(", and its replacement is now named {}", name));
}

}  // namespace

Task<Result<PublicationReport>> publish_tree(Client& client, TreeWalk& walk, std::string path,
                                             PublicationOptions options) {
  QFS_CO_RETURN_IF_ERROR(client.get_cluster_view().check_feature(kPublishedTreeFeature));
  const RollbackDetector rollbacks(client);
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes top, co_await resolve_path(client, path));
  if (!top.is_directory())
    co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", path);
  VisitedEntry visited{.entry = {.inode_id = top.handle.inode_id, .file_type = S_IFDIR},
                       .path = path};
  visited.entry.is_volume_root = top.is_volume_root();
  TreeCheck check(client, walk);
  QFS_CO_RETURN_IF_ERROR(walk.get_result(co_await check.check_entry(visited)));
  if (!options.allows_shared_links) QFS_CO_RETURN_IF_ERROR(check.check_no_shared_links());
  if (!options.is_dry_run)
    QFS_CO_RETURN_IF_ERROR(walk.get_result(co_await publish_entry(client, walk, visited)));
  QFS_CO_RETURN_IF_ERROR(co_await rollbacks.check_no_rollback());
  co_return check.get_report();
}

Task<Result<void>> unpublish_tree(Client& client, TreeWalk& walk, std::string path) {
  QFS_CO_RETURN_IF_ERROR(client.get_cluster_view().check_feature(kPublishedTreeFeature));
  const RollbackDetector rollbacks(client);
  const Epoch start_epoch = client.get_cluster_view().get_map()->epoch();
  QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry, co_await resolve_parent(client, path));
  QFS_CO_ASSIGN_OR_RETURN(
      const FileAttributes top,
      add_path_to_error(path, co_await client.look_up_entry(entry.directory_id, entry.name)));
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes parent,
                          co_await client.get_attributes({entry.directory_id, 0}));
  if (parent.is_immutable) {
    co_return make_error(ErrorCode::kNotPermitted, "the parent of {} is published", path);
  }
  if (!top.is_directory() || !top.is_immutable) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} is not a published directory", path);
  }
  const InodeId inode_id = top.handle.inode_id;
  QFS_CO_ASSIGN_OR_RETURN(
      const std::string name,
      add_path_to_error(path, co_await rename_for_removal(client, entry, inode_id)));
  path.replace(path.rfind(entry.name), std::string::npos, name);
  const VisitedEntry visited{nullptr, entry.directory_id, {name, inode_id, S_IFDIR}, path};
  QFS_CO_RETURN_IF_ERROR(walk.get_result(
      co_await remove_tree(client, walk, visited, PublishedTrees::kRemove, start_epoch)));
  co_return co_await rollbacks.check_no_rollback();
}

}  // namespace quorumfs
