#include "maintenance/rebalancing/rack_balancer.h"

#include "metadata/segments/segment_layout.h"
#include "metadata/segments/segment_service.h"
#include "storage/batches.h"

namespace quorumfs {
namespace {

constexpr Feature kMisplacedSegmentIndexFeature{"the index of misplaced segments", 2};
constexpr size_t kMaxMoveCount = 32;
// Bound the time for which the event loop is blocked.
constexpr size_t kClassificationBatchSize = 256;
constexpr size_t kMaxExaminedCount = 32;
constexpr Duration kMovePollInterval = 200ms;

// Returns 0 if no node has a label.
int get_labelled_rack_limit(const proto::ClusterMap& map) {
  const bool has_labels =
      std::ranges::any_of(map.nodes(), [](const auto& node) { return !node.rack().empty(); });
  return has_labels ? get_rack_limit(map) : 0;
}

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
    : context_(context),
      monitor_(monitor),
      rack_limit_(get_labelled_rack_limit(*context.view.get_map())),
      indexed_rack_limit_(static_cast<int>(context.table.get_header().indexed_rack_limit())),
      tasks_(context.runtime) {
  monitor_.set_check_observer(std::bind_front(&RackBalancer::handle_check, this));
  tasks_.spawn(balance_periodically());
}

RackBalancer::~RackBalancer() { monitor_.set_check_observer(nullptr); }

std::vector<proto::SegmentUpdate> RackBalancer::classify_segments(
    std::span<const SegmentId> segment_ids) {
  std::vector<proto::SegmentUpdate> updates;
  for (const SegmentId segment_id : segment_ids) {
    const auto record = rack_limit_ == 0 ? std::nullopt : context_.table.find_segment(segment_id);
    const bool is_misplaced =
        record &&
        compute_rack_excess(*context_.view.get_map(), get_primary_nodes(*record), rack_limit_) > 0;
    if (is_misplaced) {
      misplaced_segments_.insert(segment_id);
    } else {
      misplaced_segments_.erase(segment_id);
    }
    if (is_misplaced != context_.table.is_segment_misplaced(segment_id)) {
      updates.emplace_back(make_segment_update(segment_id)).set_set_misplaced(is_misplaced);
    }
  }
  return updates;
}

// The update precedes the check's seal in the log. If it fails, a later check repeats it.
void RackBalancer::handle_check(SegmentId segment_id) {
  if (rack_limit_ == 0) return;
  std::vector<proto::SegmentUpdate> updates = classify_segments({&segment_id, 1});
  if (updates.empty()) return;
  tasks_.spawn([](Task<Result<void>> task) -> Task<void> {
    std::ignore = co_await task;
  }(store_updates(std::move(updates))));
}

Task<Result<void>> RackBalancer::store_updates(std::vector<proto::SegmentUpdate> updates) {
  if (!context_.partition.get_tables().has_feature(kMisplacedSegmentIndexFeature)) co_return {};
  co_return co_await context_.propose_updates(std::move(updates));
}

Task<Result<void>> RackBalancer::follow_rack_changes() {
  rack_limit_ = get_labelled_rack_limit(*context_.view.get_map());
  if (rack_limit_ == 0 && indexed_rack_limit_ == 0) co_return {};
  const bool is_index_stored =
      context_.partition.get_tables().has_feature(kMisplacedSegmentIndexFeature);
  std::map<NodeId, std::string> changed_racks;
  uint64_t changed_fragment_count = 0;
  for (const auto& [node_id, node] : context_.table.get_nodes()) {
    const proto::NodeRecord* record = context_.view.find_node(node_id);
    const std::string rack = record != nullptr ? record->rack() : "";
    if (rack == indexed_racks_[node_id]) continue;
    changed_racks[node_id] = rack;
    changed_fragment_count += node.fragment_count();
  }
  if (changed_racks.empty() && rack_limit_ == indexed_rack_limit_) co_return {};

  std::vector<SegmentId> segment_ids(misplaced_segments_.begin(), misplaced_segments_.end());
  if (indexed_rack_limit_ == 0 || rack_limit_ < indexed_rack_limit_ ||
      changed_fragment_count > context_.table.get_header().segment_count()) {
    segment_ids = co_await context_.list_all_segments(
        std::bind_front(&SegmentTable::list_segments, &context_.table));
  } else {
    for (const auto& [node_id, rack] : changed_racks) {
      std::ranges::copy(co_await context_.list_node_segments(node_id),
                        std::back_inserter(segment_ids));
    }
  }
  for (const auto& batch : split_into_batches(segment_ids, kClassificationBatchSize)) {
    QFS_CO_RETURN_IF_ERROR(co_await store_updates(classify_segments(batch)));
    co_await context_.wait_for_scan_turn();
  }

  std::vector<proto::SegmentUpdate> updates;
  for (const auto& [node_id, rack] : changed_racks) {
    proto::SegmentUpdate::IndexedRack& indexed = *updates.emplace_back().mutable_set_indexed_rack();
    indexed.set_node_id(node_id);
    indexed.set_rack(rack);
  }
  updates.emplace_back().set_set_indexed_rack_limit(rack_limit_);
  if (is_index_stored) QFS_CO_RETURN_IF_ERROR(co_await store_updates(std::move(updates)));
  for (auto& [node_id, rack] : changed_racks) indexed_racks_[node_id] = std::move(rack);
  indexed_rack_limit_ = rack_limit_;
  co_return {};
}

Task<void> RackBalancer::balance_periodically() {
  const MaintenanceOptions& options = context_.options;
  for (const auto& [node_id, node] : context_.table.get_nodes()) {
    indexed_racks_[node_id] = node.indexed_rack();
  }
  const std::vector<SegmentId> segment_ids = co_await context_.list_all_segments(
      std::bind_front(&SegmentTable::list_misplaced_segments, &context_.table));
  misplaced_segments_.insert(segment_ids.begin(), segment_ids.end());
  while (true) {
    // The next iteration repeats a classification that was not stored.
    std::ignore = co_await follow_rack_changes();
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
