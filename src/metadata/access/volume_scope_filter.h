#pragma once

#include "metadata/state/partition.h"
#include "proto/credential.pb.h"
#include "proto/snapshot_diff.pb.h"

namespace quorumfs {

// Replaces what a query has read outside the volumes of a credential with kPermissionDenied.
// GroupHost calls it directly after the query, so it sees the same state.
struct VolumeScopeFilter {
  static void filter_response(const Partition&, const proto::Credential&,
                              const proto::LookupRequest&, Result<proto::LookupResponse>&);
  static void filter_response(const Partition&, const proto::Credential&,
                              const proto::ReadDirectoryRequest&,
                              Result<proto::ReadDirectoryResponse>&);
  static void filter_response(const Partition&, const proto::Credential&,
                              const proto::GetExtendedAttributesRequest&,
                              Result<proto::GetExtendedAttributesResponse>&);
  static void filter_response(const Partition&, const proto::Credential&,
                              const proto::TestFileLockRequest&,
                              Result<proto::TestFileLockResponse>&);
  static void filter_response(const Partition&, const proto::Credential&,
                              const proto::GetAttributesRequest&,
                              Result<proto::GetAttributesResponse>&);
  static void filter_response(const Partition&, const proto::Credential&,
                              const proto::ReadExtentsRequest&,
                              Result<proto::ReadExtentsResponse>&);
  static void filter_response(const Partition&, const proto::Credential&,
                              const proto::QuerySnapshotRequest&,
                              Result<proto::QuerySnapshotResponse>&);
  static void filter_response(const Partition&, const proto::Credential&,
                              const proto::ListSnapshotsRequest&, Result<proto::SnapshotList>&);
  static void filter_response(const Partition&, const proto::Credential&,
                              const proto::GetUsageRequest&, Result<proto::GetUsageResponse>&);
  static void filter_response(const Partition&, const proto::Credential&,
                              const proto::ListVolumesRequest&, Result<proto::VolumeStatusList>&);
  static void filter_response(const Partition&, const proto::Credential&,
                              const proto::CompareSnapshotsRequest&,
                              Result<proto::CompareSnapshotsResponse>&);
};

}  // namespace quorumfs
