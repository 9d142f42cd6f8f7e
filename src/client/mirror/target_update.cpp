#include "client/mirror/target_update.h"

#include <absl/strings/numbers.h>

#include "client/transient_error.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {
namespace {

std::string map_reserved_name(const std::string& path) {
  const std::string_view first_name = std::string_view(path).substr(0, path.find('/'));
  return first_name == kMirrorDirectoryName ? kSourceMirrorPath + path.substr(first_name.size())
                                            : path;
}

// Its prefix exempts it from map_reserved_name().
std::string get_staged_path(InodeId inode_id) {
  return fmt::format("./{}/{}", kMirrorStagingPath, inode_id);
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

// Returns the links of the files that only the new snapshot has.
std::map<DiffLink, InodeId> list_new_file_links(const SnapshotDiff& diff) {
  std::map<DiffLink, InodeId> links;
  for (const auto& [inode_id, inode] : diff.inodes) {
    if (S_ISDIR(inode.file_type) || !inode.links[kOldSide].empty()) continue;
    for (const DiffLink& link : inode.links[kNewSide]) links[link] = inode_id;
  }
  return links;
}

}  // namespace

TargetUpdate::TargetUpdate(MirrorPass& pass, bool is_resumed)
    : pass_(pass),
      diff_(pass.diff),
      root_id_(get_volume_root_id(diff_.snapshots.volume_id)),
      target_(pass.target),
      is_resumed_(is_resumed),
      source_(pass.client, {diff_.snapshots.volume_id, diff_.snapshots.new_id}),
      copy_(source_, target_.get_destination(), pass.walk, /*preserves_metadata=*/true) {}

Task<Result<void>> TargetUpdate::stage_moved_inodes() {
  QFS_CO_RETURN_IF_ERROR(co_await process_items(
      list_directories(kOldSide), Order::kParentsFirst,
      [&](const Item& item) { return target_.make_directory_writable(item.path); }));
  std::vector<Item> items;
  for (const auto& [inode_id, inode] : diff_.inodes) {
    if (!needs_staging(inode)) continue;
    const DiffLink& link = *inode.links[kOldSide].begin();
    items.push_back({inode_id, get_target_path(kOldSide, link), link});
  }
  // Its directory or its link is removed or moved, and its successor may have lost its data.
  std::ranges::move(list_replaced_files(), std::back_inserter(items));
  const Result<void> staging = co_await create_private_directory(target_, kMirrorStagingPath);
  const auto stage_inode = [&](const Item& item) -> Task<Result<void>> {
    QFS_CO_RETURN_IF_ERROR(staging);
    co_return ignore_error(ErrorCode::kNotFound, co_await target_.rename_entry(
                                                     item.path, get_staged_path(item.inode_id)));
  };
  QFS_CO_ASSIGN_OR_RETURN(
      items, co_await process_items(std::move(items), Order::kChildrenFirst, stage_inode));
  mark_successors_stale(items);
  co_return {};
}

Task<Result<void>> TargetUpdate::remove_old_links() {
  std::map<InodeId, std::string> staged_paths;
  for (const auto& [inode_id, inode] : diff_.inodes) {
    if (S_ISDIR(inode.file_type) && needs_staging(inode))
      staged_paths[inode_id] = get_staged_path(inode_id);
  }
  const std::map<DiffLink, InodeId> new_file_links = list_new_file_links(diff_);
  std::vector<Item> items;
  for (const auto& [inode_id, inode] : diff_.inodes) {
    std::vector<DiffLink> links = inode.list_exclusive_links(kOldSide);
    if (needs_staging(inode)) links.erase(links.begin());
    for (const DiffLink& link : links) {
      const bool is_in_deleted_directory =
          link.directory_id != root_id_ &&
          diff_.inodes.at(link.directory_id).links[kNewSide].empty();
      // It would make its deleted directory look like another mirror's target.
      const bool is_mirror_state = link.name == kMirrorDirectoryName;
      // A replaced file stays until its successor is copied, which may have lost its data.
      if ((!is_in_deleted_directory || is_mirror_state) &&
          (S_ISDIR(inode.file_type) || !new_file_links.contains(link)))
        items.push_back({inode_id, get_target_path(kOldSide, link, staged_paths), link});
    }
  }
  const auto remove_link = [&](const Item& item) -> Task<Result<void>> {
    pass_.walk.add_to_entry_count(1);
    co_return ignore_error(ErrorCode::kNotFound, co_await target_.remove_tree(item.path));
  };
  QFS_CO_ASSIGN_OR_RETURN(
      items, co_await process_items(std::move(items), Order::kChildrenFirst, remove_link));
  mark_successors_stale(items);
  co_return {};
}

Task<Result<void>> TargetUpdate::add_new_links() {
  std::vector<Item> replaced_files = list_replaced_files();
  QFS_CO_ASSIGN_OR_RETURN(
      const std::vector<Item> failed_directories,
      co_await process_items(list_required_directories(replaced_files), Order::kParentsFirst,
                             std::bind_front(&TargetUpdate::place_directory, this)));
  for (const Item& item : failed_directories) pass_.stale_inode_ids.insert(item.inode_id);
  // The successors of the others are updated first.
  std::vector<Item> displaced_files;
  std::erase_if(replaced_files, [&](const Item& item) {
    const bool is_displaced = !diff_.inodes.at(item.successor_id).links[kOldSide].empty();
    if (is_displaced) displaced_files.push_back(item);
    return is_displaced;
  });
  for (const Item& item : replaced_files) pass_.stale_inode_ids.insert(item.successor_id);
  const auto place_replaced_file = [&](const Item& item) -> Task<Result<void>> {
    QFS_CO_RETURN_IF_ERROR(co_await place_existing_inode(item));
    co_return {};
  };
  QFS_CO_RETURN_IF_ERROR(
      co_await process_items(std::move(replaced_files), Order::kAny, place_replaced_file));
  if (is_resumed_ && !displaced_files.empty()) {
    QFS_CO_ASSIGN_OR_RETURN(const auto staged_paths, co_await list_staged_paths());
    // The earlier run may have returned it to its path.
    for (const Item& item : displaced_files) {
      if (!staged_paths.contains(item.inode_id)) pass_.stale_inode_ids.insert(item.successor_id);
    }
  }
  const std::map<DiffLink, InodeId> new_file_links = list_new_file_links(diff_);
  std::vector<Item> files;
  for (const auto& [inode_id, inode] : diff_.inodes) {
    for (const DiffLink& link : inode.links[kOldSide]) {
      if (new_file_links.contains(link)) pass_.stale_inode_ids.insert(new_file_links.at(link));
    }
    if (S_ISDIR(inode.file_type) || inode.links[kOldSide].empty() || inode.links[kNewSide].empty())
      continue;
    const DiffLink* link = find_kept_link(inode);
    if (link == nullptr) link = &*inode.links[kNewSide].begin();
    files.push_back({inode_id, get_target_path(kNewSide, *link)});
  }
  QFS_CO_ASSIGN_OR_RETURN(files,
                          co_await process_items(std::move(files), Order::kAny,
                                                 std::bind_front(&TargetUpdate::place_file, this)));
  for (const Item& item : files) pass_.stale_inode_ids.insert(item.inode_id);
  QFS_CO_RETURN_IF_ERROR(
      co_await process_items(std::move(displaced_files), Order::kAny,
                             std::bind_front(&TargetUpdate::remove_or_return_replaced_file, this)));
  if (space_result_) co_return {};
  // The comparison would remove the staged inodes.
  QFS_CO_ASSIGN_OR_RETURN(const auto staged_paths, co_await list_staged_paths());
  co_return staged_paths.empty() ? Result<void>() : space_result_;
}

Task<Result<uint64_t>> TargetUpdate::remove_deleted_files(std::vector<SnapshotId> recorded_ids) {
  QFS_CO_ASSIGN_OR_RETURN(const auto staged_paths, co_await list_staged_paths());
  std::vector<Item> items;
  for (Item& item : list_deleted_links()) {
    if (item.successor_id != 0) {
      const DiffInode& successor = diff_.inodes.at(item.successor_id);
      if (successor.links[kOldSide].empty() || successor.is_changed) continue;
    }
    items.push_back(item);
    item.path = staged_paths.contains(item.inode_id)
                    ? staged_paths.at(item.inode_id)
                    : get_target_path(kOldSide, item.link, staged_paths);
    if (item.path != items.back().path) items.push_back(std::move(item));
  }
  SnapshotSource old_source(pass_.client, {diff_.snapshots.volume_id, diff_.snapshots.old_id});
  const SnapshotReader reader(pass_.client);
  uint64_t removal_count = 0;
  const auto remove_file = [&](const Item& item) -> Task<Result<void>> {
    QFS_CO_ASSIGN_OR_RETURN(const TargetStatus status, co_await target_.get_status(item.path));
    const DirectoryEntry entry{.inode_id = item.inode_id};
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                            co_await old_source.get_attributes(item.path, entry));
    if ((status.attributes.mode & S_IFMT) != (attributes.mode & S_IFMT)) co_return {};
    if (attributes.is_directory()) {
      QFS_CO_ASSIGN_OR_RETURN(const auto names, co_await target_.list_names(item.path));
      if (!names.empty()) co_return {};
    }
    // Otherwise it is half updated, a partial copy, or the inode of another snapshot.
    if (!attributes.is_regular_file() || !status.resembles_source(attributes)) {
      for (const SnapshotId snapshot_id : recorded_ids) {
        const Result<SnapshotInode> inode = co_await reader.resolve_path(
            {diff_.snapshots.volume_id, snapshot_id}, get_target_path(kOldSide, item.link));
        if (inode ? inode->inode_id != item.inode_id : !has_error(inode, ErrorCode::kNotFound))
          co_return {};
      }
    }
    QFS_CO_RETURN_IF_ERROR(
        co_await target_.make_directory_writable(get_target_directory_path(item.path)));
    QFS_CO_RETURN_IF_ERROR(co_await target_.remove_tree(item.path));
    ++removal_count;
    co_return {};
  };
  QFS_CO_RETURN_IF_ERROR(
      co_await process_items(std::move(items), Order::kChildrenFirst, remove_file));
  co_return removal_count;
}

