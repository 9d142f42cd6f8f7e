#pragma once

#include "cli/cluster_command.h"
#include "cli/output.h"

namespace quorumfs {

// Asks the nodes that are up for their clients' last reports. Returns the cluster's rates and write
// latency percentiles, and the same for the clients with the most writes and the most bytes.
// The rates are lower bounds unless `silent_node_count` is 0.
Task<Json> collect_activity_summary(ClusterConnection& cluster);

}  // namespace quorumfs
