// The methods and limits of volumes. Their mutations are in proto/metadata.proto.
#pragma once

#include <optional>

#include "protocol/metadata_methods.h"

namespace quorumfs {

inline constexpr PartitionId kCatalogPartitionId = get_inode_partition(kRootInodeId);
// Without the root volume.
inline constexpr size_t kMaxVolumeCount = 4096;
// Volumes and users that have a limit, in the whole cluster.
inline constexpr size_t kMaxQuotaCount = 16384;
// Removes a limit in a SetQuota.
inline constexpr uint64_t kNoQuotaLimit = UINT64_MAX;

// A volume, and one of its users or all of them.
struct UsageKey {
  VolumeId volume_id = kRootVolumeId;
  std::optional<uint32_t> uid;

  template <typename Message>
  static UsageKey from_proto(const Message& message) {
    return {message.volume_id(), message.has_uid() ? std::optional(message.uid()) : std::nullopt};
  }
  template <typename Message>
  void copy_to_proto(Message& message) const {
    message.set_volume_id(volume_id);
    if (uid) message.set_uid(*uid);
  }
  auto operator<=>(const UsageKey&) const = default;
};

struct UsageCounters {
  uint64_t byte_count = 0;
  uint64_t inode_count = 0;

  static UsageCounters from_proto(const proto::UsageRow& row) {
    return {row.byte_count(), row.inode_count()};
  }
  template <typename Message>
  void copy_to_proto(Message& message) const {
    message.set_byte_count(byte_count);
    message.set_inode_count(inode_count);
  }
  void operator+=(UsageCounters other) {
    byte_count += other.byte_count;
    inode_count += other.inode_count;
  }
  void operator-=(UsageCounters other) {
    byte_count -= other.byte_count;
    inode_count -= other.inode_count;
  }
  bool operator==(const UsageCounters&) const = default;
};

// Returns what `inode` adds to the usage of its volume and owner: the bytes of its st_blocks.
inline UsageCounters get_inode_usage(const proto::InodeAttributes& inode) {
  constexpr uint64_t kBlockBytes = 512;
  if (inode.link_count() == 0 && inode.owner_client_id() == 0) return {};
  const uint64_t allocated_bytes = std::min(inode.allocated_bytes(), inode.size());
  return {(allocated_bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes, 1};
}

// False for the root of the root volume, which has no entry.
inline bool is_volume_root(const proto::InodeAttributes& inode) {
  return inode.volume_id() != kRootVolumeId && inode.volume_id() == inode.inode_id();
}

// Goes to any partition. Errors: kBusy until the partition has counted its inodes.
inline constexpr GroupMethod<proto::GetUsageRequest, proto::GetUsageResponse> kGetUsage{
    {470, "get_usage", Access::kClient}, Routing::kAnyReplica};

// These go to kCatalogPartitionId.
inline constexpr GroupMethod<proto::ListVolumesRequest, proto::VolumeList> kListVolumes{
    {471, "list_volumes", Access::kClient}, Routing::kAnyReplica};
inline constexpr GroupMethod<proto::ListVolumesRequest, proto::VolumeStatusList> kGetVolumeStatus{
    {472, "get_volume_status", Access::kClient}, Routing::kLeader};
inline constexpr GroupMethod<proto::ReportUsageRequest, proto::ReportUsageResponse> kReportUsage{
    {473, "report_usage", Access::kNode, Queueing::kAfterReading, kCommitWeight}, Routing::kLeader};

}  // namespace quorumfs