Task<Result<std::vector<TargetUpdate::Item>>> TargetUpdate::process_items(std::vector<Item> items,
                                                                          Order order,
                                                                          ItemHandler handler) {
  std::map<ptrdiff_t, std::vector<Item>> levels;
  for (Item& item : std::exchange(items, {})) {
    const ptrdiff_t depth =
        order == Order::kAny || item.path == "." ? 0 : 1 + std::ranges::count(item.path, '/');
    levels[order == Order::kChildrenFirst ? -depth : depth].push_back(std::move(item));
  }
  std::vector<Item> failed_items;
  std::set<std::string> own_directories;
  const auto process_item = [&](const Item& item) -> Task<Result<void>> {
    Result<void> result = co_await check_not_in_other_mirror(item, own_directories);
    if (result) result = co_await handler(item);
    if (result || is_transient_error(result.error())) co_return result;
    failed_items.push_back(item);
    if (is_space_error(result)) space_result_ = result;
    co_return co_await pass_.check_no_outage(result.error());
  };
  for (const auto& level : levels) {
    // The last level may have moved directories.
    own_directories.clear();
    QFS_CO_RETURN_IF_ERROR(
        co_await run_until_error(level.second.size(), pass_.walk.get_file_concurrency(),
                                 [&](size_t index) { return process_item(level.second[index]); }));
  }
  co_return failed_items;
}

