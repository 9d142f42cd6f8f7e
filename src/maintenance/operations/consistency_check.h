#pragma once

#include <functional>

#include "maintenance/operations/consistency_report.h"
#include "replication/group_client.h"

namespace quorumfs {

// Checks the namespace, the extents, the reverse indexes and the shards against each other, and
// changes nothing. The cluster may be in use: a pass that finds problems is repeated, and only
// those that every pass finds, on unchanged objects, are reported.
// `report_progress` gets the counts of the current pass. Errors: kUnavailable (a partition).
Task<Result<ConsistencyReport>> check_consistency(
    RpcClient& rpc_client, GroupClient& group_client, ClusterView& cluster_view,
    std::function<void(const ConsistencyReport&)> report_progress = [](const auto&) {});

}  // namespace quorumfs
