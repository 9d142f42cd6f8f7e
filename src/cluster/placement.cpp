#include "cluster/placement.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <string_view>
#include <tuple>
#include <vector>

#include "cluster/capacity.h"
#include "cluster/map_records.h"

namespace quorumfs {
namespace {

// Bounds on a node's weight relative to the mean, so that a new node does not get every write.
constexpr double kMinRelativeWeight = 0.05;
constexpr double kMaxRelativeWeight = 2;
// Repair chooses among this many nodes per copyset. More would spread it further, and add node
// combinations whose loss destroys data. See journal/decisions/repair-placement.md.
constexpr size_t kSpareCount = 4;

// Best first. A tier is used only after all earlier ones are exhausted.
enum class Tier { kWritable, kDraining, kDown, kUnreachable, kFull };

struct Candidate {
  Tier tier = Tier::kWritable;
  // Orders the nodes of a tier, lowest first.
  int penalty = 0;
  double score = 0;
  bool is_stalled = false;
  const proto::NodeRecord* node = nullptr;

  bool operator<(const Candidate& other) const {
    return std::tie(tier, penalty, score) < std::tie(other.tier, other.penalty, other.score);
  }
};

// The SplitMix64 finalizer. Unlike absl::Hash, it is the same in every process.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

// Orders the nodes of a seed, highest first, if their weights are equal.
uint64_t hash_node(uint64_t seed, NodeId node_id) {
  return mix_bits(mix_bits(seed + 1) ^ mix_bits(node_id));
}

// Returns the copyset that ranks `node_ids` highest. In a cluster of 60 nodes or more, that is
// nearly always the one that they were chosen from, even after some have been replaced.
uint64_t find_copyset(std::span<const NodeId> node_ids) {
  std::pair<uint64_t, uint64_t> best;
  for (uint64_t seed = 0; seed < kCopysetCount; ++seed) {
    uint64_t hash_sum = 0;
    for (const NodeId node_id : node_ids) hash_sum += hash_node(seed, node_id) >> 32;
    best = std::max(best, {hash_sum, seed});
  }
  return best.second;
}

double get_free_bytes(const proto::NodeRecord& node, uint32_t reserve_permille) {
  const double free_percent = std::max(100.0 - node.used_percent() - reserve_permille / 10.0, 0.0);
  return static_cast<double>(node.capacity_bytes()) * free_percent / 100;
}

// Scores the storage nodes by weighted rendezvous hashing: a node has the lowest score with a
// probability proportional to its weight. Nodes with a fourteenth of the total weight come first.
std::vector<Candidate> score_storage_nodes(const proto::ClusterMap& map, uint64_t seed,
                                           uint32_t reserve_permille) {
  std::vector<Candidate> candidates;
  double total_free_bytes = 0;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (!node.has_storage_role()) continue;
    candidates.push_back({.node = &node});
    total_free_bytes += get_free_bytes(node, reserve_permille);
  }
  for (Candidate& candidate : candidates) {
    const double relative_free_space = total_free_bytes > 0
                                           ? get_free_bytes(*candidate.node, reserve_permille) *
                                                 candidates.size() / total_free_bytes
                                           : 1;
    const uint64_t hash = hash_node(seed, candidate.node->node_id());
    const double uniform = std::ldexp(static_cast<double>(hash >> 11) + 1, -53);
    const double weight = std::clamp(relative_free_space, kMinRelativeWeight, kMaxRelativeWeight);
    // Some of this node's space becomes unusable with each stripe that omits it.
    const bool is_required = weight * kShardCount >= static_cast<double>(candidates.size());
    // `used_percent` is rounded, so that can begin one percent earlier than the map shows.
    const double rounding_bytes = static_cast<double>(candidate.node->capacity_bytes()) / 100;
    const bool may_be_required =
        (get_free_bytes(*candidate.node, reserve_permille) + rounding_bytes) * kShardCount >
        total_free_bytes;
    candidate.score = may_be_required ? -uniform : -std::log(uniform) / weight;
    if (is_required) candidate.score = -1 - uniform;
  }
  return candidates;
}

bool is_out_of_service(const proto::NodeRecord& node) {
  return node.is_draining() || node.is_in_maintenance();
}

Tier get_tier(const proto::NodeRecord& node, const PlacementRequest& request) {
  if (request.may_use_reserve ? node.is_reserve_exhausted() && !request.may_use_headroom
                              : node.is_full() || request.full_nodes.contains(node.node_id())) {
    return Tier::kFull;
  }
  if (node.state() == proto::NODE_STATE_DEAD ||
      request.unreachable_nodes.contains(node.node_id())) {
    return Tier::kUnreachable;
  }
  if (node.state() != proto::NODE_STATE_UP) return Tier::kDown;
  return is_out_of_service(node) ? Tier::kDraining : Tier::kWritable;
}

// Without a full node, SpaceLimits::max_node_bytes bounds what absent nodes miss.
void mark_overcommitted_nodes(const proto::ClusterMap& map, const PlacementRequest& request,
                              std::vector<Candidate>& candidates) {
  int present_count = 0;
  bool has_full_node = false;
  for (const Candidate& candidate : candidates) {
    present_count += candidate.tier < Tier::kDown ? 1 : 0;
    has_full_node |=
        candidate.tier == Tier::kFull && candidate.node->state() != proto::NODE_STATE_DEAD;
  }
  if (present_count >= kShardCount || !has_full_node) return;
  const std::vector<NodeId> node_ids = list_overcommitted_nodes(
      map, [&](NodeId node_id) { return request.unreachable_nodes.contains(node_id); });
  for (Candidate& candidate : candidates) {
    if (std::ranges::count(node_ids, candidate.node->node_id()) > 0) candidate.tier = Tier::kFull;
  }
}

// Counts fragments per rack. A node without a label is alone in its rack.
class RackCounter {
 public:
  void add_node(const proto::NodeRecord& node) {
    if (!node.rack().empty()) ++counts_[node.rack()];
  }
  int get_count(const proto::NodeRecord& node) const {
    const auto found = counts_.find(node.rack());
    return found == counts_.end() ? 0 : found->second;
  }