Task<Result<void>> TargetUpdate::check_not_in_other_mirror(const Item& item,
                                                           std::set<std::string>& own_directories) {
  // The source has had this entry itself.
  if (item.link.name == kMirrorDirectoryName) co_return {};
  for (size_t end = item.path.find('/'); end != std::string::npos;
       end = item.path.find('/', end + 1)) {
    std::string directory = item.path.substr(0, end);
    if (directory == "." || own_directories.contains(directory)) continue;
    const Result<TargetStatus> state =
        co_await target_.get_status(fmt::format("{}/{}", directory, kMirrorDirectoryName));
    if (state)
      co_return make_error(ErrorCode::kBusy, "{} in the target is another mirror", directory);
    if (!has_error(state, ErrorCode::kNotFound)) co_return Failure(state.error());
    own_directories.insert(std::move(directory));
  }
  co_return {};
}

void TargetUpdate::mark_successors_stale(const std::vector<Item>& items) {
  std::set<DiffLink> old_links;
  for (const Item& item : items) old_links.insert(item.link);
  for (const auto& [inode_id, inode] : diff_.inodes) {
    for (const DiffLink& link : inode.links[kNewSide]) {
      if (old_links.contains(link)) pass_.stale_inode_ids.insert(inode_id);
    }
  }
}

