// Raises PartitionHeader.format_version on a partition's leader.
#pragma once

#include "cluster/cluster_view.h"
#include "metadata/state/partition.h"
#include "replication/replica.h"

namespace quorumfs {

// Returns once the partition has at least `version`, to which the cluster must have been finalized.
// Errors: kNotLeader, kUnavailable, kOverloaded.
Task<Result<void>> raise_format_version(Replica& replica, const Partition& partition,
                                        FeatureVersion version, Deadline deadline);

// A leader calls this before it proposes a command that uses `feature`. After a success,
// PartitionTables::check_feature() succeeds when that command is applied.
// Errors: kNotSupported before the finalization; those of raise_format_version().
Task<Result<void>> require_feature(Replica& replica, const Partition& partition, ClusterView& view,
                                   Feature feature, Deadline deadline);

// Raises the partition to each cluster version of `view`. Runs until it is cancelled.
Task<void> follow_cluster_version(Replica& replica, const Partition& partition, ClusterView& view);

}  // namespace quorumfs
