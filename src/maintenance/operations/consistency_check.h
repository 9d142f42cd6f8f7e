#pragma once

#include <functional>

#include "maintenance/operations/partition_check.h"

namespace quorumfs {

// Calls check_partition(), on any thread. It is called for all partitions at once.
using PartitionChecker =
    std::function<Task<Result<PartitionFindings>>(PartitionId, const CheckSuspects&)>;

// Checks the namespace, the extents, the reverse indexes and the shards against each other, and
// changes nothing. The cluster may be in use: a pass that finds problems is repeated, and only
// those that every pass finds, on unchanged objects, are reported.
// Without `checker`, partitions are checked with `group_client`. Errors: kUnavailable.
Task<Result<ConsistencyReport>> check_consistency(RpcClient& rpc_client, GroupClient& group_client,
                                                  ClusterView& cluster_view,
                                                  PartitionChecker checker = nullptr);

}  // namespace quorumfs
