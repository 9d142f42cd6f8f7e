#include "maintenance/rebalancing/rebalancer.h"

#include <random>

#include "cluster/capacity.h"
#include "cluster/placement.h"
#include "io/runtime/concurrent_loop.h"

namespace quorumfs {

namespace {
// A round reads at most the product of these two in segment records.
constexpr size_t kMaxSourcesPerRound = 32;
constexpr size_t kSegmentPageLength = 32;
constexpr Duration kPollInterval = 50ms;
// A slower move continues, and holds up the next round like a repair.
constexpr Duration kMoveTimeout = 1min;
}  // namespace

Rebalancer::Rebalancer(const LeaderContext& context, SegmentMonitor& monitor,
                       const FragmentSweeper& sweeper)
    : context_(context),
      monitor_(monitor),
      sweeper_(sweeper),
      moved_bytes_(context.runtime.get_metrics().get_counter(
          "rebalanced_bytes_total", "Fragment bytes that were moved to emptier nodes")),
      tasks_(context.runtime) {
  if (context.options.is_backfill_enabled && context.options.is_relocation_enabled) {
    tasks_.spawn(rebalance_periodically());
  }
}

Task<void> Rebalancer::rebalance_periodically() {
  Runtime& runtime = context_.runtime;
  TokenBucket byte_limiter(static_cast<double>(context_.options.compaction_bytes_per_second),
                           /*max_token_count=*/0);
  while (true) {
    const TimePoint start_time = runtime.get_time();
    const std::vector<Move> moves = co_await plan_round();
    uint64_t round_bytes = 0;
    co_await run_concurrently(moves.size(), [&](size_t index) -> Task<void> {
      if (co_await run_move(moves[index])) round_bytes += moves[index].fragment_bytes;
    });
    moved_bytes_.Increment(static_cast<double>(round_bytes));
    // The rate grows with the cluster, so that the load on one node does not depend on its size.
    const uint64_t node_count =
        std::ranges::count_if(context_.view.get_map()->nodes(), is_capacity_counted);
    const uint64_t rate_factor = std::max<uint64_t>(node_count / kShardCount, 1);
    byte_limiter.reserve_tokens(
        start_time, static_cast<double>(round_bytes) / static_cast<double>(rate_factor));
    const TimePoint now = runtime.get_time();
    co_await runtime.sleep_until(round_bytes == 0 ? now + context_.options.check_interval
                                                  : byte_limiter.get_available_time(now));
  }
}

bool Rebalancer::has_payable_repair() const {
  return std::ranges::any_of(monitor_.get_tracked_segments(), [](const auto& entry) {
    const SegmentHealth& health = entry.second.health;
    return health.is_sealed &&
           std::ranges::any_of(health.incomplete_fragments,
                               [](const auto& fragment) { return fragment.second.is_payable; });
  });
}

Task<std::vector<Rebalancer::Move>> Rebalancer::plan_round() {
  const std::shared_ptr<const proto::ClusterMap> map = context_.view.get_map();
  UnbalancedNodes nodes = find_unbalanced_nodes(*map);
  std::vector<Move> moves;
  if (nodes.sources.empty()) cursors_.clear();
  if (nodes.sources.empty() || has_payable_repair()) co_return moves;

  // Otherwise all partitions would choose the same nodes.
  std::mt19937_64 random_engine(context_.runtime.get_random_below(UINT64_MAX));
  std::ranges::shuffle(nodes.sources, random_engine);
  std::ranges::shuffle(nodes.targets, random_engine);
  nodes.sources.resize(std::min(nodes.sources.size(), kMaxSourcesPerRound));
  std::ranges::sort(nodes.sources, std::greater(), &proto::NodeRecord::used_percent);
  for (const proto::NodeRecord* source : nodes.sources) {
    if (std::optional<Move> move = find_move(*map, *source, nodes.targets, moves)) {
      std::erase_if(nodes.targets,
                    [&](const auto* node) { return node->node_id() == move->target.node_id(); });
      moves.push_back(std::move(*move));
    }
    co_await context_.runtime.yield();
  }
  co_return moves;
}

std::optional<Rebalancer::Move> Rebalancer::find_move(const proto::ClusterMap& map,
                                                      const proto::NodeRecord& source,
                                                      std::vector<const proto::NodeRecord*> targets,
                                                      const std::vector<Move>& planned_moves) {
  std::erase_if(targets, [&](const auto* target) { return !has_usage_gap(source, *target); });
  if (targets.empty()) return std::nullopt;
  const NodeId source_id = source.node_id();
  SegmentId& cursor = cursors_[source_id];
  const std::vector<SegmentId> segment_ids =
      context_.table.list_node_segments(source_id, cursor, kSegmentPageLength);
  for (const SegmentId segment_id : segment_ids) {
    cursor = segment_id + 1;
    if (monitor_.get_tracked_segments().contains(segment_id) ||
        std::ranges::count(planned_moves, segment_id, &Move::segment_id) > 0) {
      continue;
    }
    const std::optional<proto::SegmentRecord> record = context_.table.find_segment(segment_id);
    if (!record || is_segment_pending(*record)) continue;
    uint32_t shard_index = 0;
    std::vector<NodeId> member_nodes;
    for (const proto::FragmentLocation& location : record->layout().locations()) {
      member_nodes.push_back(location.node_id());
      if (location.node_id() == source_id) shard_index = location.shard_index();
    }
    if (!std::ranges::all_of(member_nodes,
                             std::bind_front(&LeaderContext::is_node_up, &context_))) {
      continue;
    }
    // A fragment never returns to a node that it has left, so it cannot oscillate.
    NodeIdSet retired_nodes;
    for (const proto::FragmentLocation& location : record->retired_locations()) {
      if (location.shard_index() == shard_index) retired_nodes.insert(location.node_id());
    }
    const uint64_t fragment_bytes = get_stored_bytes(*record) / kDataShardCount;
    const std::optional<NodeId> target_id =
        choose_rebalancing_target(map, member_nodes, retired_nodes, source, targets);
    if (target_id && fragment_bytes > 0) {
      return Move{segment_id, source_id, make_location(shard_index, *target_id), fragment_bytes};
    }
  }
  if (segment_ids.size() < kSegmentPageLength) cursor = 0;
  return std::nullopt;
}

Task<bool> Rebalancer::run_move(const Move& move) {
  // The map lags behind the moves of all partitions.
  const Result<proto::NodeStatus> source = co_await context_.fetch_node_status(move.source_id);
  const Result<proto::NodeStatus> target =
      co_await context_.fetch_node_status(move.target.node_id());
  if (!source || !target || !is_move_beneficial(*source, *target, move.fragment_bytes) ||
      monitor_.get_tracked_segments().contains(move.segment_id)) {
    co_return false;
  }
  monitor_.request_move(move.segment_id, move.target);
  const Deadline deadline = context_.runtime.get_time() + kMoveTimeout;
  // Until the source has deleted the fragment, its usage would justify too many further moves.
  while ((monitor_.get_tracked_segments().contains(move.segment_id) ||
          sweeper_.has_pending_deletions(move.source_id)) &&
         context_.runtime.get_time() < deadline) {
    co_await context_.runtime.sleep_for(kPollInterval);
  }
  const std::optional<proto::SegmentRecord> record = context_.table.find_segment(move.segment_id);
  if (!record) co_return false;
  co_return get_primary_node(record->layout(), move.target.shard_index()) == move.target.node_id();
}

}  // namespace quorumfs
