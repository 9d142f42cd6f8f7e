// Plans the map changes of kCreateCredential and kRevokeCredential.
#pragma once

#include "common/result.h"
#include "proto/controller.pb.h"

namespace quorumfs {

Result<void> plan_credential_creation(const proto::ClusterMap& map,
                                      const proto::Credential& request, proto::MapChange& change);
Result<void> plan_credential_revocation(const proto::ClusterMap& map,
                                        const proto::RevokeCredentialRequest& request,
                                        proto::MapChange& change);

}  // namespace quorumfs
