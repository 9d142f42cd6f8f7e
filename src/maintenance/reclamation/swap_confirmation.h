// A recovery from a voter that lacks a swap returns the old extents. A partition therefore records
// the old segments of its swaps, which keeps them from deletion, until all its voters have those.
#pragma once

#include "cluster/cluster_view.h"
#include "maintenance/partition_calls.h"
#include "metadata/state/partition.h"
#include "replication/replica.h"

namespace quorumfs {

// Waits until all voters of the partition have its swaps, and releases their old segments.
// Errors: kBusy if a voter that it waits for is not up or lags by 30 s; those of the call.
Task<Result<void>> confirm_swaps(GroupClient& group_client, PartitionId partition_id);

// Serves confirm_swaps() on the partition's leader.
Task<Result<proto::Empty>> handle_confirm_swaps(GroupClient& group_client, const ClusterView& view,
                                                Replica& replica, const Partition& partition);

}  // namespace quorumfs
