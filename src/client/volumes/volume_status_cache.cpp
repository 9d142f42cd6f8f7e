#include "client/volumes/volume_status_cache.h"

#include "client/metadata_session.h"
#include "protocol/volume_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kStatusLifetime = 1s;
// Covers a failover of the catalog's partition, and the first reports to its new leader.
constexpr Duration kQueryTimeout = 2s;
constexpr size_t kMaxCachedInodeCount = 1024;
// Reported without an inode limit. A higher one gives EOVERFLOW in the statfs of 32-bit programs.
constexpr uint64_t kNominalInodeCapacity = 4'000'000'000;

Task<Result<proto::VolumeStatusList>> fetch_status(Client& client, InodeId inode_id,
                                                   Deadline deadline) {
  proto::ListVolumesRequest request;
  request.set_volume_id(kRootVolumeId);
  if (inode_id != kRootInodeId) {
    proto::GetAttributesRequest query;
    query.add_inode_ids(inode_id);
    QFS_CO_ASSIGN_OR_RETURN(const proto::GetAttributesResponse response,
                            co_await client.get_metadata_session().send_renewal(
                                get_inode_partition(inode_id), kGetAttributes, query, deadline));
    for (const proto::InodeAttributes& inode : response.attributes()) {
      request.set_volume_id(inode.volume_id());
    }
  }
  co_return co_await client.get_metadata_session().send_renewal(
      kCatalogPartitionId, kGetVolumeStatus, request, deadline);
}

FileSystemUsage combine_usage(FileSystemUsage usage, const proto::VolumeStatusList& list) {
  if (list.volumes().empty()) return usage;
  const proto::VolumeStatus& volume = list.volumes(0);
  const proto::QuotaLimits& limits = volume.record().limits();
  if (limits.has_byte_count()) {
    usage.capacity_bytes = limits.byte_count();
    usage.unused_bytes = limits.byte_count() - std::min(limits.byte_count(), volume.byte_count());
    usage.available_bytes = std::min(usage.available_bytes, *usage.unused_bytes);
  }
  const bool shows_cluster =
      volume.record().volume_id() == kRootVolumeId && !limits.has_inode_count();
  const uint64_t inode_count = shows_cluster ? list.total_inode_count() : volume.inode_count();
  usage.inode_capacity = limits.has_inode_count()
                             ? limits.inode_count()
                             : std::max(kNominalInodeCapacity, 2 * inode_count);
  usage.available_inode_count = usage.inode_capacity - std::min(usage.inode_capacity, inode_count);
  return usage;
}

}  // namespace

Task<FileSystemUsage> VolumeStatusCache::apply_volume_limits(Client& client, InodeId inode_id,
                                                             FileSystemUsage cluster_usage) {
  if (!client.get_cluster_view().check_feature(kVolumesFeature)) co_return cluster_usage;
  Runtime& runtime = client.get_runtime();
  if (statuses_.size() > kMaxCachedInodeCount) statuses_.clear();
  if (runtime.get_time() >= statuses_[inode_id].expiry_time) {
    auto list = co_await fetch_status(client, inode_id, runtime.get_time() + kQueryTimeout);
    CachedStatus& status = statuses_[inode_id];
    if (list) status.list = std::move(*list);
    status.expiry_time = runtime.get_time() + kStatusLifetime;
  }
  co_return combine_usage(cluster_usage, statuses_[inode_id].list);
}

}  // namespace quorumfs