std::string TargetUpdate::get_target_path(
    DiffSide side, const DiffLink& link, const std::map<InodeId, std::string>& staged_paths) const {
  return map_reserved_name(diff_.get_path(side, link, staged_paths));
}

Task<Result<std::map<InodeId, std::string>>> TargetUpdate::list_staged_paths() {
  std::map<InodeId, std::string> paths;
  const auto names = co_await target_.list_names(kMirrorStagingPath);
  if (has_error(names, ErrorCode::kNotFound)) co_return paths;
  QFS_CO_RETURN_IF_ERROR(names);
  // The names of temporary files have a suffix.
  for (const std::string& name : *names) {
    if (InodeId inode_id = 0; absl::SimpleAtoi(name, &inode_id))
      paths[inode_id] = get_staged_path(inode_id);
  }
  co_return paths;
}

std::vector<TargetUpdate::Item> TargetUpdate::list_deleted_links() const {
  std::map<std::string, InodeId> file_ids;
  for (const auto& [inode_id, inode] : diff_.inodes) {
    if (S_ISDIR(inode.file_type)) continue;
    for (const DiffLink& link : inode.links[kNewSide])
      file_ids[get_target_path(kNewSide, link)] = inode_id;
  }
  const std::map<DiffLink, InodeId> new_file_links = list_new_file_links(diff_);
  std::vector<Item> items;
  for (const auto& [inode_id, inode] : diff_.inodes) {
    if (!inode.links[kNewSide].empty()) continue;
    for (const DiffLink& link : inode.links[kOldSide]) {
      if (new_file_links.contains(link)) continue;
      Item& item = items.emplace_back(inode_id, get_target_path(kOldSide, link), link);
      if (file_ids.contains(item.path)) item.successor_id = file_ids.at(item.path);
    }
  }
  return items;
}

std::vector<TargetUpdate::Item> TargetUpdate::list_replaced_files() const {
  std::vector<Item> items = list_deleted_links();
  std::erase_if(items, [&](const Item& item) {
    return S_ISDIR(diff_.inodes.at(item.inode_id).file_type) || item.successor_id == 0;
  });
  return items;
}

std::vector<TargetUpdate::Item> TargetUpdate::list_required_directories(
    const std::vector<Item>& replaced_files) const {
  std::vector<InodeId> pending_ids;
  pending_ids.reserve(diff_.inodes.size());
  for (const Item& item : replaced_files) pending_ids.push_back(item.successor_id);
  for (const auto& [inode_id, inode] : diff_.inodes) {
    if (!inode.links[kOldSide].empty()) pending_ids.push_back(inode_id);
  }
  std::set<InodeId> required_ids{root_id_};
  while (!pending_ids.empty()) {
    const InodeId inode_id = pending_ids.back();
    pending_ids.pop_back();
    if (!required_ids.insert(inode_id).second) continue;
    for (const DiffLink& link : diff_.inodes.at(inode_id).links[kNewSide])
      pending_ids.push_back(link.directory_id);
  }
  std::vector<Item> items = list_directories(kNewSide);
  std::erase_if(items, [&](const Item& item) { return !required_ids.contains(item.inode_id); });
  return items;
}

