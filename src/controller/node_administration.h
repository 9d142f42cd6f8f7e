// Checks an operator's requests against the map, and plans their changes.
#pragma once

#include "controller/node_monitor.h"

namespace quorumfs {

// Errors: those of kDrainNode.
Result<void> plan_drain(const proto::ClusterMap& map, const proto::DrainNodeRequest& request,
                        proto::MapChange& change);

// A node that is not up may register again later, with its data. A drained node that is up may not.
// Errors: those of kRemoveNode.
Result<void> plan_removal(const proto::ClusterMap& map, const NodeMonitor& monitor, NodeId node_id,
                          proto::MapChange& change);

}  // namespace quorumfs