 private:
  absl::flat_hash_map<std::string_view, int> counts_;
};

// Keeps the kSpareCount of `candidates` that `copyset` ranks highest, in their present order.
void keep_spares(const proto::ClusterMap& map, uint64_t copyset,
                 std::vector<Candidate>& candidates) {
  NodeIdSet other_ids;
  for (const Candidate& candidate : candidates) other_ids.insert(candidate.node->node_id());
  std::vector<Candidate> ranking = score_storage_nodes(map, copyset, /*reserve_permille=*/0);
  std::sort(ranking.begin(), ranking.end());
  for (auto next = ranking.begin(); other_ids.size() + kSpareCount > candidates.size(); ++next) {
    other_ids.erase(next->node->node_id());
  }
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return other_ids.contains(candidate.node->node_id());
  });
}

struct Selection {
  SegmentNodes nodes;
  // The members that are expected to answer in time.
  int timely_count = 0;
};

// Takes the best node of the best tier in a rack below the limit, or else in the emptiest rack, 14
// times. Racks are filled up to `stall_rack_limit` before a stalled node is taken.
Selection select_members(std::vector<Candidate> sorted_candidates, int stall_rack_limit) {
  Selection selection;
  RackCounter racks;
  for (NodeId& node_id : selection.nodes) {
    const auto best =
        std::ranges::min_element(sorted_candidates, {}, [&](const Candidate& candidate) {
          return std::pair(candidate.tier,
                           std::max({racks.get_count(*candidate.node) + 1, kPreferredRackLimit,
                                     candidate.is_stalled ? stall_rack_limit : 0}));
        });
    node_id = best->node->node_id();
    selection.timely_count += best->tier < Tier::kDown && !best->is_stalled;
    racks.add_node(*best->node);
    sorted_candidates.erase(best);
  }
  return selection;
}

}  // namespace

