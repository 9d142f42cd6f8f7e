#include "cluster/credentials.h"

#include <algorithm>

namespace quorumfs {

Result<const proto::Credential*> find_valid_credential(const proto::ClusterMap& map,
                                                       CredentialId credential_id) {
  const proto::CredentialList& list = map.credentials();
  if (credential_id == kDefaultCredentialId && !list.is_default_revoked()) return nullptr;
  const auto found = std::partition_point(
      list.records().begin(), list.records().end(),
      [&](const proto::Credential& record) { return record.credential_id() < credential_id; });
  if (found != list.records().end() && found->credential_id() == credential_id) return &*found;
  if (credential_id >> kCredentialRandomBitCount > map.version()) {
    return make_error(ErrorCode::kUnavailable,
                      "credential {:016x} is newer than version {} of this node's cluster map",
                      credential_id, map.version());
  }
  return make_error(ErrorCode::kUnauthenticated,
                    "credential {:016x} is revoked; replace key_file with a key from `quorumfs "
                    "credential create`",
                    credential_id);
}

const proto::Credential* find_credential_by_name(const proto::ClusterMap& map,
                                                 std::string_view name) {
  for (const proto::Credential& record : map.credentials().records()) {
    if (record.name() == name) return &record;
  }
  return nullptr;
}

void remove_other_credentials(proto::ClusterMap& map, CredentialId credential_id) {
  if (!map.has_credentials()) return;
  if (const auto* record = find_valid_credential(map, credential_id).value_or(nullptr)) {
    *map.mutable_credentials()->mutable_own_record() = *record;
  }
  map.mutable_credentials()->clear_records();
}

Result<void> check_volume_in_scope(const proto::Credential& credential, VolumeId volume_id) {
  const auto& volumes = credential.volumes();
  if (volumes.empty() ||
      std::ranges::count(volumes, volume_id, &proto::CredentialVolume::volume_id) > 0) {
    return {};
  }
  return make_out_of_scope_error(volume_id);
}

Failure make_out_of_scope_error(VolumeId volume_id) {
  return make_error(ErrorCode::kPermissionDenied, "the credential does not include volume_id={}",
                    volume_id);
}

Failure make_read_only_error() {
  return make_error(ErrorCode::kPermissionDenied, "the credential is read-only");
}

}  // namespace quorumfs
