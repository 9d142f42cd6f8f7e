#include "client/tree/tree_publication.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include "client/entry_requests.h"
#include "client/path_resolution.h"
#include "client/tree/rollback_detector.h"
#include "client/tree/tree_removal.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxListedPathCount = 20;

// A file with several links.
struct LinkedFile {
  std::string path;
  uint32_t link_count = 0;
  uint32_t visited_link_count = 0;

  bool has_outside_link() const { return visited_link_count < link_count; }
};
using LinkedFiles = std::map<InodeId, LinkedFile>;

// Returns whether this is the file's first visited link.
bool add_link(LinkedFiles& files, const std::string& path, const FileAttributes& file) {
  LinkedFile& linked = files.try_emplace(file.handle.inode_id, path, file.link_count).first->second;
  return ++linked.visited_link_count == 1;
}

// The other links of a published file are read-only already.
bool may_have_writable_link(const FileAttributes& file) {
  return file.link_count > 1 && !file.is_immutable;
}

Result<void> check_no_outside_links(const LinkedFiles& files, std::string_view remedy) {
  std::vector<std::string> paths;
  size_t shared_count = 0;
  for (const auto& [inode_id, file] : files) {
    if (file.has_outside_link() && ++shared_count <= kMaxListedPathCount)
      paths.push_back(absl::Utf8SafeCHexEscape(file.path));
  }
  if (shared_count == 0) return {};
  return make_error(ErrorCode::kTooManyLinks,
                    "{} files have a link outside the tree, which would become read-only; {}: {}{}",
                    shared_count, remedy, absl::StrJoin(paths, ", "),
                    shared_count > paths.size() ? ", ..." : "");
}

Task<Result<FileAttributes>> get_listed_attributes(Client& client, const VisitedEntry& visited) {
  if (visited.entry.attributes) co_return *visited.entry.attributes;
  co_return add_path_to_error(visited.path,
                              co_await client.get_attributes({visited.entry.inode_id, 0}));
}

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

  const LinkedFiles& get_linked_files() const { return linked_files_; }
  const PublicationReport& get_report() const { return report_; }

 private:
  Task<Result<void>> check_file(const VisitedEntry& visited) {
    const Result<FileAttributes> file = co_await get_listed_attributes(client_, visited);
    if (has_error(file, ErrorCode::kFileGone)) co_return {};
    QFS_CO_RETURN_IF_ERROR(file);
    if (may_have_writable_link(*file) && !add_link(linked_files_, visited.path, *file))
      co_return {};
    ++report_.file_count;
    report_.byte_count += file->size;
    co_return {};
  }

  Client& client_;
  TreeWalk& walk_;
  PublicationReport report_;
  LinkedFiles linked_files_;
};

class TreePublication {
 public:
  TreePublication(Client& client, TreeWalk& walk, bool allows_shared_links)
      : client_(client), walk_(walk), allows_shared_links_(allows_shared_links) {}

  // A rename can hide a link from TreeCheck, or show it twice. So the files with several links are
  // counted again, and published last, when no entry can move.
  Task<Result<void>> publish_all(const VisitedEntry& top) {
    QFS_CO_RETURN_IF_ERROR(walk_.get_result(co_await publish_entry(top)));
    auto next_file = linked_files_.begin();
    const auto publish_next_file = [&](size_t) {
      auto& [inode_id, file] = *next_file++;
      return publish_linked_file(inode_id, file);
    };
    QFS_CO_RETURN_IF_ERROR(co_await run_until_error(
        linked_files_.size(), walk_.get_file_concurrency(), publish_next_file));
    co_return check_no_outside_links(linked_files_,
                                     "the rest of the tree is published, so replace those links by "
                                     "copies or use --allow-shared-links, and repeat the command");
  }

 private:
  Task<Result<void>> publish_inode(InodeId inode_id, const std::string& path) {
    const AttributeChanges changes{.sets_immutable = true};
    QFS_CO_RETURN_IF_ERROR(
        add_path_to_error(path, co_await client_.set_attributes({inode_id, 0}, changes)));
    co_return {};
  }

  // A directory is published before it is listed, so that its listing is final.
  Task<Result<void>> publish_entry(VisitedEntry visited) {
    const bool is_directory = S_ISDIR(visited.entry.file_type);
    if (!is_directory && !allows_shared_links_) {
      QFS_CO_ASSIGN_OR_RETURN(const FileAttributes file,
                              co_await get_listed_attributes(client_, visited));
      if (may_have_writable_link(file) || linked_files_.contains(file.handle.inode_id)) {
        add_link(linked_files_, visited.path, file);
        co_return {};
      }
    }
    QFS_CO_RETURN_IF_ERROR(co_await publish_inode(visited.entry.inode_id, visited.path));
    if (!is_directory) co_return {};
    visited.is_published = true;
    const DirectoryReader reader(visited.entry.inode_id, !allows_shared_links_);
    co_return co_await visit_unmoved_entries(
        client_, walk_, visited, [&](const VisitedEntry& child) { return publish_entry(child); },
        make_page_reader(client_, visited.path, reader));
  }

  Task<Result<void>> publish_linked_file(InodeId inode_id, LinkedFile& file) {
    QFS_CO_ASSIGN_OR_RETURN(
        const FileAttributes current,
        add_path_to_error(file.path, co_await client_.get_attributes({inode_id, 0})));
    file.link_count = may_have_writable_link(current) ? current.link_count : 0;
    if (file.has_outside_link()) co_return {};
    co_return co_await publish_inode(inode_id, file.path);
  }

  Client& client_;
  TreeWalk& walk_;
  const bool allows_shared_links_;
  LinkedFiles linked_files_;
};

// Returns the directory's new name.
Task<Result<std::string>> rename_for_removal(Client& client, const EntryLocation& entry,
                                             InodeId inode_id, Epoch start_epoch) {
  std::string name = fmt::format(".unpublishing-{}", inode_id);
  if (entry.name == name) co_return name;
  const InodeId parent_id = entry.directory_id;
  proto::MutationRequest request =
      make_rename_request(parent_id, entry.name, parent_id, name, RenameMode::kNoReplace);
  // After a restore, the removal is refused, so the restored tree must keep its name.
  request.mutable_session()->set_epoch(start_epoch);
  QFS_CO_RETURN_IF_ERROR(co_await client.apply_mutation(std::move(request)));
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
  if (!options.allows_shared_links) {
    QFS_CO_RETURN_IF_ERROR(
        check_no_outside_links(check.get_linked_files(), "copy them, or use --allow-shared-links"));
  }
  TreePublication publication(client, walk, options.allows_shared_links);
  if (!options.is_dry_run) QFS_CO_RETURN_IF_ERROR(co_await publication.publish_all(visited));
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
      add_path_to_error(path, co_await rename_for_removal(client, entry, inode_id, start_epoch)));
  path.replace(path.rfind(entry.name), std::string::npos, name);
  const VisitedEntry visited{nullptr, entry.directory_id, {name, inode_id, S_IFDIR}, path};
  QFS_CO_RETURN_IF_ERROR(walk.get_result(
      co_await remove_tree(client, walk, visited, PublishedTrees::kRemove, start_epoch)));
  co_return co_await rollbacks.check_no_rollback();
}

}  // namespace quorumfs
