#pragma once

#include "proto/replication.pb.h"
#include "rpc/method.h"

namespace quorumfs {

// Addressed to a node.
inline constexpr Method<proto::GetReplicaStatusesRequest, proto::GetReplicaStatusesResponse>
    kGetReplicaStatuses{300, "get_replica_statuses", Access::kClient};

// Addressed to a group through GroupClient. The added node must be in the group's
// GroupRecord::member_ids before the first call, and the removed node must stay there until the
// response has `is_complete`.
inline constexpr Method<proto::ReplaceVoterRequest, proto::ReplaceVoterResponse> kReplaceVoter{
    301, "replace_voter", Access::kNode};

}  // namespace quorumfs
