// The credentials in the cluster map. See docs/design/access-control.md.
#pragma once

#include <memory>

#include "common/ids.h"
#include "common/result.h"
#include "io/network/principal.h"
#include "proto/cluster.pb.h"

namespace quorumfs {

inline constexpr std::string_view kDefaultCredentialName = "default";
inline constexpr int kMaxCredentialCount = 1024;
// Each logged mutation of a client has the ids of its volumes.
inline constexpr int kMaxCredentialVolumeCount = 16;

// Bits, high to low: the map version that first lists the credential (40), random (24). So no id is
// reused, and a node can tell a revoked credential from one that its map is too old for.
inline constexpr int kCredentialRandomBitCount = 24;
constexpr CredentialId make_credential_id(uint64_t map_version, uint64_t random_value) {
  return map_version << kCredentialRandomBitCount | random_value % (1 << kCredentialRandomBitCount);
}

// Returns null for kDefaultCredentialId.
// Errors: kUnauthenticated if the credential is revoked; kUnavailable if it is newer than `map`.
Result<const proto::Credential*> find_valid_credential(const proto::ClusterMap& map,
                                                       CredentialId credential_id);
// Returns null if no record has `name`.
const proto::Credential* find_credential_by_name(const proto::ClusterMap& map,
                                                 std::string_view name);

// Leaves only the record of `credential_id` in `map`, as its `own_record`.
void remove_other_credentials(proto::ClusterMap& map, CredentialId credential_id);

// Errors: kPermissionDenied.
Result<void> check_volume_in_scope(const proto::Credential& credential, VolumeId volume_id);
Failure make_out_of_scope_error(VolumeId volume_id);
Failure make_read_only_error();

}  // namespace quorumfs
