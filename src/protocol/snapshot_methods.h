// The methods and limits of snapshots.
#pragma once

#include "proto/snapshot.pb.h"
#include "protocol/volume_methods.h"

namespace quorumfs {

// The number of the round that took the snapshot. 0 precedes all rounds.
using SnapshotId = uint64_t;

// Per volume.
inline constexpr int kMaxSnapshotCount = 256;
// Per snapshot.
inline constexpr int kMaxHolderCount = 16;
inline constexpr int kMaxRoundVolumeCount = 256;

struct SnapshotKey {
  VolumeId volume_id = kRootVolumeId;
  SnapshotId snapshot_id = 0;

  static SnapshotKey from_proto(const proto::SnapshotKey& key) {
    return {key.volume_id(), key.snapshot_id()};
  }
  void copy_to_proto(proto::SnapshotKey& key) const {
    key.set_volume_id(volume_id);
    key.set_snapshot_id(snapshot_id);
  }
  auto operator<=>(const SnapshotKey&) const = default;
};

// These go to kCatalogPartitionId. The list has only the snapshots in the state LISTED.
inline constexpr GroupMethod<proto::ListSnapshotsRequest, proto::SnapshotList> kListSnapshots{
    {480, "list_snapshots", Access::kClient}, Routing::kAnyReplica};
// Only holds work without the node key. A creation waits a short time for the end of its round, and
// returns the record in any state. Errors: kWouldBlock (repeat the creation later), kNotFound,
// kAlreadyExists, kBusy, kNoSpace.
inline constexpr GroupMethod<proto::ChangeSnapshotsRequest, proto::SnapshotRecord> kChangeSnapshots{
    {481, "change_snapshots", Access::kClient}, Routing::kLeader};
inline constexpr GroupMethod<proto::Empty, proto::GetCutResponse> kGetCut{
    {482, "get_cut", Access::kNode, Queueing::kAfterReading, kCommitWeight}, Routing::kAnyReplica};

// These go to any partition.
inline constexpr GroupMethod<proto::UpdateSnapshotStateRequest, proto::UpdateSnapshotStateResponse>
    kUpdateSnapshotState{
        {483, "update_snapshot_state", Access::kNode, Queueing::kAfterReading, kCommitWeight},
        Routing::kLeader};
inline constexpr GroupMethod<proto::QuerySnapshotRequest, proto::QuerySnapshotResponse>
    kQuerySnapshot{{484, "query_snapshot", Access::kClient}, Routing::kAnyReplica};
inline constexpr GroupMethod<proto::ScanPreservedRowsRequest, proto::ScanPreservedRowsResponse>
    kScanPreservedRows{{485, "scan_preserved_rows", Access::kClient}, Routing::kAnyReplica};

}  // namespace quorumfs
