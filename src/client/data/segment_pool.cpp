#include "client/data/segment_pool.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "cluster/capacity.h"
#include "cluster/map_records.h"

namespace quorumfs {
namespace {

constexpr Duration kIdlePeriod = 1min;
constexpr Duration kMaintenanceInterval = 1s;
// Exceeds the queue of an overloaded leader, which a repeated request would join at its end.
constexpr Duration kOpenTimeout = 6s;
// In a busy cluster every node is slow now and then, and new segments only add load. Slow members
// are therefore replaced once per this interval and once per this many stripes, in short bursts.
constexpr Duration kAvoidanceInterval = 10s;
constexpr double kStripesPerAvoidance = 500;
constexpr int kAvoidanceBurstCount = 2;
// Slower stripes do not count, so that an overload does not raise the budget.
constexpr Duration kMaxUnloadedLatency = 20ms;
// A slow member that delays no quorum is replaced at about this overdue duration. The jitter lets
// clients leave a busy node one by one, until it keeps up.
constexpr Duration kMeanOverdueLimit = 5s;
constexpr int kSlowNodeCost = 1;
constexpr Duration kMinOpenInterval = 5ms;
constexpr Duration kOpenRetryInterval = 100ms;
constexpr Duration kMaxEpochJitter = 5s;
// Writes wait for probes during at most kRefusalDelay in each kRefusalDelayInterval, so that a
// queue of writers is refused in about the time of one.
constexpr Duration kRefusalDelay = 50ms;
constexpr Duration kRefusalDelayInterval = 500ms;
// A pool moves to the next copyset after this much data, so that the readers of one writer's files
// are served by the whole cluster.
constexpr uint64_t kCopysetBytes = 256 << 20;
constexpr uint64_t kFragmentAppendLimit = kMaxFragmentLength - get_shard_length(kMaxStripeLength);

std::vector<ShardSet> find_oversized_racks(const proto::ClusterMap& map,
                                           const SegmentNodes& nodes) {
  absl::flat_hash_map<std::string_view, ShardSet> shards_by_rack;
  for (int i = 0; i < kShardCount; ++i) {
    const proto::NodeRecord* node = find_node_record(map, nodes[i]);
    if (node != nullptr && !node->rack().empty()) shards_by_rack[node->rack()].set(i);
  }
  std::vector<ShardSet> racks;
  for (const auto& [rack, shards] : shards_by_rack) {
    if (shards.count() > kPreferredRackLimit) racks.push_back(shards);
  }
  if (!racks.empty() && get_rack_limit(map) > kPreferredRackLimit) racks.clear();
  return racks;
}

}  // namespace

SegmentPool::SegmentPool(DataPathContext& context, NodeHealthTable& health, LayoutCache& layouts,
                         WriteClass write_class, uint64_t placement_seed)
    : context_(context),
      health_(health),
      layouts_(layouts),
      write_class_(write_class),
      placement_seed_(placement_seed),
      avoidance_limiter_(1 / to_seconds(kAvoidanceInterval), kAvoidanceBurstCount),
      placement_breaker_(kRefusalDelayInterval),
      opened_counter_(context.runtime.get_metrics().get_counter("client_segments_opened_total",
                                                                "Segments that clients opened")),
      tasks_(context.runtime) {}

void SegmentPool::set_lane(Lane lane) {
  if (std::exchange(write_class_.lane, lane) != lane && segment_ != nullptr)
    connections_ = hold_connections(*segment_);
}

void SegmentPool::prepare_for_writes() {
  record_use();
  if (!can_append()) health_.get_change_queue().notify_all();
}

std::shared_ptr<OpenSegment> SegmentPool::find_segment() {
  record_use();
  if (!can_append()) return nullptr;
  if (segment_->next_fragment_offset >= max_fragment_length_ || is_copyset_exhausted())
    health_.get_change_queue().notify_all();
  return segment_;
}

Task<Result<std::shared_ptr<OpenSegment>>> SegmentPool::wait_for_segment(Deadline deadline) {
  Runtime& runtime = context_.runtime;
  bool has_requested_maintenance = false;
  while (true) {
    if (std::shared_ptr<OpenSegment> segment = find_segment()) co_return segment;
    if (!std::exchange(has_requested_maintenance, true)) health_.get_change_queue().notify_all();
    const TimePoint now = runtime.get_time();
    Deadline wait_deadline = deadline;
    if (const Result<SegmentNodes> nodes = choose_nodes(); !nodes) {
      if (!placement_breaker_.is_open(now)) {
        placement_breaker_.record_failure(now);
        health_.expedite_probes();
        context_.cluster_view.request_refresh();
      }
      wait_deadline = std::min(deadline, placement_breaker_.get_failure_time() + kRefusalDelay);
      if (now >= wait_deadline) co_return Failure(nodes.error());
    } else if (now >= deadline) {
      const bool is_overloaded = !open_error_ || open_error_->code == ErrorCode::kOverloaded;
      co_return make_error(is_overloaded ? ErrorCode::kOverloaded : ErrorCode::kUnavailable,
                           "no segment could be opened before the deadline: {}",
                           open_error_ ? format_error(*open_error_) : "no response");
    }
    co_await segments_changed_.wait(wait_deadline);
  }
}

void SegmentPool::record_durable_stripe(Duration latency) {
  if (latency <= kMaxUnloadedLatency) avoidance_limiter_.add_tokens(1 / kStripesPerAvoidance);
}

void SegmentPool::abandon_epoch(Epoch epoch) {
  min_epoch_ = std::max(min_epoch_, epoch + 1);
  health_.get_change_queue().notify_all();
}

void SegmentPool::record_use() {
  last_use_time_ = context_.runtime.get_time();
  if (tasks_.get_task_count() > 0) return;
  // The segments of an earlier epoch may have been closed while the pool was idle.
  min_epoch_ = std::max(min_epoch_, context_.cluster_view.get_map()->epoch());
  if (segment_ != nullptr && can_improve_rack_spread()) segment_->is_retired = true;
  tasks_.spawn(maintain_segment());
}

bool SegmentPool::can_append() const {
  if (segment_ == nullptr || segment_->is_retired ||
      get_segment_epoch(segment_->segment_id) < min_epoch_ ||
      segment_->next_fragment_offset > kFragmentAppendLimit) {
    return false;
  }
  const ShardSet lost_members = segment_->select_members(
      [&](const NodeHealth& node) { return write_class_.is_node_lost(node); });
  return std::cmp_less_equal(lost_members.count(), write_class_.get_tolerated_loss_count());
}

bool SegmentPool::is_rotation_due() {
  Runtime& runtime = context_.runtime;
  const OpenSegment& segment = *segment_;
  const Epoch epoch = get_segment_epoch(segment.segment_id);
  if (epoch < context_.cluster_view.get_map()->epoch() &&
      !std::exchange(has_seen_new_epoch_, true)) {
    const Duration jitter(runtime.get_random_below(kMaxEpochJitter.count()));
    rotation_time_ = std::min(rotation_time_, runtime.get_time() + jitter);
  }
  return segment.is_retired || is_copyset_exhausted() || epoch < min_epoch_ ||
         runtime.get_time() >= rotation_time_ ||
         segment.next_fragment_offset >= max_fragment_length_;
}

bool SegmentPool::is_copyset_exhausted() const {
  return segment_ != nullptr &&
         (copyset_fragment_bytes_ + segment_->next_fragment_offset) * kDataShardCount >=
             kCopysetBytes;
}

bool SegmentPool::has_nearly_full_member() const {
  const OpenSegment& segment = *segment_;
  constexpr uint64_t kMinRemainingFragmentCount = 50;
  return std::ranges::any_of(segment.members, [&](const NodeHealth* node) {
    const proto::NodeRecord* record = context_.cluster_view.find_node(node->peer.node_id);
    return record != nullptr && record->capacity_bytes() > 0 &&
           estimate_available_bytes(*context_.cluster_view.get_map(), *record) <
               kMinRemainingFragmentCount * segment.next_fragment_offset;
  });
}

bool SegmentPool::has_unwritable_member() const {
  return std::ranges::any_of(segment_->members, [this](const NodeHealth* node) {
    return compute_node_cost(*node) > kSlowNodeCost;
  });
}

bool SegmentPool::has_stalled_quorum() const {
  const ShardSet stalled_members =
      segment_->select_members([](const NodeHealth& node) { return node.has_stalled; });
  return std::cmp_greater(stalled_members.count(), write_class_.get_tolerated_loss_count());
}

bool SegmentPool::lacks_fast_spare() const {
  const ShardSet slow_members = segment_->select_members([this](const NodeHealth& node) {
    return health_.get_overdue_duration(node) > NodeHealthTable::kLongOverdueDuration;
  });
  return slow_members.any() &&
         std::cmp_greater_equal(slow_members.count(), write_class_.get_tolerated_loss_count());
}

bool SegmentPool::has_persistently_slow_member() const {
  return std::ranges::any_of(segment_->members, [this](const NodeHealth* node) {
    return health_.get_overdue_duration(*node) > max_overdue_duration_;
  });
}

Result<SegmentNodes> SegmentPool::choose_nodes() {
  PlacementRequest request{.seed = placement_seed_ + (is_copyset_exhausted() ? 1 : 0),
                           .may_use_reserve = write_class_.may_use_reserve,
                           .may_use_headroom = write_class_.may_use_headroom};
  health_.add_exclusions(request);
  QFS_ASSIGN_OR_RETURN(SegmentNodes nodes,
                       choose_segment_nodes(*context_.cluster_view.get_map(), request));
  const auto reachable_count = std::ranges::count_if(
      nodes, [&](NodeId node_id) { return !write_class_.is_node_lost(health_.get_node(node_id)); });
  if (reachable_count < write_class_.required_shard_count) {
    return make_error(ErrorCode::kUnavailable,
                      "{} storage nodes are reachable and have space; a write needs {}",
                      reachable_count, write_class_.required_shard_count);
  }
  return nodes;
}

int SegmentPool::compute_node_cost(const NodeHealth& node) const {
  const proto::NodeRecord* record = context_.cluster_view.find_node(node.peer.node_id);
  if (write_class_.is_node_lost(node) || record == nullptr) return 1 << 12;
  if (!is_node_writable(*record, write_class_.may_use_reserve)) return 1 << 8;
  return node.condition == NodeCondition::kSlow ? kSlowNodeCost : 0;
}

int SegmentPool::get_rack_excess() const {
  SegmentNodes nodes;
  for (int i = 0; i < kShardCount; ++i) nodes[i] = segment_->members[i]->peer.node_id;
  return compute_rack_excess(*context_.cluster_view.get_map(), nodes);
}

bool SegmentPool::can_improve_rack_spread() {
  const int excess = get_rack_excess();
  if (excess == 0) return false;
  const Result<SegmentNodes> nodes = choose_nodes();
  return nodes && compute_rack_excess(*context_.cluster_view.get_map(), *nodes) < excess;
}

bool SegmentPool::is_improvement(const SegmentNodes& nodes) {
  int cost_difference = 0;
  for (int i = 0; i < kShardCount; ++i) {
    cost_difference +=
        compute_node_cost(health_.get_node(nodes[i])) - compute_node_cost(*segment_->members[i]);
  }
  return cost_difference < 0;
}

SegmentPool::Connections SegmentPool::hold_connections(const OpenSegment& segment) {
  Connections connections;
  std::ranges::transform(segment.members, connections.begin(), [this](const NodeHealth* node) {
    return context_.rpc_client.hold_connection(node->peer, write_class_.lane);
  });
  return connections;
}

Task<void> SegmentPool::maintain_segment() {
  Runtime& runtime = context_.runtime;
  while (runtime.get_time() < last_use_time_ + kIdlePeriod) {
    const std::optional<SegmentNodes> nodes = plan_replacement();
    Result<void> result;
    if (nodes) result = co_await replace_segment(*nodes);
    open_error_ = result ? std::nullopt : std::optional(result.error());
    segments_changed_.notify_all();
    if (nodes) {
      co_await runtime.sleep_for(
          runtime.add_jitter(result ? kMinOpenInterval : kOpenRetryInterval));
    } else {
      co_await health_.get_change_queue().wait(runtime.get_time() + kMaintenanceInterval);
    }
  }
}

std::optional<SegmentNodes> SegmentPool::plan_replacement() {
  const TimePoint now = context_.runtime.get_time();
  const bool needs_segment = segment_ == nullptr || is_rotation_due() ||
                             segment_->has_hung_fragment || can_improve_rack_spread();
  bool needs_token = false;
  if (!needs_segment) {
    for (NodeHealth* node : segment_->members) node->last_use_time = now;
    needs_token = !has_unwritable_member() && !has_stalled_quorum();
    const bool is_slow = std::exchange(segment_->has_overdue_quorum, false) || lacks_fast_spare() ||
                         has_persistently_slow_member();
    if (needs_token && !(is_slow && avoidance_limiter_.has_token(now))) return std::nullopt;
  }
  // wait_for_segment() reports a failure of placement.
  const Result<SegmentNodes> nodes = choose_nodes();
  // The other members could still acknowledge a write, but backfill could not complete it.
  if (has_error(nodes, ErrorCode::kNoSpace) && segment_ != nullptr) segment_->is_retired = true;
  if (!nodes) return std::nullopt;
  if (!needs_segment && !is_improvement(*nodes)) {
    // The same nodes can still be better, because they put no new fragment on a stalled disk.
    if (!segment_->has_expired_quorum || !avoidance_limiter_.has_token(now)) return std::nullopt;
    needs_token = true;
  }
  if (needs_token) avoidance_limiter_.reserve_tokens(now);
  return *nodes;
}

Task<Result<void>> SegmentPool::replace_segment(SegmentNodes nodes) {
  Runtime& runtime = context_.runtime;
  const Epoch min_epoch = std::max(min_epoch_, context_.cluster_view.get_map()->epoch());
  const bool has_next_copyset = is_copyset_exhausted();
  auto segment = std::make_shared<OpenSegment>();
  for (int i = 0; i < kShardCount; ++i) segment->members[i] = &health_.get_node(nodes[i]);
  segment->oversized_racks = find_oversized_racks(*context_.cluster_view.get_map(), nodes);
  // The handshakes overlap with the request.
  const Connections connections = hold_connections(*segment);
  QFS_CO_ASSIGN_OR_RETURN(segment->segment_id,
                          co_await context_.segment_directory.open_segment(
                              nodes, min_epoch, runtime.get_time() + kOpenTimeout));
  opened_counter_.Increment();
  const uint64_t segment_bytes = std::min(context_.options.segment_bytes,
                                          get_segment_byte_limit(*context_.cluster_view.get_map()));
  max_fragment_length_ =
      std::clamp<uint64_t>(segment_bytes / kDataShardCount, 1, kMaxFragmentLength / 2);
  layouts_.insert_layout(segment->segment_id, nodes);
  // The same 14 nodes could become full before the map shows it, and strand the others' space.
  if (has_next_copyset || (segment_ != nullptr && has_nearly_full_member())) {
    ++placement_seed_;
    copyset_fragment_bytes_ = 0;
  } else if (segment_ != nullptr) {
    copyset_fragment_bytes_ += segment_->next_fragment_offset;
  }
  segment_ = std::move(segment);
  connections_ = hold_connections(*segment_);
  // Between a half of the maximum age and all of it, so that clients do not rotate together.
  rotation_time_ = runtime.get_time() + context_.options.segment_age / 4 +
                   runtime.add_jitter(context_.options.segment_age / 2);
  has_seen_new_epoch_ = false;
  max_overdue_duration_ = runtime.add_jitter(kMeanOverdueLimit);
  co_return Result<void>{};
}

}  // namespace quorumfs
