// Decides between which nodes fragments move to equalize usage. Pure functions of their arguments.
#pragma once

#include <vector>

#include "proto/cluster.pb.h"
#include "proto/node.pb.h"

namespace quorumfs {

// The pointers refer to the map. Both lists are empty in a balanced cluster.
struct UnbalancedNodes {
  // At least half full, and not below the mean usage.
  std::vector<const proto::NodeRecord*> sources;
  // Below the mean usage. While a node has no space for repair, all nodes with usable space.
  std::vector<const proto::NodeRecord*> targets;
};

// Returns the nodes that are up, are not draining, and have a usage gap to one in the other list.
UnbalancedNodes find_unbalanced_nodes(const proto::ClusterMap& map);

// Returns true if `source` is at least 10 percentage points fuller than `target`, or has no space
// for repair while `target` has usable space.
bool has_usage_gap(const proto::NodeRecord& source, const proto::NodeRecord& target);

// Returns true if the nodes have a usage gap, and moving `fragment_bytes` leaves `source` at least
// as full as `target`. A source without space for repair is compared as it is before the move, and
// as at least full if the target has such space.
bool is_move_beneficial(const proto::NodeStatus& source, const proto::NodeStatus& target,
                        uint64_t fragment_bytes);

}  // namespace quorumfs
