#pragma once

#include "maintenance/operations/segment_ranges.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

// Checks that the segments in `bounds` have records, and enough shards of their referenced ranges.
// Returns the ranges that cannot be read. Errors: kUnavailable (a partition).
Task<Result<SegmentRanges>> check_segments(RpcClient& rpc_client, GroupClient& group_client,
                                           ClusterView& cluster_view, SegmentBounds bounds,
                                           ConsistencyReport& report);

}  // namespace quorumfs
