#include "controller/credential_planning.h"

#include "cluster/cluster_view.h"
#include "cluster/credentials.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxCredentialNameLength = 255;
constexpr size_t kMaxCredentialListBytes = 1 << 20;

Result<void> validate_credential(const proto::Credential& request) {
  if (request.name().empty() || request.name().size() > kMaxCredentialNameLength ||
      request.name() == kDefaultCredentialName) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the name of a credential must have 1 to {} bytes, and differ from '{}'",
                      kMaxCredentialNameLength, kDefaultCredentialName);
  }
  if (request.volumes_size() <= kMaxCredentialVolumeCount) return {};
  return make_error(ErrorCode::kInvalidArgument, "the credential has {} volumes, the limit is {}",
                    request.volumes_size(), kMaxCredentialVolumeCount);
}

proto::CredentialList& copy_list_for_change(const proto::ClusterMap& map,
                                            proto::MapChange& change) {
  proto::CredentialList& list = *change.mutable_credentials() = map.credentials();
  list.set_modified_version(map.version() + 1);
  return list;
}

}  // namespace

Result<void> plan_credential_creation(const proto::ClusterMap& map,
                                      const proto::Credential& request, proto::MapChange& change) {
  QFS_RETURN_IF_ERROR(check_feature(kCredentialsFeature, get_cluster_version(map)));
  QFS_RETURN_IF_ERROR(validate_credential(request));
  if (const proto::Credential* existing = find_credential_by_name(map, request.name())) {
    if (make_credential_id(0, existing->credential_id()) == request.credential_id()) return {};
    return make_error(ErrorCode::kAlreadyExists, "the credential '{}' exists", request.name());
  }
  if (map.credentials().records_size() >= kMaxCredentialCount ||
      map.credentials().ByteSizeLong() + request.ByteSizeLong() > kMaxCredentialListBytes) {
    return make_error(ErrorCode::kNoSpace,
                      "a cluster is limited to {} credentials, with {} bytes of names and paths",
                      kMaxCredentialCount, kMaxCredentialListBytes);
  }
  proto::Credential& record = *copy_list_for_change(map, change).add_records() = request;
  record.set_credential_id(make_credential_id(map.version() + 1, request.credential_id()));
  return {};
}

Result<void> plan_credential_revocation(const proto::ClusterMap& map,
                                        const proto::RevokeCredentialRequest& request,
                                        proto::MapChange& change) {
  QFS_RETURN_IF_ERROR(check_feature(kCredentialsFeature, get_cluster_version(map)));
  if (!find_valid_credential(map, request.credential_id())) return {};
  proto::CredentialList& list = copy_list_for_change(map, change);
  if (request.credential_id() == kDefaultCredentialId) {
    list.set_is_default_revoked(true);
  } else {
    list.mutable_records()->erase(std::ranges::find(list.records(), request.credential_id(),
                                                    &proto::Credential::credential_id));
  }
  return {};
}

}  // namespace quorumfs
