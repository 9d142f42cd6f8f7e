#pragma once

#include "cluster/cluster_view.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Installs the newest map of ten nodes, this one included, unless the controller confirms this node
// first. It then clears ClusterView::is_unverified().
//
// Four replaced voters and four nodes with old disks are too few to hide a replacement from it, and
// no data is readable with fewer nodes.
Task<void> verify_stored_map(RpcClient& rpc_client, ClusterView& view, NodeId node_id);

}  // namespace quorumfs
