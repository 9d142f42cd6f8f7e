#include "metadata/access/volume_scope_filter.h"

#include "cluster/credentials.h"
#include "protocol/routing/group_client.h"
#include "rpc/error_record.h"

namespace quorumfs {
namespace {

template <typename Response>
void filter_by_volume(const proto::Credential& credential, VolumeId volume_id,
                      Result<Response>& response) {
  Result<void> allowed = check_volume_in_scope(credential, volume_id);
  if (!allowed) response = Failure(std::move(allowed.error()));
}

// An error such as kNotFound is replaced too, because it shows that a name is absent.
template <typename Response>
void filter_by_inode(const Partition& partition, const proto::Credential& credential,
                     InodeId inode_id, Result<Response>& response) {
  if (credential.volumes().empty()) return;
  // After a transient failure, the replica may have stopped.
  if (!response && classify_attempt_error(response.error().code) != AttemptOutcome::kFinal) return;
  proto::InodeRecord buffer;
  if (const auto* inode = partition.get_tables().inodes.find_inode(inode_id, buffer)) {
    filter_by_volume(credential, inode->attributes().volume_id(), response);
  }
}

template <typename Request, typename Response>
void filter_by_optional_volume(const proto::Credential& credential, const Request& request,
                               Result<Response>& response) {
  if (request.has_volume_id()) return filter_by_volume(credential, request.volume_id(), response);
  if (credential.volumes().empty()) return;
  response =
      make_error(ErrorCode::kPermissionDenied, "the credential does not include all volumes");
}

}  // namespace

void VolumeScopeFilter::filter_response(const Partition& partition,
                                        const proto::Credential& credential,
                                        const proto::LookupRequest& request,
                                        Result<proto::LookupResponse>& response) {
  filter_by_inode(partition, credential, request.directory_id(), response);
}

void VolumeScopeFilter::filter_response(const Partition& partition,
                                        const proto::Credential& credential,
                                        const proto::ReadDirectoryRequest& request,
                                        Result<proto::ReadDirectoryResponse>& response) {
  filter_by_inode(partition, credential, request.directory_id(), response);
}

void VolumeScopeFilter::filter_response(const Partition& partition,
                                        const proto::Credential& credential,
                                        const proto::GetExtendedAttributesRequest& request,
                                        Result<proto::GetExtendedAttributesResponse>& response) {
  filter_by_inode(partition, credential, request.inode_id(), response);
}

void VolumeScopeFilter::filter_response(const Partition& partition,
                                        const proto::Credential& credential,
                                        const proto::TestFileLockRequest& request,
                                        Result<proto::TestFileLockResponse>& response) {
  filter_by_inode(partition, credential, request.inode_id(), response);
}

// The root of another volume is visible, so that its parent directory can be listed.
void VolumeScopeFilter::filter_response(const Partition&, const proto::Credential& credential,
                                        const proto::GetAttributesRequest&,
                                        Result<proto::GetAttributesResponse>& response) {
  for (int index = 0; response && index < response->attributes_size(); ++index) {
    const proto::InodeAttributes& inode = response->attributes(index);
    if (inode.inode_id() == 0 || inode.inode_id() == get_volume_root_id(inode.volume_id()))
      continue;
    filter_by_volume(credential, inode.volume_id(), response);
  }
}

// The queries of a batch belong to different reads, so each fails by itself.
void VolumeScopeFilter::filter_response(const Partition&, const proto::Credential& credential,
                                        const proto::ReadExtentsRequest&,
                                        Result<proto::ReadExtentsResponse>& response) {
  if (!response) return;
  for (proto::ExtentPage& page : *response->mutable_pages()) {
    if (!page.has_attributes()) continue;
    const Result<void> allowed = check_volume_in_scope(credential, page.attributes().volume_id());
    if (allowed) continue;
    page.Clear();
    *page.mutable_error() = make_error_record(allowed.error());
  }
}

void VolumeScopeFilter::filter_response(const Partition&, const proto::Credential& credential,
                                        const proto::QuerySnapshotRequest& request,
                                        Result<proto::QuerySnapshotResponse>& response) {
  filter_by_volume(credential, request.snapshot().volume_id(), response);
}

void VolumeScopeFilter::filter_response(const Partition&, const proto::Credential& credential,
                                        const proto::ListSnapshotsRequest& request,
                                        Result<proto::SnapshotList>& response) {
  filter_by_volume(credential, request.volume_id(), response);
}

void VolumeScopeFilter::filter_response(const Partition&, const proto::Credential& credential,
                                        const proto::GetUsageRequest& request,
                                        Result<proto::GetUsageResponse>& response) {
  filter_by_optional_volume(credential, request, response);
}

void VolumeScopeFilter::filter_response(const Partition&, const proto::Credential& credential,
                                        const proto::ListVolumesRequest& request,
                                        Result<proto::VolumeStatusList>& response) {
  filter_by_optional_volume(credential, request, response);
}

void VolumeScopeFilter::filter_response(const Partition&, const proto::Credential& credential,
                                        const proto::CompareSnapshotsRequest& request,
                                        Result<proto::CompareSnapshotsResponse>& response) {
  filter_by_volume(credential, request.volume_id(), response);
}

}  // namespace quorumfs
