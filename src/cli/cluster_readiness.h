#pragma once

#include "cli/cluster_command.h"

namespace quorumfs {

// Checks once that the nodes at `addresses` have registered and caught up, that every group has a
// leader, and that enough storage nodes are up for a write. Needs the node key.
// Errors: kUnavailable, naming the first condition that does not hold.
Task<Result<void>> check_readiness(ClusterConnection& cluster,
                                   const std::vector<std::string>& addresses);

}  // namespace quorumfs
