#include "client/data/segment_pool.h"

#include <algorithm>

#include "cluster/capacity.h"

namespace quorumfs {
namespace {

constexpr Duration kIdlePeriod = 1min;
constexpr Duration kMaintenanceInterval = 1s;
// Exceeds the queue of an overloaded leader, which a repeated request would join at its end.
constexpr Duration kOpenTimeout = 6s;
// Segments whose members are merely slow are replaced at this mean interval, in bursts of at most
// this many. In a saturated cluster every node is slow now and then, and new segments only add
// load.
constexpr Duration kAvoidanceInterval = 10s;
constexpr int kAvoidanceBurstCount = 8;
constexpr int kSlowNodeCost = 1;
constexpr Duration kMinOpenInterval = 5ms;
constexpr Duration kOpenRetryInterval = 100ms;
constexpr Duration kMaxEpochJitter = 5s;
constexpr Duration kSingleSlowMemberTolerance = 30s;
// The standby follows the first write after this multiple of the time that the active segment took
// to open. Clients that start together therefore open theirs once the cluster is less busy.
constexpr int kStandbyDelayFactor = 30;
// Writes wait for probes during at most kRefusalDelay in each kRefusalDelayInterval, so that a
// queue of writers is refused in about the time of one.
constexpr Duration kRefusalDelay = 50ms;
constexpr Duration kRefusalDelayInterval = 500ms;
constexpr uint64_t kFragmentAppendLimit = kMaxFragmentLength - get_shard_length(kMaxStripeLength);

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

void SegmentPool::prepare_for_writes() {
  record_use();
  if (!can_append(slots_[kActiveSlot])) health_.get_change_queue().notify_all();
}

std::shared_ptr<OpenSegment> SegmentPool::find_segment() {
  record_use();
  const Slot* best = nullptr;
  int best_impaired_count = 0;
  for (const Slot& slot : slots_) {
    if (!can_append(slot)) continue;
    const int impaired_count = count_impaired_members(*slot.segment);
    if (best == nullptr || impaired_count < best_impaired_count) {
      best = &slot;
      best_impaired_count = impaired_count;
    }
    // With one impaired member, the quorum still has a shard to spare.
    if (impaired_count < write_class_.get_tolerated_loss_count()) break;
  }
  if (best == nullptr) return nullptr;
  Runtime& runtime = context_.runtime;
  if (standby_time_ == kNoDeadline) {
    standby_time_ = runtime.get_time() + runtime.add_jitter(kStandbyDelayFactor * open_duration_);
    health_.get_change_queue().notify_all();
  }
  if (best->segment->next_fragment_offset >= max_fragment_length_) {
    health_.get_change_queue().notify_all();
  }
  return best->segment;
}

Task<Result<std::shared_ptr<OpenSegment>>> SegmentPool::wait_for_segment(Deadline deadline) {
  Runtime& runtime = context_.runtime;
  bool has_requested_maintenance = false;
  while (true) {
    if (std::shared_ptr<OpenSegment> segment = find_segment()) co_return segment;
    if (!std::exchange(has_requested_maintenance, true)) health_.get_change_queue().notify_all();
    const TimePoint now = runtime.get_time();
    Deadline wait_deadline = deadline;
    if (const Result<SegmentNodes> nodes = choose_nodes(kActiveSlot); !nodes) {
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

std::shared_ptr<OpenSegment> SegmentPool::find_alternative(
    std::span<const NodeHealth* const> late_nodes) {
  const auto is_late_or_impaired = [&](const NodeHealth& node) {
    return write_class_.is_node_impaired(node) || std::ranges::count(late_nodes, &node) > 0;
  };
  for (const Slot& slot : slots_) {
    if (can_append(slot) &&
        std::cmp_less_equal(slot.segment->select_members(is_late_or_impaired).count(),
                            write_class_.get_tolerated_loss_count())) {
      return slot.segment;
    }
  }
  return nullptr;
}

std::vector<std::shared_ptr<OpenSegment>> SegmentPool::list_segments() const {
  // As in record_use().
  const Epoch min_epoch =
      tasks_.get_task_count() > 0 ? 0 : context_.cluster_view.get_map()->epoch();
  std::vector<std::shared_ptr<OpenSegment>> segments;
  for (const Slot& slot : slots_) {
    if (can_append(slot) && get_segment_epoch(slot.segment->segment_id) >= min_epoch) {
      segments.push_back(slot.segment);
    }
  }
  return segments;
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
  tasks_.spawn(maintain_segments());
}

bool SegmentPool::can_append(const Slot& slot) const {
  const OpenSegment* segment = slot.segment.get();
  if (segment == nullptr || segment->is_retired ||
      get_segment_epoch(segment->segment_id) < min_epoch_ ||
      segment->next_fragment_offset > kFragmentAppendLimit) {
    return false;
  }
  const ShardSet lost_members = segment->select_members(
      [&](const NodeHealth& node) { return write_class_.is_node_lost(node); });
  return std::cmp_less_equal(lost_members.count(), write_class_.get_tolerated_loss_count());
}

int SegmentPool::count_impaired_members(const OpenSegment& segment) const {
  return static_cast<int>(std::ranges::count_if(segment.members, [&](const NodeHealth* node) {
    return write_class_.is_node_impaired(*node);
  }));
}

bool SegmentPool::is_rotation_due(Slot& slot) {
  Runtime& runtime = context_.runtime;
  const OpenSegment& segment = *slot.segment;
  const Epoch epoch = get_segment_epoch(segment.segment_id);
  if (epoch < context_.cluster_view.get_map()->epoch() &&
      !std::exchange(slot.has_seen_new_epoch, true)) {
    const Duration jitter(runtime.get_random_below(kMaxEpochJitter.count()));
    slot.rotation_time = std::min(slot.rotation_time, runtime.get_time() + jitter);
  }
  return segment.is_retired || epoch < min_epoch_ || runtime.get_time() >= slot.rotation_time ||
         segment.next_fragment_offset >= max_fragment_length_;
}

bool SegmentPool::has_nearly_full_member(const OpenSegment& segment) const {
  constexpr uint64_t kMinRemainingFragmentCount = 50;
  return std::ranges::any_of(segment.members, [&](const NodeHealth* node) {
    const proto::NodeRecord* record = context_.cluster_view.find_node(node->peer.node_id);
    return record != nullptr && record->capacity_bytes() > 0 &&
           estimate_available_bytes(*record) <
               kMinRemainingFragmentCount * segment.next_fragment_offset;
  });
}

bool SegmentPool::needs_other_nodes(Slot& slot) {
  for (const NodeHealth* node : slot.segment->members) {
    const proto::NodeRecord* record = context_.cluster_view.find_node(node->peer.node_id);
    if (write_class_.is_node_lost(*node) || record == nullptr ||
        !is_node_writable(*record, write_class_.may_use_reserve)) {
      return true;
    }
  }
  const int impaired_count = count_impaired_members(*slot.segment);
  const TimePoint now = context_.runtime.get_time();
  slot.impaired_since = impaired_count == 0 ? kNoDeadline : std::min(slot.impaired_since, now);
  if (impaired_count == 0) return false;
  if (impaired_count > write_class_.get_tolerated_loss_count()) return true;
  if (now - slot.impaired_since >= kSingleSlowMemberTolerance) return true;
  // Slowness often ends within seconds, so switching to the other slot is enough, if it is good.
  return std::ranges::none_of(slots_, [&](const Slot& other) {
    return can_append(other) &&
           count_impaired_members(*other.segment) < write_class_.get_tolerated_loss_count();
  });
}

Result<SegmentNodes> SegmentPool::choose_nodes(size_t slot_index) {
  PlacementRequest request{.seed = placement_seed_,
                           .may_use_reserve = write_class_.may_use_reserve};
  health_.add_exclusions(request);
  if (slot_index == kStandbySlot && slots_[kActiveSlot].segment != nullptr) {
    for (const NodeHealth* node : slots_[kActiveSlot].segment->members) {
      request.overlapping_nodes.insert(node->peer.node_id);
    }
  }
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

bool SegmentPool::is_improvement(const SegmentNodes& nodes, const OpenSegment& segment) {
  int cost_difference = 0;
  for (int i = 0; i < kShardCount; ++i) {
    cost_difference +=
        compute_node_cost(health_.get_node(nodes[i])) - compute_node_cost(*segment.members[i]);
  }
  return cost_difference < 0;
}

Task<void> SegmentPool::maintain_segments() {
  Runtime& runtime = context_.runtime;
  while (runtime.get_time() < last_use_time_ + kIdlePeriod) {
    Result<bool> has_opened = co_await maintain_slot(kActiveSlot);
    open_error_ = has_opened ? std::nullopt : std::optional(has_opened.error());
    if (has_opened == false && runtime.get_time() >= standby_time_ &&
        !write_class_.may_use_reserve) {
      has_opened = co_await maintain_slot(kStandbySlot);
    }
    segments_changed_.notify_all();
    if (has_opened == false) {
      const TimePoint now = runtime.get_time();
      co_await health_.get_change_queue().wait(
          std::min(now + kMaintenanceInterval, standby_time_ > now ? standby_time_ : kNoDeadline));
    } else {
      co_await runtime.sleep_for(
          runtime.add_jitter(has_opened ? kMinOpenInterval : kOpenRetryInterval));
    }
  }
  standby_time_ = kNoDeadline;
}

Task<Result<bool>> SegmentPool::maintain_slot(size_t slot_index) {
  Runtime& runtime = context_.runtime;
  Slot& slot = slots_[slot_index];
  const bool needs_segment = slot.segment == nullptr || is_rotation_due(slot);
  if (!needs_segment) {
    for (NodeHealth* node : slot.segment->members) node->last_use_time = runtime.get_time();
  }
  if (!needs_segment && !needs_other_nodes(slot)) co_return false;
  const bool avoids_slowness =
      !needs_segment && std::ranges::all_of(slot.segment->members, [&](const NodeHealth* node) {
        return compute_node_cost(*node) <= kSlowNodeCost;
      });
  if (avoids_slowness && !avoidance_limiter_.has_token(runtime.get_time())) co_return false;
  // wait_for_segment() reports a failure of placement.
  const Result<SegmentNodes> nodes = choose_nodes(slot_index);
  if (!nodes || (!needs_segment && !is_improvement(*nodes, *slot.segment))) co_return false;

  if (avoids_slowness) avoidance_limiter_.reserve_tokens(runtime.get_time());
  const Epoch min_epoch = std::max(min_epoch_, context_.cluster_view.get_map()->epoch());
  auto segment = std::make_shared<OpenSegment>();
  decltype(Slot::connections) connections;
  for (int i = 0; i < kShardCount; ++i) {
    segment->members[i] = &health_.get_node((*nodes)[i]);
    connections[i] =
        context_.rpc_client.hold_connection(segment->members[i]->peer, write_class_.lane);
  }
  const TimePoint start_time = runtime.get_time();
  QFS_CO_ASSIGN_OR_RETURN(segment->segment_id, co_await context_.segment_directory.open_segment(
                                                   *nodes, min_epoch, start_time + kOpenTimeout));
  open_duration_ = runtime.get_time() - start_time;
  opened_counter_.Increment();
  const uint64_t segment_bytes = std::min(context_.options.segment_bytes,
                                          get_segment_byte_limit(*context_.cluster_view.get_map()));
  max_fragment_length_ =
      std::clamp<uint64_t>(segment_bytes / kDataShardCount, 1, kMaxFragmentLength / 2);
  layouts_.insert_layout(segment->segment_id, *nodes);
  // The same 14 nodes could become full before the map shows it, and strand the others' space.
  if (slot.segment != nullptr && has_nearly_full_member(*slot.segment)) ++placement_seed_;
  // Between a half of the maximum age and all of it, so that clients do not rotate together.
  slot = {.segment = std::move(segment),
          .rotation_time = runtime.get_time() + context_.options.segment_age / 4 +
                           runtime.add_jitter(context_.options.segment_age / 2),
          .connections = std::move(connections)};
  co_return true;
}

}  // namespace quorumfs
