#pragma once

#include "replication/raft_replica.h"

namespace quorumfs {

// Serves kReplaceVoter on the leader: takes the steps that become possible within a short time.
// Errors: kInvalidArgument; kUnavailable.
Task<Result<proto::ReplaceVoterResponse>> replace_voter(RaftReplica& replica,
                                                        ReplicaEnvironment& environment,
                                                        proto::ReplaceVoterRequest request,
                                                        Deadline deadline);

}  // namespace quorumfs
