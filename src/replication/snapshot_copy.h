#pragma once

#include "replication/raft_replica.h"

namespace quorumfs {

enum class CopySource {
  kLeader,
  // The member that this one replaces, if there is one and it is up, or else the leader. A move
  // then preserves that member's records even if the leader lacks some.
  kReplacedMember,
};

// Copies a snapshot from `source` into the store, from `position` on. After a failed request to a
// leader it continues with the same page, also if that no longer leads. Errors: those of
// kReadSnapshot, once a new copy from the leader is likely to end sooner; kConflict (the source has
// another lineage); those of the disk.
Task<Result<proto::SnapshotMetadata>> copy_snapshot(ReplicaEnvironment& environment,
                                                    const RaftReplica& replica,
                                                    CopyPosition position, CopySource source);

}  // namespace quorumfs
