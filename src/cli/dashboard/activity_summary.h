#pragma once

#include "cli/cluster_command.h"
#include "cli/output.h"

namespace quorumfs {

// Asks the nodes that are up for their clients' last reports. Returns the cluster's rates and write
// latency percentiles, and under "busiest_clients" the same for the clients that write most often.
Task<Json> collect_activity_summary(ClusterConnection& cluster);

}  // namespace quorumfs
