// Computes the space that stripes can use. Pure functions of their arguments.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "common/ids.h"
#include "proto/cluster.pb.h"
#include "proto/node.pb.h"

namespace quorumfs {

// Clients leave space for the repair of this many nodes.
inline constexpr size_t kReservedNodeCount = 2;

// Returns the total shard length of the stripes that fit into `node_bytes`, which has one element
// per storage node. A stripe needs 14 distinct nodes, so space on fewer nodes is unusable. With
// only 12 or 13 elements a stripe uses all nodes, and with fewer the result is 0.
uint64_t compute_shard_capacity(std::vector<uint64_t> node_bytes);

// Like compute_shard_capacity(), but the stripes still fit after the loss of the two largest nodes.
// The result is at least the capacity of the 14 largest, so an added node never lowers it.
uint64_t compute_protected_capacity(std::vector<uint64_t> node_bytes);

// Returns the used bytes from which a node with `usable_bytes` refuses client writes.
uint64_t get_client_byte_limit(const proto::SpaceLimits& limits, uint64_t usable_bytes);

// Returns true if the space of `node` counts: a storage node that is neither dead nor draining.
bool is_capacity_counted(const proto::NodeRecord& node);

// Returns the capacity of `node` without the reserve for backfill and compaction.
uint64_t get_usable_bytes(const proto::NodeRecord& node);

// Scales `working_bytes`, a sum over the working disks of `node`, to all of its disks. The size of
// a failed disk may be unreadable, so it counts as the mean of the working ones.
uint64_t include_failed_disks(const proto::NodeRecord& node, uint64_t working_bytes);

// These two are accurate to within a few percent of the capacity of `node`.
uint64_t estimate_used_bytes(const proto::NodeRecord& node);
// Returns what clients can still write to `node`.
uint64_t estimate_available_bytes(const proto::ClusterMap& map, const proto::NodeRecord& node);

// The usage of an absent node, which is down or satisfies `is_unreachable`, does not grow by the
// shards that it misses. Returns the absent nodes that have less space than clients can write to
// the present nodes. They must not replace a full node, because backfill could not finish.
std::vector<NodeId> list_overcommitted_nodes(const proto::ClusterMap& map,
                                             const std::function<bool(NodeId)>& is_unreachable);

// Bytes of file data.
struct ClusterSpace {
  uint64_t capacity_bytes = 0;
  uint64_t writable_bytes = 0;
};

// Returns a node's exact usage, or null.
using UsageLookup = std::function<const proto::StorageUsage*(NodeId)>;

// Neither value includes the repair reserve. For the nodes that `find_usage` does not know, it is
// as accurate as estimate_available_bytes().
ClusterSpace estimate_cluster_space(const proto::ClusterMap& map,
                                    const UsageLookup& find_usage = nullptr);

// Returns true if so many voters of the partition have nearly full disks that the others could not
// restart it.
bool lacks_metadata_space(const proto::ClusterMap& map, uint32_t partition_id);

}  // namespace quorumfs
