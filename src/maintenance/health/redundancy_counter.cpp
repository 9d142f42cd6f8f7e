#include "maintenance/health/redundancy_counter.h"

#include <numeric>

#include "maintenance/health/missing_data.h"

namespace quorumfs {

namespace {

// Exceeds the time between two requests of a dashboard.
constexpr Duration kDisputeLifetime = 15s;

// Returns the incarnation of `node` according to the requester, or nullopt if it is unreachable.
std::optional<uint64_t> find_observed_incarnation(const proto::GetMaintenanceStatusRequest& request,
                                                  const proto::NodeRecord& node) {
  if (request.incarnations().empty()) return node.incarnation();
  const auto entry = request.incarnations().find(node.node_id());
  return entry == request.incarnations().end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace

Task<void> RedundancyCounter::load_index() {
  if (!select_suspect_nodes()) co_return;
  do {
    co_await context_.wait_for_scan_turn();
  } while (!index_.load_entries());
}

void RedundancyCounter::count_redundancy(const proto::GetMaintenanceStatusRequest& request,
                                         proto::MaintenanceStatus& status) {
  record_disputed_nodes(request);
  const std::optional<std::set<NodeId>> node_ids = select_suspect_nodes();
  if (!node_ids || !index_.load_entries() || !segments_.has_loaded_pending_segments()) {
    return status.set_unchecked_segment_count(context_.table.get_header().segment_count());
  }
  const Suspects suspects = classify_nodes(*node_ids, request);
  const auto& entries = index_.get_entries();
  add_unreachable_fragments(*node_ids, suspects.unreachable, status);

  // Indexed by the number of shards.
  std::array<int64_t, kShardCount + 1> segment_counts{};
  int64_t unchecked_count = 0;
  int64_t unknown_count = 0;
  int unchecked_write_shard_count = kShardCount;
  const auto add_segments = [&](int count, int checked_shard_count, const NodeMask& lost_nodes,
                                bool is_outdated = false) {
    const int shard_count = std::max(0, checked_shard_count - static_cast<int>(lost_nodes.count()));
    segment_counts[shard_count] += count;
    // Only a check measures the unavailable bytes.
    if (is_outdated || (lost_nodes & ~suspects.unreachable).any() ||
        (shard_count < kDataShardCount && checked_shard_count >= kDataShardCount)) {
      unchecked_count += count;
    }
  };
  // A segment that is not tracked is sealed, and had 14 shards on 14 locations at its last check.
  const NodeMask lost_if_untracked = suspects.unreachable | suspects.disputed | suspects.unqueued;
  for (const auto& [segment_id, entry] : entries)
    add_segments(1, kShardCount, entry.nodes & lost_if_untracked);
  for (const auto& [segment_id, segment] : segments_.get_tracked_segments()) {
    NodeMask mask;
    if (const auto entry = entries.find(segment_id); entry != entries.end()) {
      mask = entry->second.nodes;
      add_segments(-1, kShardCount, mask & lost_if_untracked);
    }
    const SegmentHealth& health = segment.health;
    if (!health.is_redundancy_known) {
      ++unknown_count;
    } else if (health.redundancy) {
      const NodeMask lost_nodes = find_lost_nodes(*health.redundancy, mask, suspects);
      add_segments(1, health.redundancy->shard_count, lost_nodes, segment.is_report_outdated);
      if (!health.is_sealed) {
        unchecked_write_shard_count = std::clamp(
            kWriteQuorum - static_cast<int>(lost_nodes.count()), 0, unchecked_write_shard_count);
      }
    } else {
      add_segments(1, kShardCount, mask & (lost_if_untracked | suspects.unverified));
    }
  }

  status.set_unchecked_segment_count(unchecked_count + unknown_count);
  const bool are_failures_known = !request.incarnations().empty() || context_.view.is_confirmed();
  status.set_is_redundancy_known(unknown_count == 0 && are_failures_known);
  status.set_unavailable_segment_count(
      std::reduce(segment_counts.begin(), segment_counts.begin() + kDataShardCount));
  if (!status.is_redundancy_known()) return;
  int lowest_shard_count = 0;
  while (lowest_shard_count < kShardCount && segment_counts[lowest_shard_count] == 0) {
    ++lowest_shard_count;
  }
  status.set_lowest_shard_count(lowest_shard_count);
  status.set_guaranteed_shard_count(std::min(lowest_shard_count, unchecked_write_shard_count));
}

void RedundancyCounter::add_unreachable_fragments(const std::set<NodeId>& node_ids,
                                                  const NodeMask& unreachable_nodes,
                                                  proto::MaintenanceStatus& status) const {
  const auto& tracked_segments = segments_.get_tracked_segments();
  NodeMask sealed_nodes;
  NodeMask unsealed_nodes;
  uint64_t fragment_count = 0;
  for (const auto& [segment_id, entry] : index_.get_entries()) {
    fragment_count += (entry.nodes & unreachable_nodes).count();
    const NodeMask lost_nodes = entry.primary_nodes & unreachable_nodes;
    if (lost_nodes.none()) continue;
    // Those that the segment's check has reported. It omits the ranges that cannot be rebuilt.
    uint64_t counted_bytes = 0;
    MissingData missing{
        .is_sealed = true, .byte_count = entry.sealed_fragment_bytes, .segment_count = 1};
    if (const auto tracked = tracked_segments.find(segment_id); tracked != tracked_segments.end()) {
      const SegmentHealth& health = tracked->second.health;
      missing.is_sealed = health.is_sealed || entry.sealed_fragment_bytes > 0;
      missing.byte_count = std::max(missing.byte_count, health.recoverable_bytes);
      if (!health.move_target) {
        for (const auto& [shard_index, fragment] : health.incomplete_fragments) {
          if ((lost_nodes & index_.get_node_mask(fragment.node_id)).any()) {
            counted_bytes +=
                std::min(missing.byte_count, fragment.debt.get_missing_ranges().get_total_length());
          }
          missing.segment_count = 0;
        }
      }
    }
    if (missing.byte_count == 0) continue;
    (missing.is_sealed ? sealed_nodes : unsealed_nodes) |= lost_nodes;
    missing.byte_count = missing.byte_count * lost_nodes.count() - counted_bytes;
    add_missing_data(missing, status);
  }
  status.set_unreachable_fragment_count(fragment_count);

  const int64_t now_ns = context_.runtime.get_wall_time_ns();
  for (const NodeId node_id : node_ids) {
    const proto::NodeRecord* node = context_.view.find_node(node_id);
    if (node == nullptr || node->failure_time_ns() == 0) continue;
    const Duration age = std::max<int64_t>(0, now_ns - node->failure_time_ns()) * 1ns;
    const NodeMask mask = index_.get_node_mask(node_id);
    if ((mask & sealed_nodes).any()) add_missing_data({.is_sealed = true, .age = age}, status);
    if ((mask & unsealed_nodes).any()) add_missing_data({.is_sealed = false, .age = age}, status);
  }
}

void RedundancyCounter::record_disputed_nodes(const proto::GetMaintenanceStatusRequest& request) {
  const TimePoint now = context_.runtime.get_time();
  std::erase_if(disputed_nodes_, [&](const auto& entry) { return entry.second < now; });
  for (const proto::NodeRecord& node : context_.view.get_map()->nodes()) {
    if (node.has_storage_role() && find_observed_incarnation(request, node) != node.incarnation()) {
      disputed_nodes_[node.node_id()] = now + kDisputeLifetime;
    }
  }
}

std::optional<std::set<NodeId>> RedundancyCounter::select_suspect_nodes() {
  std::set<NodeId> node_ids = nodes_.list_suspect_nodes();
  for (const auto& [node_id, expiry_time] : disputed_nodes_) node_ids.insert(node_id);
  if (node_ids.size() > SuspectNodeIndex::kMaxNodeCount) {
    // A requester that reaches few nodes must not make the gauges unknown.
    disputed_nodes_.clear();
    return std::nullopt;
  }
  index_.select_nodes(node_ids);
  return node_ids;
}

RedundancyCounter::Suspects RedundancyCounter::classify_nodes(
    const std::set<NodeId>& node_ids, const proto::GetMaintenanceStatusRequest& request) const {
  Suspects suspects;
  for (const NodeId node_id : node_ids) {
    const NodeMask mask = index_.get_node_mask(node_id);
    const proto::NodeRecord* node = context_.view.find_node(node_id);
    const std::optional<uint64_t> incarnation =
        context_.is_node_up(node_id) ? find_observed_incarnation(request, *node) : std::nullopt;
    if (!incarnation) {
      suspects.unreachable |= mask;
    } else if (*incarnation != node->incarnation()) {
      suspects.disputed |= mask;
    }
    if (!nodes_.is_node_verified(node_id)) suspects.unverified |= mask;
    if (!nodes_.has_queued_checks(node_id)) suspects.unqueued |= mask;
  }
  return suspects;
}

RedundancyCounter::NodeMask RedundancyCounter::find_lost_nodes(const CheckedRedundancy& redundancy,
                                                               const NodeMask& candidates,
                                                               const Suspects& suspects) const {
  NodeMask lost_nodes;
  if (candidates.none()) return lost_nodes;
  for (const auto& [node_id, incarnation] : redundancy.incarnations) {
    const NodeMask mask = index_.get_node_mask(node_id) & candidates;
    if (mask.none()) continue;
    if ((mask & (suspects.unreachable | suspects.disputed)).any() ||
        context_.view.find_node(node_id)->incarnation() != incarnation) {
      lost_nodes |= mask;
    }
  }
  return lost_nodes;
}

}  // namespace quorumfs
