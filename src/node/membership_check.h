// Segment ids repeat in every cluster, and only the stored cluster map, which is on one disk, names
// the cluster. So a node that may have fragments but no map may join only a cluster that lists its
// id.
#pragma once

#include "cluster/cluster_view.h"
#include "node/node_identity.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// Also true if a disk that the others record is unusable or absent. Blocks.
bool may_hold_fragments(const std::vector<NodeDisk>& disks);

Failure make_foreign_fragments_error(NodeId node_id);

// Returns the first map from the seeds that lists `node_id`, and logs an error if one does not.
Task<proto::ClusterMap> wait_for_membership(RpcClient& rpc_client,
                                            std::vector<std::string> seed_addresses,
                                            NodeId node_id);

// Succeeds unless a node on `disks` would wait as above for the map that the seeds return before
// `deadline`. Changes nothing, and blocks while it reads the disks.
Task<Result<void>> check_membership(RpcClient& rpc_client, std::vector<std::string> seed_addresses,
                                    std::vector<NodeDisk> disks, Deadline deadline);

}  // namespace quorumfs