std::vector<TargetUpdate::Item> TargetUpdate::list_directories(DiffSide side) const {
  std::vector<Item> items{{root_id_, "."}};
  for (const auto& [inode_id, inode] : diff_.inodes) {
    if (S_ISDIR(inode.file_type) && !inode.links[side].empty())
      items.push_back({inode_id, get_target_path(side, *inode.links[side].begin())});
  }
  return items;
}

Task<Result<bool>> TargetUpdate::place_existing_inode(const Item& item) {
  const Result<TargetStatus> status = co_await target_.get_status(item.path);
  if (status && (status->attributes.mode & S_IFMT) == diff_.inodes.at(item.inode_id).file_type)
    co_return true;
  if (!has_error(status, ErrorCode::kNotFound)) {
    QFS_CO_RETURN_IF_ERROR(status);
    QFS_CO_RETURN_IF_ERROR(co_await target_.remove_tree(item.path));
  }
  const Result<void> renamed =
      co_await target_.rename_entry(get_staged_path(item.inode_id), item.path);
  QFS_CO_RETURN_IF_ERROR(ignore_error(ErrorCode::kNotFound, renamed));
  co_return renamed.has_value();
}

Task<Result<void>> TargetUpdate::place_directory(const Item& item) {
  if (item.inode_id != root_id_) {
    pass_.walk.add_to_entry_count(1);
    QFS_CO_ASSIGN_OR_RETURN(const bool exists, co_await place_existing_inode(item));
    if (!exists) co_return co_await create_private_directory(target_, item.path);
  }
  co_return co_await target_.make_directory_writable(item.path);
}

Task<Result<void>> TargetUpdate::place_file(const Item& item) {
  const DiffInode& inode = diff_.inodes.at(item.inode_id);
  QFS_CO_ASSIGN_OR_RETURN(const bool exists, co_await place_existing_inode(item));
  if (!exists) co_return {};
  if (inode.is_changed && S_ISREG(inode.file_type) &&
      !pass_.stale_inode_ids.contains(item.inode_id)) {
    if (const Result<void> updated = co_await update_file(item, /*is_repeated=*/false); !updated) {
      pass_.stale_inode_ids.insert(item.inode_id);
      update_results_[item.inode_id] = updated;
      co_return co_await pass_.check_no_outage(updated.error());
    }
  }
  for (const DiffLink& link : inode.links[kNewSide]) {
    const std::string path = get_target_path(kNewSide, link);
    if (path != item.path) {
      std::set<std::string> own_directories;
      QFS_CO_RETURN_IF_ERROR(
          co_await check_not_in_other_mirror({item.inode_id, path}, own_directories));
      QFS_CO_RETURN_IF_ERROR(co_await target_.link_entry(item.path, path));
    }
    pass_.walk.add_to_entry_count(1);
  }
  co_return {};
}