bool is_node_in_service(const proto::NodeRecord& node) {
  return node.has_storage_role() && node.state() == proto::NODE_STATE_UP &&
         !is_out_of_service(node);
}

bool is_node_writable(const proto::NodeRecord& node, bool may_use_reserve) {
  return is_node_in_service(node) &&
         !(may_use_reserve ? node.is_reserve_exhausted() : node.is_full());
}

bool can_receive_fragment(const proto::NodeRecord& node, RelocationOptions options) {
  return node.has_storage_role() && node.state() == proto::NODE_STATE_UP &&
         (options.may_be_draining || !is_out_of_service(node)) &&
         (options.is_backfill || !node.is_repair_space_exhausted()) && !node.is_reserve_exhausted();
}

uint64_t get_segment_byte_limit(const proto::ClusterMap& map) {
  // The default reserve is 5%.
  constexpr uint64_t kCompactionCapacityPercent = 4;
  constexpr uint64_t kMinConcurrentCompactionCount = 4;
  constexpr uint64_t kMinLimit = 128 << 10;
  std::vector<uint64_t> capacities;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (node.capacity_bytes() > 0) capacities.push_back(node.capacity_bytes());
  }
  const uint64_t node_count = capacities.size();
  if (node_count == 0) return kMaxFragmentLength * kDataShardCount;
  // Every segment has a fragment on a node that is no larger than the 14th largest.
  const auto needed =
      capacities.begin() + std::min<ptrdiff_t>(std::ssize(capacities), kShardCount) - 1;
  std::ranges::nth_element(capacities, needed, std::greater());
  const uint64_t capacity_bytes =
      std::min(*needed, std::reduce(capacities.begin(), capacities.end()) / node_count);
  // The partitions whose compaction writes to one node, on average.
  const uint64_t concurrent_count = std::max(
      kMinConcurrentCompactionCount, uint64_t{map.partition_count()} * kShardCount / node_count);
  const uint64_t fragment_bytes =
      capacity_bytes * kCompactionCapacityPercent / 100 / concurrent_count;
  return std::max(kMinLimit, fragment_bytes * kDataShardCount);
}

Result<SegmentNodes> choose_segment_nodes(const proto::ClusterMap& map,
                                          const PlacementRequest& request) {
  std::vector<Candidate> candidates = score_storage_nodes(
      map, request.seed % kCopysetCount,
      request.may_use_reserve ? 0 : map.space_limits().repair_reserve_permille());
  if (candidates.size() < kShardCount) {
    return make_error(ErrorCode::kUnavailable, "the cluster has {} storage nodes; {} are required",
                      candidates.size(), kShardCount);
  }
  for (Candidate& candidate : candidates) {
    const NodeId node_id = candidate.node->node_id();
    candidate.tier = get_tier(*candidate.node, request);
    candidate.is_stalled = request.stalled_nodes.contains(node_id);
    candidate.penalty = (request.slow_nodes.contains(node_id) ? 2 : 0) +
                        (request.overlapping_nodes.contains(node_id) ? 1 : 0);
    if (request.may_use_headroom && candidate.node->is_reserve_exhausted()) candidate.penalty += 4;
  }
  if (!request.may_use_reserve) mark_overcommitted_nodes(map, request, candidates);
  std::sort(candidates.begin(), candidates.end());
  int live_count = 0;
  int full_count = 0;
  for (const Candidate& candidate : candidates) {
    if (candidate.node->state() == proto::NODE_STATE_DEAD) continue;
    ++live_count;
    full_count += candidate.tier == Tier::kFull ? 1 : 0;
  }
  if (full_count > 0 && live_count - full_count < kShardCount) {
    return make_error(ErrorCode::kNoSpace,
                      "{} of {} storage nodes are full; a write needs space on {}", full_count,
                      live_count, kShardCount);
  }

  for (int rack_limit = kPreferredRackLimit;
       rack_limit < kShardCount && !request.stalled_nodes.empty(); ++rack_limit) {
    const Selection selection = select_members(candidates, rack_limit);
    if (selection.timely_count >= kWriteQuorum) return selection.nodes;
  }
  return select_members(std::move(candidates), kPreferredRackLimit).nodes;
}

