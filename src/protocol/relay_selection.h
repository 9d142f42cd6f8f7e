#pragma once

#include <vector>

#include "common/ids.h"
#include "proto/cluster.pb.h"

namespace quorumfs {

// Bounds the requests that a leader gets for the heartbeats of all clients.
inline constexpr size_t kMaxRelayCount = 16;
// Less suitable nodes fill the list up to this length, so that four failures leave half of it.
inline constexpr size_t kMinRelayCount = 8;

// Returns the nodes that clients use as heartbeat relays, sorted by id. They are the healthy nodes
// without replicas, if there are enough of those.
std::vector<NodeId> select_relays(const proto::ClusterMap& map);

}  // namespace quorumfs
