// Checks an operator's requests against the map, and plans their changes.
#pragma once

#include <optional>

#include "proto/controller.pb.h"
#include "replication/group_client.h"

namespace quorumfs {

// Errors: those of kDrainNode.
Result<void> plan_drain(const proto::ClusterMap& map, const proto::DrainNodeRequest& request,
                        proto::MapChange& change);

// A node that is not up may register again later, with its data. A drained node that is up may not.
// `segment_count` is the result of count_node_segments(), which only a node that is up needs.
// Errors: those of kRemoveNode.
Result<void> plan_removal(const proto::ClusterMap& map, NodeId node_id,
                          std::optional<uint64_t> segment_count, proto::MapChange& change);

// Never shortens the retention of earlier backups, unless `duration_seconds` is 0.
// Errors: kInvalidArgument above kMaxRetentionSeconds.
Result<void> plan_retention(const proto::ClusterMap& map, uint64_t duration_seconds,
                            proto::MapChange& change);
inline constexpr uint64_t kMaxRetentionSeconds = 366 * 24 * 3600;
// Once a step has passed since `step_start_time`, sets that to `now` and advances the retention
// clock, or ends a retention that has expired.
void plan_retention_clock(const proto::ClusterMap& map, TimePoint now, TimePoint& step_start_time,
                          proto::MapChange& change);

// Records that the backups after the one with `restored_map_version` lose their data. Beyond
// kMaxDiscardedRangeCount ranges the oldest two merge, which discards the backups between them.
void plan_restoration(const proto::ClusterMap& map, uint64_t restored_map_version,
                      proto::MapChange& change);
inline constexpr int kMaxDiscardedRangeCount = 64;

// Returns the number of segments, in all partitions, that have a location on `node_id`.
Task<Result<uint64_t>> count_node_segments(GroupClient& group_client, uint32_t partition_count,
                                           NodeId node_id, Deadline deadline);

}  // namespace quorumfs
