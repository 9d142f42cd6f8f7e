#include "client/volumes/volumes.h"

#include "client/metadata_session.h"
#include "client/path_resolution.h"
#include "client/snapshots/snapshots.h"
#include "client/tree/tree_removal.h"
#include "client/volumes/partition_count.h"
#include "io/runtime/concurrent_loop.h"
#include "protocol/directory_path_finder.h"

namespace quorumfs {
namespace {

Result<VolumeId> get_volume_id(const FileAttributes& root, const std::string& path) {
  if (root.is_volume_root()) return root.volume_id;
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is not the root of a volume; see `quorumfs volume list`", path);
}

Task<Result<proto::VolumeList>> read_catalog(Client& client) {
  return client.get_metadata_session().send_query(kCatalogPartitionId, kListVolumes, {},
                                                  client.get_operation_deadline());
}

Result<void> check_volume_deletable(const proto::VolumeList& catalog, VolumeId volume_id) {
  for (const proto::VolumeRecord& record : catalog.volumes()) {
    if (record.parent_volume_id() == volume_id) {
      return make_error(ErrorCode::kBusy, "the volume contains other volumes");
    }
    if (record.volume_id() == volume_id && record.is_converting()) {
      return make_error(ErrorCode::kBusy,
                        "the conversion is unfinished; repeat `quorumfs volume create --existing`");
    }
  }
  return {};
}

}  // namespace

Task<Result<VolumeId>> resolve_volume(Client& client, std::string path) {
  QFS_CO_RETURN_IF_ERROR(client.get_cluster_view().check_feature(kVolumesFeature));
  QFS_CO_ASSIGN_OR_RETURN(const FileAttributes root, co_await resolve_path(client, path));
  co_return get_volume_id(root, path);
}

Task<Result<void>> create_volume(Client& client, std::string path, InodeTemplate root) {
  QFS_CO_RETURN_IF_ERROR(client.get_cluster_view().check_feature(kVolumesFeature));
  QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry,
                          co_await resolve_parent(client, path, ErrorCode::kAlreadyExists));
  proto::MutationRequest request;
  proto::CreateInode& creation = *request.mutable_create_inode();
  creation.set_creates_volume(true);
  creation.set_directory_id(entry.directory_id);
  creation.set_name(entry.name);
  creation.set_mode(S_IFDIR | (root.mode & ALLPERMS & ~root.umask));
  creation.set_umasked_permissions(root.mode & root.umask);
  creation.set_uid(root.uid);
  creation.set_gid(root.gid);
  QFS_CO_RETURN_IF_ERROR(add_path_to_error(path, co_await client.mutate_inode(std::move(request))));
  co_return {};
}

Task<Result<std::vector<VolumeDescription>>> list_volumes(Client& client) {
  QFS_CO_RETURN_IF_ERROR(client.get_cluster_view().check_feature(kVolumesFeature));
  QFS_CO_ASSIGN_OR_RETURN(const proto::VolumeList catalog, co_await read_catalog(client));
  std::vector<InodeId> root_ids;
  for (const proto::VolumeRecord& record : catalog.volumes()) {
    root_ids.push_back(get_volume_root_id(record.volume_id()));
  }
  DirectoryPathFinder finder(client.get_group_client());
  QFS_CO_ASSIGN_OR_RETURN(const std::vector<std::string> paths,
                          co_await finder.find_paths(root_ids));
  std::vector<VolumeDescription> volumes;
  for (const proto::VolumeRecord& record : catalog.volumes()) {
    volumes.push_back({paths[volumes.size()], record});
  }
  std::ranges::sort(volumes, {}, &VolumeDescription::path);
  co_return volumes;
}

