#include "controller/space_planning.h"

#include <algorithm>

#include "cluster/capacity.h"
#include "common/saturating_arithmetic.h"
#include "common/stripe_geometry.h"

namespace quorumfs {
namespace {

// A repair that exceeds the reserve must leave this share of the capacity to clients.
constexpr uint64_t kClientHeadroomPercent = 2;
constexpr uint32_t kReserveHysteresisPermille = 1;
constexpr uint64_t kByteLimitHysteresisDivisor = 100;

// Sums over a set of nodes.
struct UsageSum {
  void add_node(const NodeUsage& node) {
    if (!node.record->is_draining()) {
      usable_bytes.push_back(node.usable_bytes);
      nominal_bytes.push_back(include_failed_disks(*node.record, node.usable_bytes));
    }
    used_bytes += node.used_bytes;
    missing_bytes += node.missing_bytes;
  }
  // Returns the fragment bytes of the stripes that fit.
  uint64_t compute_capacity() const { return compute_shard_capacity(usable_bytes) * kShardCount; }

  std::vector<uint64_t> usable_bytes;
  // Like `usable_bytes`, but with failed disks.
  std::vector<uint64_t> nominal_bytes;
  uint64_t used_bytes = 0;
  uint64_t missing_bytes = 0;
};

// Returns the lowest reserve with which clients can write at most `max_bytes` of fragments.
uint32_t find_reserve_permille(const std::vector<NodeUsage>& nodes, proto::SpaceLimits limits,
                               uint64_t max_bytes) {
  uint32_t low_permille = 0;
  uint32_t high_permille = 1000;
  while (low_permille < high_permille) {
    limits.set_repair_reserve_permille((low_permille + high_permille) / 2);
    std::vector<uint64_t> available_bytes;
    for (const NodeUsage& node : nodes) {
      if (!is_capacity_counted(*node.record)) continue;
      available_bytes.push_back(
          subtract_saturating(get_client_byte_limit(limits, node.usable_bytes), node.used_bytes));
    }
    if (compute_shard_capacity(std::move(available_bytes)) * kShardCount <= max_bytes) {
      high_permille = limits.repair_reserve_permille();
    } else {
      low_permille = limits.repair_reserve_permille() + 1;
    }
  }
  return low_permille;
}

}  // namespace

proto::SpaceLimits plan_space_limits(const ClusterUsage& usage, const proto::SpaceLimits& current) {
  UsageSum all;
  UsageSum up;
  UsageSum live;
  UsageSum dead;
  for (const NodeUsage& node : usage.nodes) {
    all.add_node(node);
    if (node.record->state() == proto::NODE_STATE_UP) up.add_node(node);
    (node.record->state() == proto::NODE_STATE_DEAD ? dead : live).add_node(node);
  }
  if (all.usable_bytes.size() < kShardCount) return current;

  // Dead nodes and failed disks count, so their repair consumes the reserve, not the clients'
  // space.
  proto::SpaceLimits limits = current;
  const uint64_t protected_shard_bytes = std::min(compute_protected_capacity(all.nominal_bytes),
                                                  compute_shard_capacity(all.usable_bytes));
  const auto [low_bytes, high_bytes] =
      std::minmax({protected_shard_bytes, current.max_node_bytes()});
  if (high_bytes - low_bytes > high_bytes / kByteLimitHysteresisDivisor) {
    limits.set_max_node_bytes(protected_shard_bytes);
  }

  const uint64_t committed_bytes = live.used_bytes + live.missing_bytes + usage.removed_bytes;
  const uint64_t total_bytes = committed_bytes + dead.missing_bytes;
  const bool does_repair_fit =
      total_bytes <= up.compute_capacity() / 100 * (100 - kClientHeadroomPercent);
  limits.set_is_repair_deferred(
      all.usable_bytes.size() - up.usable_bytes.size() > kReservedNodeCount &&
      (!does_repair_fit || (!usage.is_complete && current.is_repair_deferred())));

  const uint64_t protected_bytes = protected_shard_bytes * kShardCount;
  const auto base_permille = static_cast<uint32_t>((all.compute_capacity() - protected_bytes) /
                                                   (all.compute_capacity() / 1000 + 1));
  uint64_t writable_bytes = subtract_saturating(protected_bytes, total_bytes);
  if (live.usable_bytes.size() >= kShardCount) {
    uint64_t repair_bytes = dead.missing_bytes;
    if (limits.is_repair_deferred()) {
      // The part of the reserve that is on live nodes stays available for urgent repair.
      const uint64_t reserve_bytes = live.compute_capacity() / 1000 * base_permille;
      const uint64_t repaired_bytes = subtract_saturating(dead.used_bytes, dead.missing_bytes);
      repair_bytes = std::min(repair_bytes, subtract_saturating(reserve_bytes, repaired_bytes));
    }
    writable_bytes = std::min(writable_bytes, subtract_saturating(live.compute_capacity(),
                                                                  committed_bytes + repair_bytes));
  }

  uint32_t permille = find_reserve_permille(usage.nodes, limits, writable_bytes);
  // Otherwise clients could take what rebalancing frees before the next heartbeat.
  if (writable_bytes == 0) permille = std::max(permille, base_permille);
  const uint32_t current_permille = current.repair_reserve_permille();
  if (permille > current_permille ||
      (usage.is_complete && permille + kReserveHysteresisPermille < current_permille)) {
    limits.set_repair_reserve_permille(permille);
  }
  return limits;
}

}  // namespace quorumfs
