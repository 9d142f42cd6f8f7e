#pragma once

#include "cluster/cluster_view.h"
#include "rpc/rpc_server.h"

namespace quorumfs {

// The RpcServer::Authorizer of a node. The partitions check the volumes and mutations of a request.
// Errors: kPermissionDenied; those of find_valid_credential().
Result<CredentialPointer> authorize_method(const ClusterView& view, CredentialId credential_id,
                                           uint16_t method_id);

// Closes the connections of each credential that a new map revokes, until it is cancelled.
Task<void> disconnect_revoked_clients(ClusterView& view, RpcServer& rpc_server);

}  // namespace quorumfs
