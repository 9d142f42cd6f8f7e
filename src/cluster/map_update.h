// Transfers the cluster map between processes, as a delta where possible.
#pragma once

#include "cluster/cluster_view.h"
#include "common/result.h"

namespace quorumfs {

// Returns what a holder of `known_version` needs to reach the version of `map`.
proto::ClusterMapUpdate create_map_update(const proto::ClusterMap& map, uint64_t known_version);

// Waits until `view` has a version above `known_version` or `deadline` passes, and returns
// create_map_update().
Task<proto::ClusterMapUpdate> wait_for_map_update(ClusterView& view, uint64_t known_version,
                                                  Deadline deadline);

// Installs `update` in `view` if it is newer.
// Errors: kConflict if it belongs to another cluster; kProtocolError if it is malformed.
Result<void> apply_map_update(ClusterView& view, proto::ClusterMapUpdate update);

// Errors: kProtocolError unless the nodes are sorted and every group has its record.
Result<void> validate_map(const proto::ClusterMap& map);

}  // namespace quorumfs
