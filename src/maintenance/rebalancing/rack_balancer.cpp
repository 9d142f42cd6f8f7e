#include "maintenance/rebalancing/rack_balancer.h"

#include "metadata/segments/segment_layout.h"
#include "storage/batches.h"

namespace quorumfs {
namespace {

constexpr size_t kMaxMoveCount = 32;
// Bound the time for which the event loop is blocked.
constexpr size_t kClassificationBatchSize = 256;
constexpr size_t kMaxExaminedCount = 32;
constexpr Duration kMovePollInterval = 200ms;

SegmentNodes get_primary_nodes(const proto::SegmentRecord& record) {
  SegmentNodes nodes;
  for (uint32_t i = 0; i < kShardCount; ++i) nodes[i] = get_primary_node(record.layout(), i);
  return nodes;
}

// A writer keeps using the first locations, and leaves such a segment by itself if it can.
bool is_idle_and_complete(const SegmentHealth& health) {
  return health.has_been_checked && health.incomplete_fragments.empty() && !health.move_target &&
         health.observed_ranges == health.settled_ranges;
}

}  // namespace

RackBalancer::RackBalancer(const LeaderContext& context, SegmentMonitor& monitor)
    : context_(context), monitor_(monitor), tasks_(context.runtime) {
  monitor_.set_check_observer(std::bind_front(&RackBalancer::classify_segment, this));
  tasks_.spawn(balance_periodically());
}

RackBalancer::~RackBalancer() { monitor_.set_check_observer(nullptr); }

void RackBalancer::classify_segment(SegmentId segment_id) {
  const auto record = racks_.empty() ? std::nullopt : context_.table.find_segment(segment_id);
  if (record &&
      compute_rack_excess(*context_.view.get_map(), get_primary_nodes(*record), rack_limit_) > 0) {
    misplaced_segments_.insert(segment_id);
  } else {
    misplaced_segments_.erase(segment_id);
  }
}

Task<void> RackBalancer::follow_rack_changes() {
  std::map<NodeId, std::string> racks;
  for (const proto::NodeRecord& node : context_.view.get_map()->nodes()) {
    if (!node.rack().empty()) racks[node.node_id()] = node.rack();
  }
  const int rack_limit = get_rack_limit(*context_.view.get_map());
  if (racks == racks_ && rack_limit == rack_limit_) co_return;
  racks_ = std::move(racks);
  rack_limit_ = rack_limit;
  if (racks_.empty()) co_return misplaced_segments_.clear();
  const std::vector<SegmentId> segment_ids = co_await context_.list_all_segments(
      std::bind_front(&SegmentTable::list_segments, &context_.table));
  for (const auto& batch : split_into_batches(segment_ids, kClassificationBatchSize)) {
    for (const SegmentId segment_id : batch) classify_segment(segment_id);
    co_await context_.runtime.yield();
  }
}

Task<void> RackBalancer::balance_periodically() {
  const MaintenanceOptions& options = context_.options;
  while (true) {
    co_await follow_rack_changes();
    const bool is_moving =
        options.is_backfill_enabled && options.is_relocation_enabled && request_moves();
    co_await context_.runtime.sleep_for(is_moving ? kMovePollInterval : options.check_interval);
  }
}

bool RackBalancer::request_moves() {
  const auto& tracked_segments = monitor_.get_tracked_segments();
  std::erase_if(moving_segments_, [&](SegmentId segment_id) {
    const auto tracked = tracked_segments.find(segment_id);
    return tracked == tracked_segments.end() || !tracked->second.health.move_target;
  });
  for (size_t i = 0; i < kMaxExaminedCount && moving_segments_.size() < kMaxMoveCount; ++i) {
    const auto next = misplaced_segments_.upper_bound(cursor_);
    cursor_ = next == misplaced_segments_.end() ? 0 : *next;
    if (cursor_ == 0) break;
    const auto record = context_.table.find_segment(cursor_);
    const auto tracked = tracked_segments.find(cursor_);
    if (!record) {
      misplaced_segments_.erase(cursor_);
    } else if (tracked == tracked_segments.end() || is_idle_and_complete(tracked->second.health)) {
      if (const std::optional<proto::FragmentLocation> target = find_move(*record)) {
        monitor_.request_move(cursor_, *target);
        moving_segments_.insert(cursor_);
      }
    }
  }
  return !moving_segments_.empty();
}

std::optional<proto::FragmentLocation> RackBalancer::find_move(
    const proto::SegmentRecord& record) const {
  const proto::ClusterMap& map = *context_.view.get_map();
  const SegmentNodes nodes = get_primary_nodes(record);
  if (!std::ranges::all_of(nodes, std::bind_front(&LeaderContext::is_node_up, &context_))) {
    return std::nullopt;
  }
  int lowest_excess = compute_rack_excess(map, nodes, rack_limit_);
  std::optional<proto::FragmentLocation> best_target;
  for (uint32_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
    SegmentNodes new_nodes = nodes;
    new_nodes[shard_index] = 0;
    if (compute_rack_excess(map, new_nodes, rack_limit_) >= lowest_excess) continue;
    NodeIdSet excluded_nodes{nodes[shard_index]};
    for (const proto::NodeRecord& node : map.nodes()) {
      if (node.is_full() ||
          !is_location_allowed(record, make_location(shard_index, node.node_id()))) {
        excluded_nodes.insert(node.node_id());
      }
    }
    const Result<NodeId> node_id =
        choose_relocation_target(map, new_nodes, excluded_nodes, record.layout().segment_id());
    if (!node_id) continue;
    new_nodes[shard_index] = *node_id;
    if (const int excess = compute_rack_excess(map, new_nodes, rack_limit_);
        excess < lowest_excess) {
      lowest_excess = excess;
      best_target = make_location(shard_index, *node_id);
    }
  }
  return best_target;
}

}  // namespace quorumfs
