#include "client/mirror/target_update.h"

#include "client/path_resolution.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {
namespace {

constexpr char kStagingPath[] = ".quorumfs-mirror/staging";
// A source that is itself a mirror's target has the reserved name too.
constexpr char kSourceMirrorPath[] = ".quorumfs-mirror/source";

std::string map_reserved_name(const std::string& path) {
  const std::string_view first_name = std::string_view(path).substr(0, path.find('/'));
  return first_name == kMirrorDirectoryName ? kSourceMirrorPath + path.substr(first_name.size())
                                            : path;
}

// Its prefix exempts it from map_reserved_name().
std::string get_staged_path(InodeId inode_id) {
  return fmt::format("./{}/{}", kStagingPath, inode_id);
}

// Returns a link that both snapshots have.
const DiffLink* find_kept_link(const DiffInode& inode) {
  for (const DiffLink& link : inode.links[kNewSide]) {
    if (inode.links[kOldSide].contains(link)) return &link;
  }
  return nullptr;
}

// The first old link of such an inode is staged.
bool needs_staging(const DiffInode& inode) {
  return !inode.links[kOldSide].empty() && !inode.links[kNewSide].empty() &&
         find_kept_link(inode) == nullptr;
}

}  // namespace

TargetUpdate::TargetUpdate(Client& client, const SnapshotDiff& diff, MirrorTarget& target,
                           TreeWalk& walk)
    : client_(client),
      diff_(diff),
      root_id_(get_volume_root_id(diff.snapshots.volume_id)),
      target_(target),
      walk_(walk),
      source_(client, {diff.snapshots.volume_id, diff.snapshots.new_id}),
      copy_(source_, target.get_destination(), walk, /*preserves_metadata=*/true) {}

Task<Result<void>> TargetUpdate::stage_moved_inodes() {
  QFS_CO_RETURN_IF_ERROR(co_await create_private_directory(target_, kStagingPath));
  QFS_CO_RETURN_IF_ERROR(co_await process_items(
      list_directories(kOldSide), Order::kParentsFirst,
      [&](const Item& item) -> Task<Result<void>> {
        co_return ignore_error(ErrorCode::kNotFound,
                               co_await target_.make_directory_writable(item.path));
      }));
  std::vector<Item> items;
  for (const auto& [inode_id, inode] : diff_.inodes) {
    if (needs_staging(inode))
      items.push_back({inode_id, get_target_path(kOldSide, *inode.links[kOldSide].begin())});
  }
  co_return co_await process_items(
      std::move(items), Order::kChildrenFirst, [&](const Item& item) -> Task<Result<void>> {
        co_return ignore_error(
            ErrorCode::kNotFound,
            co_await target_.rename_entry(item.path, get_staged_path(item.inode_id)));
      });
}

Task<Result<void>> TargetUpdate::remove_old_links() {
  std::map<InodeId, std::string> staged_paths;
  for (const auto& [inode_id, inode] : diff_.inodes) {
    if (S_ISDIR(inode.file_type) && needs_staging(inode))
      staged_paths[inode_id] = get_staged_path(inode_id);
  }
  std::vector<Item> items;
  for (const auto& [inode_id, inode] : diff_.inodes) {
    std::vector<DiffLink> links = inode.list_exclusive_links(kOldSide);
    if (needs_staging(inode)) links.erase(links.begin());
    for (const DiffLink& link : links) {
      const bool is_in_deleted_directory =
          link.directory_id != root_id_ &&
          diff_.inodes.at(link.directory_id).links[kNewSide].empty();
      if (!is_in_deleted_directory)
        items.push_back({inode_id, get_target_path(kOldSide, link, staged_paths)});
    }
  }
  co_return co_await process_items(
      std::move(items), Order::kAny, [&](const Item& item) -> Task<Result<void>> {
        walk_.add_to_entry_count(1);
        co_return ignore_error(ErrorCode::kNotFound, co_await target_.remove_tree(item.path));
      });
}