Result<NodeId> choose_relocation_target(const proto::ClusterMap& map,
                                        std::span<const NodeId> member_nodes,
                                        const NodeIdSet& excluded_nodes, uint64_t seed,
                                        RelocationOptions options) {
  RackCounter racks;
  std::vector<Candidate> candidates;
  for (const Candidate& candidate : score_storage_nodes(map, seed, /*reserve_permille=*/0)) {
    const proto::NodeRecord& node = *candidate.node;
    if (std::ranges::count(member_nodes, node.node_id()) > 0) {
      if (node.state() != proto::NODE_STATE_DEAD && !node.is_draining()) racks.add_node(node);
    } else if (can_receive_fragment(node, options) && !excluded_nodes.contains(node.node_id())) {
      candidates.push_back(candidate);
    }
  }
  if (candidates.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "no storage node is up outside the segment's {} members and {} exclusions",
                      member_nodes.size(), excluded_nodes.size());
  }
  for (Candidate& candidate : candidates) {
    candidate.tier = candidate.node->is_full() ? Tier::kFull : Tier::kWritable;
    candidate.penalty = std::max(racks.get_count(*candidate.node), kPreferredRackLimit - 1);
  }
  std::sort(candidates.begin(), candidates.end());
  std::erase_if(candidates, [best = candidates.front()](const Candidate& candidate) {
    return candidate.tier != best.tier || candidate.penalty != best.penalty;
  });
  if (candidates.size() > kSpareCount) keep_spares(map, find_copyset(member_nodes), candidates);
  return candidates.front().node->node_id();
}

std::optional<NodeId> choose_rebalancing_target(const proto::ClusterMap& map,
                                                std::span<const NodeId> member_nodes,
                                                const NodeIdSet& excluded_nodes,
                                                const proto::NodeRecord& source,
                                                std::span<const proto::NodeRecord* const> targets) {
  RackCounter racks;
  for (const NodeId node_id : member_nodes) {
    const proto::NodeRecord* node = find_node_record(map, node_id);
    if (node != nullptr && node_id != source.node_id()) racks.add_node(*node);
  }
  const int max_other_count = std::max(racks.get_count(source), kPreferredRackLimit - 1);
  for (const proto::NodeRecord* target : targets) {
    if (std::ranges::count(member_nodes, target->node_id()) == 0 &&
        !excluded_nodes.contains(target->node_id()) &&
        racks.get_count(*target) <= max_other_count) {
      return target->node_id();
    }
  }
  return std::nullopt;
}

int get_rack_limit(const proto::ClusterMap& map) {
  // For each node, the limit that its use requires if the earlier ones of its rack are used.
  std::vector<int> required_limits;
  RackCounter racks;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (!is_capacity_counted(node)) continue;
    racks.add_node(node);
    required_limits.push_back(racks.get_count(node));
  }
  if (required_limits.size() < kShardCount) return kShardCount;
  std::ranges::sort(required_limits);
  return std::max(required_limits[kShardCount - 1], kPreferredRackLimit);
}

int compute_rack_excess(const proto::ClusterMap& map, std::span<const NodeId> member_nodes,
                        int rack_limit) {
  int excess = 0;
  RackCounter racks;
  for (const NodeId node_id : member_nodes) {
    const proto::NodeRecord* node = find_node_record(map, node_id);
    if (node == nullptr) continue;
    racks.add_node(*node);
    excess += std::max(racks.get_count(*node) - rack_limit, 0);
  }
  return excess;
}

}  // namespace quorumfs
