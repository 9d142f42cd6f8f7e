#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <memory>
#include <vector>

#include "client/data/node_health.h"
#include "common/stripe_geometry.h"

namespace quorumfs {

struct StripeTransfer;

using ShardSet = std::bitset<kShardCount>;

// What a pool of segments and the stripes written to them have in common.
struct WriteClass {
  Lane lane = Lane::kSmallData;
  int required_shard_count = kWriteQuorum;
  bool may_use_reserve = false;
  bool may_use_headroom = false;

  int get_tolerated_loss_count() const { return kShardCount - required_shard_count; }
  // Returns true if a shard for `node` is known to fail.
  bool is_node_lost(const NodeHealth& node) const {
    return node.condition == NodeCondition::kUnreachable ||
           (node.condition == NodeCondition::kFull && !may_use_reserve);
  }
  // Returns true if a shard for `node` is likely to fail or to be late.
  bool is_node_impaired(const NodeHealth& node) const {
    return is_node_lost(node) || node.condition == NodeCondition::kSlow || !node.is_up_in_map;
  }
};

// A segment that this client appends to.
struct OpenSegment {
  SegmentId segment_id = 0;
  std::array<NodeHealth*, kShardCount> members{};
  // Only grows, so no offset is written twice, not even after a failed write.
  uint64_t next_fragment_offset = 0;
  // The transfer that ends at `next_fragment_offset`.
  std::weak_ptr<StripeTransfer> last_transfer;
  // A quorum has waited for impaired members. The pool resets it.
  bool has_overdue_quorum = false;
  // A quorum is long overdue, although most members have answered.
  bool has_expired_quorum = false;
  // That quorum waits for a member that has answered a later probe, and so has a working disk.
  bool has_hung_fragment = false;
  // The other stripes that wait for the same members are hedged too, even beyond the budget.
  bool has_hedged_stripe = false;
  // The members of each rack that has more than 2, if the cluster's racks would allow 2.
  std::vector<ShardSet> oversized_racks;
  // A write has waited in vain for impaired members, to survive the loss of such a rack.
  bool has_rack_wait_expired = false;
  // Set once nothing more may be appended.
  bool is_retired = false;

  // `shards` must be a write quorum.
  bool survives_rack_loss(ShardSet shards) const {
    return std::ranges::all_of(oversized_racks, [&](ShardSet rack) {
      return (shards & ~rack).count() >= kDataShardCount;
    });
  }

  template <typename Predicate>
  ShardSet select_members(Predicate predicate) const {
    ShardSet selected;
    for (int i = 0; i < kShardCount; ++i) selected[i] = predicate(*members[i]);
    return selected;
  }
};

}  // namespace quorumfs