Task<Result<void>> TargetUpdate::remove_or_return_replaced_file(const Item& item) {
  const std::string staged_path = get_staged_path(item.inode_id);
  const Result<TargetStatus> staged_status = co_await target_.get_status(staged_path);
  if (has_error(staged_status, ErrorCode::kNotFound)) co_return {};
  QFS_CO_RETURN_IF_ERROR(staged_status);
  const Result<TargetStatus> status = co_await target_.get_status(item.path);
  if (!has_error(status, ErrorCode::kNotFound)) QFS_CO_RETURN_IF_ERROR(status);
  if (!status) {
    pass_.stale_inode_ids.insert(item.successor_id);
    co_return co_await target_.rename_entry(staged_path, item.path);
  }
  const DirectoryEntry entry{.inode_id = item.successor_id};
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes successor,
                          co_await source_.get_attributes(item.path, entry));
  if (!pass_.stale_inode_ids.contains(item.successor_id) && status->resembles_source(successor))
    co_return co_await target_.remove_tree(staged_path);
  pass_.stale_inode_ids.insert(item.successor_id);
  const Result<void> updated = update_results_[item.successor_id];
  // With several links, `item.path` need not have the inode whose update has failed.
  const bool has_one_link = diff_.inodes.at(item.successor_id).links[kNewSide].size() == 1;
  if (is_space_error(updated) && has_one_link) {
    // Only one of the two can stay. The deleted file does if it is larger than the successor's old
    // version, and its space would not complete the update.
    SnapshotSource old_source(pass_.client, {diff_.snapshots.volume_id, diff_.snapshots.old_id});
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes old_version,
                            co_await old_source.get_attributes(item.path, entry));
    const FileAttributes& replaced = staged_status->attributes;
    if (replaced.size <= old_version.size ||
        status->attributes.allocated_bytes + replaced.allocated_bytes >=
            successor.allocated_bytes) {
      QFS_CO_RETURN_IF_ERROR(co_await target_.remove_tree(staged_path));
      const Result<void> repeated =
          co_await update_file({item.successor_id, item.path}, /*is_repeated=*/true);
      if (!repeated) co_return co_await pass_.check_no_outage(repeated.error());
      pass_.stale_inode_ids.erase(item.successor_id);
      co_return {};
    }
  } else if (!has_error(updated, ErrorCode::kNotSupported)) {
    // The source may have lost the successor's data, in this run or before an earlier one.
    QFS_CO_RETURN_IF_ERROR(co_await target_.rename_entry(
        item.path, fmt::format("{}/{}{}-{}", kMirrorDirectoryName, kRetainedFilePrefix,
                               item.successor_id, item.inode_id)));
  }
  co_return co_await target_.rename_entry(staged_path, item.path);
}

Task<Result<void>> TargetUpdate::update_file(const Item& item, bool is_repeated) {
  const DirectoryEntry entry{.inode_id = item.inode_id};
  SourceEntry source{.path = item.path};
  QFS_CO_ASSIGN_OR_RETURN(source.attributes, co_await source_.get_attributes(item.path, entry));
  SnapshotSource old_source(pass_.client, {diff_.snapshots.volume_id, diff_.snapshots.old_id});
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes old_attributes,
                          co_await old_source.get_attributes(item.path, entry));
  QFS_CO_ASSIGN_OR_RETURN(const TargetStatus status, co_await target_.get_status(item.path));
  if (!is_repeated && !status.resembles_source(old_attributes) &&
      !(is_resumed_ && status.resembles_source(source.attributes)))
    co_return make_error(ErrorCode::kConflict, "{} is not the old version", item.path);

  QFS_CO_ASSIGN_OR_RETURN(const ContentsDiff contents,
                          co_await compare_contents(pass_.client, diff_.snapshots, item.inode_id));
  const uint64_t size = source.attributes.size;
  const RangeSet cleared_ranges = contents.cleared_ranges.get_intersection(Range{0, size});
  if (size != status.attributes.size || !cleared_ranges.empty() ||
      !contents.written_ranges.empty()) {
    const std::unique_ptr<SourceFile> file = source_.open_ranges(source, contents.written_ranges);
    QFS_CO_RETURN_IF_ERROR(co_await target_.update_contents(
        item.path, size, cleared_ranges, [&](TreeDestination::ChunkSink sink) {
          return copy_.copy_contents(*file, size, std::move(sink));
        }));
  }
  CopiedMetadata metadata{.attributes = source.attributes, .is_preserved = true};
  QFS_CO_ASSIGN_OR_RETURN(metadata.extended_attributes,
                          co_await source_.read_extended_attributes(source));
  co_return ignore_error(ErrorCode::kNotSupported,
                         co_await target_.update_metadata(item.path, std::move(metadata)));
}

}  // namespace quorumfs
