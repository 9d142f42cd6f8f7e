#include "client/snapshots/snapshot_diff.h"

#include <algorithm>

#include "client/snapshots/snapshot_reader.h"

namespace quorumfs {

std::vector<DiffLink> DiffInode::list_exclusive_links(DiffSide side) const {
  std::vector<DiffLink> exclusive_links;
  std::ranges::set_difference(links[side], links[side == kOldSide ? kNewSide : kOldSide],
                              std::back_inserter(exclusive_links));
  return exclusive_links;
}

std::string_view PathChange::get_kind_name() const {
  return std::array{"deleted", "created", "moved", "changed"}[kind];
}

std::string SnapshotDiff::get_path(DiffSide side, const DiffLink& link,
                                   const std::map<InodeId, std::string>& known_paths) const {
  std::string path = link.name;
  for (InodeId directory_id = link.directory_id;
       directory_id != get_volume_root_id(snapshots.volume_id);) {
    if (known_paths.contains(directory_id)) return known_paths.at(directory_id) + '/' + path;
    const DiffLink& parent_link = *inodes.at(directory_id).links[side].begin();
    path.insert(0, parent_link.name + '/');
    directory_id = parent_link.directory_id;
  }
  return path;
}

std::vector<PathChange> SnapshotDiff::list_changes() const {
  std::vector<PathChange> changes;
  for (const auto& [inode_id, inode] : inodes) {
    const auto add_change = [&](PathChange::Kind kind, std::string path,
                                std::string old_path = {}) {
      changes.push_back({std::move(path), kind, std::move(old_path), inode.file_type});
    };
    std::vector<DiffLink> removed_links = inode.list_exclusive_links(kOldSide);
    for (const DiffLink& link : inode.links[kNewSide]) {
      const bool is_added = !inode.links[kOldSide].contains(link);
      if (is_added && removed_links.empty()) {
        add_change(PathChange::kCreated, get_path(kNewSide, link));
        continue;
      }
      if (is_added) {
        add_change(PathChange::kMoved, get_path(kNewSide, link),
                   get_path(kOldSide, removed_links.back()));
        removed_links.pop_back();
      }
      if (inode.is_changed) add_change(PathChange::kChanged, get_path(kNewSide, link));
    }
    for (const DiffLink& link : removed_links)
      add_change(PathChange::kDeleted, get_path(kOldSide, link));
    if (inode.is_changed && inode_id == get_volume_root_id(snapshots.volume_id))
      add_change(PathChange::kChanged, ".");
  }
  std::ranges::sort(changes);
  return changes;
}

// Compaction changes extents, but keeps the birth id of each byte.
Task<Result<ContentsDiff>> compare_contents(Client& client, SnapshotPair snapshots,
                                            InodeId inode_id) {
  const SnapshotReader reader(client);
  const SnapshotInode old_file{{snapshots.volume_id, snapshots.old_id}, inode_id};
  const SnapshotInode new_file{{snapshots.volume_id, snapshots.new_id}, inode_id};
  ContentsDiff diff;
  QFS_CO_ASSIGN_OR_RETURN(diff.written_ranges,
                          co_await reader.list_data_ranges(new_file, snapshots.old_id));
  QFS_CO_ASSIGN_OR_RETURN(diff.cleared_ranges, co_await reader.list_data_ranges(old_file));
  QFS_CO_ASSIGN_OR_RETURN(const RangeSet new_ranges, co_await reader.list_data_ranges(new_file));
  diff.cleared_ranges.remove(new_ranges);
  co_return diff;
}

}  // namespace quorumfs
