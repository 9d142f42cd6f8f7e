#include "client/snapshots/snapshot_directory.h"

#include <set>

#include "client/immutable/published_tree_cache.h"
#include "client/snapshots/snapshots.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {
namespace {

constexpr size_t kListingConcurrency = 32;

Task<Result<SnapshotNode>> open_version(Client& client, SnapshotInode list,
                                        SnapshotId snapshot_id) {
  SnapshotNode node{list};
  node.inode.snapshot.snapshot_id = snapshot_id;
  QFS_CO_ASSIGN_OR_RETURN(node.attributes,
                          co_await SnapshotReader(client).get_attributes(node.inode));
  co_return node;
}

Task<Result<std::vector<DirectoryEntry>>> read_next_page(Client& client, SnapshotInode directory,
                                                         std::string& last_name) {
  std::vector<DirectoryEntry> entries;
  const SnapshotReader reader(client);
  if (!SnapshotNode{directory}.is_snapshot_list()) {
    QFS_CO_ASSIGN_OR_RETURN(entries, co_await reader.read_directory(directory, last_name));
  } else if (last_name.empty()) {
    QFS_CO_ASSIGN_OR_RETURN(const auto versions,
                            co_await list_directory_versions(client, directory));
    for (const auto& [name, node] : versions)
      entries.push_back({name, directory.inode_id, S_IFDIR, node.attributes});
    std::ranges::sort(entries, {}, &DirectoryEntry::name);
  }
  const auto fetch_attributes = [&](size_t index) -> Task<Result<void>> {
    DirectoryEntry& entry = entries[index];
    if (entry.attributes) co_return {};
    QFS_CO_ASSIGN_OR_RETURN(entry.attributes,
                            co_await reader.get_attributes(directory.get_child(entry)));
    co_return {};
  };
  QFS_CO_RETURN_IF_ERROR(
      co_await run_until_error(entries.size(), kListingConcurrency, fetch_attributes));
  if (!entries.empty()) last_name = entries.back().name;
  co_return entries;
}

}  // namespace

Task<Result<SnapshotNode>> open_snapshot_list(Client& client, FileHandle directory) {
  // A conversion changes the volume of a published directory.
  client.get_published_tree_cache().erase_attributes(directory.inode_id);
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                          co_await client.get_attributes(directory));
  proto::SnapshotList list;
  if (client.get_cluster_view().check_feature(kVolumesFeature)) {
    QFS_CO_ASSIGN_OR_RETURN(list, co_await list_snapshots(client, attributes.volume_id));
  }
  if (list.snapshots().empty())
    co_return make_error(ErrorCode::kNotFound, "the volume has no snapshots");
  co_return SnapshotNode{
      {{attributes.volume_id}, directory.inode_id},
      {.mode = S_IFDIR | 0555, .link_count = 1, .parent_id = directory.inode_id}};
}

Task<Result<std::vector<std::pair<std::string, SnapshotNode>>>> list_directory_versions(
    Client& client, SnapshotInode list) {
  QFS_CO_ASSIGN_OR_RETURN(const proto::SnapshotList catalog,
                          co_await list_snapshots(client, list.snapshot.volume_id));
  std::vector<std::pair<std::string, SnapshotNode>> versions(catalog.snapshots_size());
  const auto add_version = [&](size_t index) -> Task<Result<void>> {
    const proto::SnapshotRecord& record = catalog.snapshots(static_cast<int>(index));
    const Result<SnapshotNode> node = co_await open_version(client, list, record.snapshot_id());
    if (has_error(node, ErrorCode::kNotFound) || has_error(node, ErrorCode::kFileGone))
      co_return {};
    if (!node) co_return Failure(node.error());
    versions[index] = {record.name(), *node};
    co_return {};
  };
  QFS_CO_RETURN_IF_ERROR(
      co_await run_until_error(versions.size(), kListingConcurrency, add_version));
  std::erase_if(versions, [](const auto& version) { return version.first.empty(); });
  co_return versions;
}

Task<Result<SnapshotNode>> look_up_snapshot_node(Client& client, SnapshotInode directory,
                                                 std::string name) {
  if (SnapshotNode{directory}.is_snapshot_list()) {
    QFS_CO_ASSIGN_OR_RETURN(const proto::SnapshotRecord record,
                            co_await find_snapshot(client, directory.snapshot.volume_id, name));
    co_return co_await open_version(client, directory, record.snapshot_id());
  }
  QFS_CO_ASSIGN_OR_RETURN(const DirectoryEntry entry,
                          co_await SnapshotReader(client).look_up_entry(directory, name));
  co_return SnapshotNode{directory.get_child(entry), *entry.attributes};
}

Task<Result<std::vector<FileAttributes>>> list_snapshot_ancestors(Client& client,
                                                                  SnapshotNode directory) {
  const SnapshotKey snapshot = directory.inode.snapshot;
  std::vector<FileAttributes> ancestors;
  std::set<InodeId> visited_ids{directory.inode.inode_id};
  InodeId parent_id = directory.attributes.parent_id;
  while (!visited_ids.contains(get_volume_root_id(snapshot.volume_id))) {
    const Result<FileAttributes> parent =
        co_await SnapshotReader(client).get_attributes({snapshot, parent_id});
    if (has_error(parent, ErrorCode::kNotFound) || has_error(parent, ErrorCode::kFileGone) ||
        !visited_ids.insert(parent_id).second) {
      ancestors.emplace_back();
      break;
    }
    QFS_CO_RETURN_IF_ERROR(parent);
    ancestors.push_back(*parent);
    parent_id = parent->parent_id;
  }
  co_return ancestors;
}

EntryPageReader make_readable_page_reader(Client& client, std::string path,
                                          const ReadableInode& directory, bool include_attributes) {
  if (!directory.snapshot_inode) {
    return make_page_reader(
        client, std::move(path),
        DirectoryReader(directory.attributes.handle.inode_id, include_attributes));
  }
  return [&client, inode = *directory.snapshot_inode, last_name = std::string()]() mutable {
    return read_next_page(client, inode, last_name);
  };
}

}  // namespace quorumfs
