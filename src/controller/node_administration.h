// Checks an operator's requests against the map, and plans their changes.
#pragma once

#include <optional>

#include "proto/controller.pb.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

// Errors: those of kDrainNode.
Result<void> plan_drain(const proto::ClusterMap& map, const proto::DrainNodeRequest& request,
                        proto::MapChange& change);

// A node that is not up may register again later, with its data. A drained node that is up may not.
// `segment_count` is the result of count_node_segments(), which only a node that is up needs.
// Errors: those of kRemoveNode.
Result<void> plan_removal(const proto::ClusterMap& map, NodeId node_id,
                          std::optional<uint64_t> segment_count, proto::MapChange& change);

// Returns the number of segments, in all partitions, that have a location on `node_id`.
Task<Result<uint64_t>> count_node_segments(GroupClient& group_client, uint32_t partition_count,
                                           NodeId node_id, Deadline deadline);

}  // namespace quorumfs