Task<Result<void>> TargetUpdate::add_new_links() {
  QFS_CO_RETURN_IF_ERROR(co_await create_private_directory(target_, kStagingPath));
  QFS_CO_RETURN_IF_ERROR(
      co_await process_items(list_directories(kNewSide), Order::kParentsFirst,
                             std::bind_front(&TargetUpdate::place_directory, this)));
  std::vector<Item> files;
  for (const auto& [inode_id, inode] : diff_.inodes) {
    if (S_ISDIR(inode.file_type) || inode.links[kNewSide].empty()) continue;
    const DiffLink* link = find_kept_link(inode);
    if (link == nullptr) link = &*inode.links[kNewSide].begin();
    files.push_back({inode_id, get_target_path(kNewSide, *link)});
  }
  QFS_CO_RETURN_IF_ERROR(co_await process_items(std::move(files), Order::kAny,
                                                std::bind_front(&TargetUpdate::place_file, this)));
  QFS_CO_RETURN_IF_ERROR(co_await target_.remove_tree(kStagingPath));
  co_return co_await process_items(list_directories(kNewSide), Order::kChildrenFirst,
                                   std::bind_front(&TargetUpdate::update_metadata, this));
}

Task<Result<void>> TargetUpdate::copy_volume() {
  const Item root{root_id_, "."};
  QFS_CO_ASSIGN_OR_RETURN(const SourceEntry root_entry, co_await find_source(root));
  QFS_CO_RETURN_IF_ERROR(co_await target_.make_directory_writable(root.path));
  const auto copy_child = [&](DirectoryEntry entry) -> Task<Result<void>> {
    SourceEntry source{.path = entry.name};
    QFS_CO_ASSIGN_OR_RETURN(source.attributes, co_await source_.get_attributes(entry.name, entry));
    QFS_CO_ASSIGN_OR_RETURN(const DestinationEntry destination,
                            co_await target_.locate_entry(map_reserved_name(entry.name)));
    co_return co_await copy_.copy_entry(source, destination);
  };
  QFS_CO_RETURN_IF_ERROR(walk_.get_result(
      co_await walk_.visit_entries(source_.open_directory(root_entry), copy_child)));
  co_return co_await update_metadata(root);
}

Task<Result<void>> TargetUpdate::process_items(std::vector<Item> items, Order order,
                                               ItemHandler handler) {
  std::map<ptrdiff_t, std::vector<Item>> levels;
  for (Item& item : std::exchange(items, {})) {
    const ptrdiff_t depth =
        order == Order::kAny || item.path == "." ? 0 : 1 + std::ranges::count(item.path, '/');
    levels[order == Order::kChildrenFirst ? -depth : depth].push_back(std::move(item));
  }
  for (const auto& level : levels) {
    QFS_CO_RETURN_IF_ERROR(
        co_await run_until_error(level.second.size(), walk_.get_file_concurrency(),
                                 [&](size_t index) { return handler(level.second[index]); }));
  }
  co_return {};
}

std::string TargetUpdate::get_target_path(
    DiffSide side, const DiffLink& link, const std::map<InodeId, std::string>& staged_paths) const {
  return map_reserved_name(diff_.get_path(side, link, staged_paths));
}

std::vector<TargetUpdate::Item> TargetUpdate::list_directories(DiffSide side) const {
  std::vector<Item> items{{root_id_, "."}};
  for (const auto& [inode_id, inode] : diff_.inodes) {
    if (S_ISDIR(inode.file_type) && !inode.links[side].empty())
      items.push_back({inode_id, get_target_path(side, *inode.links[side].begin())});
  }
  return items;
}

Task<Result<SourceEntry>> TargetUpdate::find_source(const Item& item) {
  const DirectoryEntry entry{.inode_id = item.inode_id,
                             .is_volume_root = item.inode_id != root_id_ &&
                                               diff_.inodes.at(item.inode_id).is_nested_volume};
  SourceEntry source{.path = item.path};
  QFS_CO_ASSIGN_OR_RETURN(source.attributes, co_await source_.get_attributes(item.path, entry));
  co_return source;
}

Task<Result<void>> TargetUpdate::copy_new_file(const Item& item) {
  QFS_CO_ASSIGN_OR_RETURN(SourceEntry source, co_await find_source(item));
  // place_file() adds the other links.
  source.attributes.link_count = 1;
  QFS_CO_ASSIGN_OR_RETURN(const DestinationEntry entry, co_await target_.locate_entry(item.path));
  co_return co_await copy_.copy_entry(source, entry);
}

