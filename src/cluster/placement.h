// Chooses the nodes of a segment from the cluster map. Pure functions of their arguments.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <optional>
#include <span>

#include "common/ids.h"
#include "common/result.h"
#include "common/stripe_geometry.h"
#include "proto/cluster.pb.h"

namespace quorumfs {

// The node of each shard index.
using SegmentNodes = std::array<NodeId, kShardCount>;
using NodeIdSet = absl::flat_hash_set<NodeId>;

// Seeds are reduced to this many node sets (copysets), which bounds the number of 5-node
// combinations whose simultaneous loss destroys data.
inline constexpr uint64_t kCopysetCount = 4096;

// A write then survives the loss of a rack.
inline constexpr int kPreferredRackLimit = kShardCount - kWriteQuorum;

// Returns true if `node` is a storage node that is up, and neither draining nor in maintenance.
bool is_node_in_service(const proto::NodeRecord& node);

// Returns true if `node` is in service, and is not full or, with `may_use_reserve`, has some
// reserve left.
bool is_node_writable(const proto::NodeRecord& node, bool may_use_reserve = false);

struct RelocationOptions {
  // Backfill may use more of a node's reserve than repair.
  bool is_backfill = false;
  bool may_be_draining = false;
};

// Returns true if a fragment may be relocated to `node`.
bool can_receive_fragment(const proto::NodeRecord& node, RelocationOptions options = {});

// Returns the most data that a segment should hold, so that the reserve of a full cluster has room
// for every partition to compact one segment at once. With up to 4 partitions per 14 nodes, it is
// below 1 GiB only for nodes of less than 10 GiB.
uint64_t get_segment_byte_limit(const proto::ClusterMap& map);

struct PlacementRequest {
  // Equal seeds give equal node sets, and a change of the map replaces only the affected members.
  uint64_t seed = 0;
  // Used only if the others are too few or in too few racks: first `overlapping_nodes`, which the
  // client's other segment has, then `slow_nodes`.
  NodeIdSet overlapping_nodes;
  NodeIdSet slow_nodes;
  // Slow nodes that no quorum should depend on, even if a rack then gets more than 2 fragments.
  NodeIdSet stalled_nodes;
  // Used only if fewer than 14 others are up.
  NodeIdSet unreachable_nodes;
  // Nodes that reported kNoSpace, in addition to those that the map calls full.
  NodeIdSet full_nodes;
  bool may_use_reserve = false;
  // With `may_use_reserve`: nodes without a reserve are used like `slow_nodes`, and after those.
  bool may_use_headroom = false;
};

// Returns 14 distinct storage nodes, spread evenly over racks and weighted by free space. If
// fewer than 14 are writable, draining or down nodes fill the set.
// Errors: kNoSpace if full nodes leave fewer than 14 that are not dead, so that backfill could not
// finish; kUnavailable if the map has fewer than 14
// storage nodes.
Result<SegmentNodes> choose_segment_nodes(const proto::ClusterMap& map,
                                          const PlacementRequest& request);

// Returns a node for a fragment that must move: one that can receive it, not in `excluded_nodes`,
// preferably not full and in the rack that holds the fewest `member_nodes` (the segment's other
// locations, which are never returned). It is one of a few spares of the members' copyset. Use the
// segment id as `seed` to spread repairs over those. Errors: kUnavailable if there is no such node.
Result<NodeId> choose_relocation_target(const proto::ClusterMap& map,
                                        std::span<const NodeId> member_nodes,
                                        const NodeIdSet& excluded_nodes, uint64_t seed,
                                        RelocationOptions options = {});

// Returns the first of `targets` that can replace `source`, which is one of a segment's
// `member_nodes`: it is no member, is not in `excluded_nodes`, and its rack then holds at most two
// members, or no more than the rack of `source` holds now.
std::optional<NodeId> choose_rebalancing_target(const proto::ClusterMap& map,
                                                std::span<const NodeId> member_nodes,
                                                const NodeIdSet& excluded_nodes,
                                                const proto::NodeRecord& source,
                                                std::span<const proto::NodeRecord* const> targets);

// Returns the most fragments of a segment that one rack should hold: 2, or more if the racks of the
// nodes that are neither dead nor draining do not allow that.
int get_rack_limit(const proto::ClusterMap& map);

// Returns 0 if no rack holds more than `rack_limit` of `member_nodes`. The result decreases with
// each move from such a rack to one that holds at least two fewer.
int compute_rack_excess(const proto::ClusterMap& map, std::span<const NodeId> member_nodes,
                        int rack_limit = kPreferredRackLimit);

}  // namespace quorumfs
