#pragma once

#include "replication/raft_replica.h"

namespace quorumfs {

// Serves kCheckReplication. Errors: kNotLeader.
Result<proto::CheckReplicationResponse> check_replication(const RaftReplica& replica,
                                                          proto::ReplicationMark mark);

}  // namespace quorumfs