// The next run would take a partial copy at `item.path` for the old version.
Task<Result<void>> TargetUpdate::replace_with_copy(const Item& item) {
  const std::string copy_path = get_staged_path(item.inode_id) + ".copy";
  QFS_CO_ASSIGN_OR_RETURN(const SourceEntry source, co_await find_source(item));
  QFS_CO_ASSIGN_OR_RETURN(const DestinationEntry entry, co_await target_.locate_entry(copy_path));
  // A TreeCopy remembers the paths of hard links, which the rename invalidates. The mutex bounds
  // the memory of these copies.
  const auto permit = co_await replacement_mutex_.acquire();
  TreeCopy copy(source_, target_.get_destination(), walk_, /*preserves_metadata=*/true);
  QFS_CO_RETURN_IF_ERROR(walk_.get_result(co_await copy.copy_entry(source, entry)));
  co_return co_await target_.rename_entry(copy_path, item.path);
}

Task<Result<bool>> TargetUpdate::place_existing_inode(const Item& item) {
  const Result<uint32_t> file_type = co_await target_.get_file_type(item.path);
  if (file_type == diff_.inodes.at(item.inode_id).file_type) co_return true;
  if (!has_error(file_type, ErrorCode::kNotFound)) {
    QFS_CO_RETURN_IF_ERROR(file_type);
    QFS_CO_RETURN_IF_ERROR(co_await target_.remove_tree(item.path));
  }
  const Result<void> renamed =
      co_await target_.rename_entry(get_staged_path(item.inode_id), item.path);
  if (renamed) co_return true;
  QFS_CO_RETURN_IF_ERROR(ignore_error(ErrorCode::kNotFound, renamed));
  QFS_CO_RETURN_IF_ERROR(co_await replace_with_copy(item));
  co_return false;
}

Task<Result<void>> TargetUpdate::place_directory(const Item& item) {
  if (item.inode_id != root_id_) {
    walk_.add_to_entry_count(1);
    if (diff_.inodes.at(item.inode_id).links[kOldSide].empty())
      co_return co_await create_private_directory(target_, item.path);
    QFS_CO_RETURN_IF_ERROR(co_await place_existing_inode(item));
  }
  co_return co_await target_.make_directory_writable(item.path);
}

// It also renews the kept links, because the first run copies each link separately if the
// snapshot's link count lacks one.
Task<Result<void>> TargetUpdate::place_file(const Item& item) {
  const DiffInode& inode = diff_.inodes.at(item.inode_id);
  if (inode.links[kOldSide].empty()) {
    QFS_CO_RETURN_IF_ERROR(co_await copy_new_file(item));
  } else {
    QFS_CO_ASSIGN_OR_RETURN(const bool is_old_version, co_await place_existing_inode(item));
    if (is_old_version && inode.is_changed) QFS_CO_RETURN_IF_ERROR(co_await update_file(item));
  }
  for (const DiffLink& link : inode.links[kNewSide]) {
    const std::string path = get_target_path(kNewSide, link);
    if (path != item.path) QFS_CO_RETURN_IF_ERROR(co_await target_.link_entry(item.path, path));
    walk_.add_to_entry_count(1);
  }
  co_return {};
}

Task<Result<void>> TargetUpdate::update_file(const Item& item) {
  if (!S_ISREG(diff_.inodes.at(item.inode_id).file_type)) co_return co_await update_metadata(item);
  QFS_CO_ASSIGN_OR_RETURN(const SourceEntry source, co_await find_source(item));
  QFS_CO_ASSIGN_OR_RETURN(const ContentsDiff contents,
                          co_await compare_contents(client_, diff_.snapshots, item.inode_id));
  const uint64_t size = source.attributes.size;
  const std::unique_ptr<SourceFile> file = source_.open_ranges(source, contents.written_ranges);
  const Result<void> updated = co_await target_.update_contents(
      item.path, size, contents.cleared_ranges.get_intersection(Range{0, size}),
      [&](TreeDestination::ChunkSink sink) {
        return copy_.copy_contents(*file, size, std::move(sink));
      });
  if (has_error(updated, ErrorCode::kNotSupported)) co_return co_await replace_with_copy(item);
  QFS_CO_RETURN_IF_ERROR(updated);
  co_return co_await update_metadata(item);
}

Task<Result<void>> TargetUpdate::update_metadata(const Item& item) {
  QFS_CO_ASSIGN_OR_RETURN(const SourceEntry source, co_await find_source(item));
  CopiedMetadata metadata{.attributes = source.attributes, .is_preserved = true};
  QFS_CO_ASSIGN_OR_RETURN(metadata.extended_attributes,
                          co_await source_.read_extended_attributes(source));
  co_return co_await target_.update_metadata(item.path, std::move(metadata));
}

}  // namespace quorumfs
