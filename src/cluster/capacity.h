// Computes the space that stripes can use. Pure functions of their arguments.
#pragma once

#include <cstdint>
#include <vector>

#include "proto/cluster.pb.h"

namespace quorumfs {

// Returns the total shard length of the stripes that fit into `node_bytes`, which has one element
// per storage node. A stripe needs 14 distinct nodes, so space on fewer nodes is unusable. With
// only 12 or 13 elements a stripe uses all nodes, and with fewer the result is 0.
uint64_t compute_shard_capacity(std::vector<uint64_t> node_bytes);

// Returns true if the space of `node` counts: a storage node that is neither dead nor draining.
bool is_capacity_counted(const proto::NodeRecord& node);

// Returns what clients can still write to `node`, to within a few percent of its capacity.
uint64_t estimate_available_bytes(const proto::NodeRecord& node);

// Bytes of file data.
struct ClusterSpace {
  uint64_t capacity_bytes = 0;
  uint64_t writable_bytes = 0;
};

// As accurate as estimate_available_bytes().
ClusterSpace estimate_cluster_space(const proto::ClusterMap& map);

// Returns true if so many voters of the partition have nearly full disks that the others could not
// restart it.
bool lacks_metadata_space(const proto::ClusterMap& map, uint32_t partition_id);

}  // namespace quorumfs
