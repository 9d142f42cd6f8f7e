#pragma once

#include "cluster/cluster_view.h"
#include "maintenance/repair/segment_snapshot.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Has the nodes whose shard of `block` is wrong drop it, so that repair rebuilds it. `locations`
// has one for each shard index. Errors: kCorruption if more than four shards are wrong, and then
// nothing is dropped; those of the calls.
Task<Result<void>> drop_wrong_shards(RpcClient& rpc_client, ClusterView& view, SegmentId segment_id,
                                     const SegmentSnapshot& snapshot,
                                     const std::vector<proto::FragmentLocation>& locations,
                                     Range block);

}  // namespace quorumfs
