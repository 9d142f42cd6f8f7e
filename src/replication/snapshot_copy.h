#pragma once

#include "replication/raft_replica.h"

namespace quorumfs {

// Copies a snapshot from the present leader of `replica` into the store, from `position` on. After
// a failed request it continues with the same page, also if the source no longer leads. Errors:
// those of kReadSnapshot, once a new copy is likely to end sooner; kConflict (the source has
// another lineage); those of the disk.
Task<Result<proto::SnapshotMetadata>> copy_snapshot(ReplicaEnvironment& environment,
                                                    const RaftReplica& replica,
                                                    CopyPosition position);

}  // namespace quorumfs