Task<Result<VolumeUsage>> get_volume_usage(Client& client, std::string path, bool includes_users) {
  VolumeUsage usage;
  QFS_CO_ASSIGN_OR_RETURN(usage.volume_id, co_await resolve_volume(client, path));
  proto::GetUsageRequest request;
  request.set_volume_id(usage.volume_id);
  request.set_includes_users(includes_users);
  const auto add_partition = [&](PartitionId partition_id) -> Task<Result<void>> {
    QFS_CO_ASSIGN_OR_RETURN(const proto::GetUsageResponse response,
                            co_await client.get_metadata_session().send_query(
                                partition_id, kGetUsage, request, client.get_operation_deadline()));
    usage.preserved_bytes += response.preserved_bytes();
    for (const proto::UsageRow& row : response.rows()) {
      usage.total += UsageCounters::from_proto(row);
      if (row.has_uid()) usage.by_uid[row.uid()] += UsageCounters::from_proto(row);
    }
    co_return {};
  };
  QFS_CO_ASSIGN_OR_RETURN(const uint32_t partition_count,
                          co_await fetch_partition_count(client, usage.volume_id));
  QFS_CO_RETURN_IF_ERROR(co_await run_until_error(partition_count, partition_count, add_partition));
  co_return usage;
}

Task<Result<void>> set_volume_limits(Client& client, std::string path, std::optional<uint32_t> uid,
                                     std::optional<uint64_t> byte_limit,
                                     std::optional<uint64_t> inode_limit) {
  if (!byte_limit && !inode_limit) {
    co_return make_error(ErrorCode::kInvalidArgument, "expected a limit on bytes or on inodes");
  }
  QFS_CO_ASSIGN_OR_RETURN(const VolumeId volume_id, co_await resolve_volume(client, path));
  proto::MutationRequest request;
  proto::SetQuota& change = *request.mutable_set_quota();
  UsageKey{volume_id, uid}.copy_to_proto(change);
  if (byte_limit) change.mutable_limits()->set_byte_count(*byte_limit);
  if (inode_limit) change.mutable_limits()->set_inode_count(*inode_limit);
  QFS_CO_RETURN_IF_ERROR(add_path_to_error(path, co_await client.mutate_inode(std::move(request))));
  co_return {};
}

Task<Result<void>> delete_volume(Client& client, std::string path, TreeWalk* walk) {
  const Epoch start_epoch = client.get_cluster_view().get_map()->epoch();
  QFS_CO_ASSIGN_OR_RETURN(VolumeId volume_id, co_await resolve_volume(client, path));
  if (volume_id == kRootVolumeId) {
    co_return make_error(ErrorCode::kBusy, "the root volume cannot be deleted");
  }
  // A deletion does not follow a final symlink.
  QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry, co_await resolve_parent(client, path));
  QFS_CO_ASSIGN_OR_RETURN(
      const FileAttributes root,
      add_path_to_error(path, co_await client.look_up_entry(entry.directory_id, entry.name)));
  QFS_CO_ASSIGN_OR_RETURN(volume_id, get_volume_id(root, path));
  QFS_CO_ASSIGN_OR_RETURN(const proto::VolumeList catalog, co_await read_catalog(client));
  QFS_CO_RETURN_IF_ERROR(add_path_to_error(path, check_volume_deletable(catalog, volume_id)));

  QFS_CO_ASSIGN_OR_RETURN(const proto::SnapshotList list,
                          co_await list_snapshots(client, volume_id));
  if (!list.snapshots().empty()) {
    co_return make_error(ErrorCode::kBusy, "{}: the volume has {} snapshots", path,
                         list.snapshots_size());
  }
  if (walk != nullptr) {
    const VisitedEntry directory{
        nullptr, entry.directory_id, {entry.name, volume_id, S_IFDIR}, path};
    const auto remove_child = [&](const VisitedEntry& child) {
      return remove_tree(client, *walk, child, PublishedTrees::kRemove, start_epoch);
    };
    QFS_CO_RETURN_IF_ERROR(walk->get_result(
        co_await remove_directory_entries(client, *walk, directory, remove_child)));
  }
  proto::MutationRequest request;
  proto::RemoveEntry& removal = *request.mutable_remove_entry();
  removal.set_deletes_volume(true);
  removal.set_directory_id(entry.directory_id);
  removal.set_name(entry.name);
  removal.set_is_directory(true);
  removal.set_expected_inode_id(volume_id);
  QFS_CO_RETURN_IF_ERROR(add_path_to_error(path, co_await client.mutate_inode(std::move(request))));
  co_return {};
}

}  // namespace quorumfs
