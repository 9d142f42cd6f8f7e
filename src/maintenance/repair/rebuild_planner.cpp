#include "maintenance/repair/rebuild_planner.h"

#include "cluster/capacity.h"
#include "cluster/placement.h"
#include "metadata/segments/segment_layout.h"
#include "metadata/segments/segment_service.h"

namespace quorumfs {

namespace {
// The stored start of a debt is this accurate. Younger debt is not stored.
constexpr Duration kTimestampResolution = 15s;
// Bounds the age that a wrong wall clock can give a debt.
constexpr Duration kMaxRestoredAge = 1h;
// A sealed fragment on a node that is down normally moves earlier, when the node is declared dead.
constexpr int kSealedDelayFactor = 10;
// Between successful rebuilds of a fragment whose node answers no probe, and so shows no progress.
constexpr Duration kUnprobedRebuildInterval = 1min;
// A fragment is rebuilt in place unless that many more repairs wait there than on another node.
constexpr size_t kMinOffloadBacklog = 4;

bool has_one_location(const proto::SegmentLayout& layout, uint32_t shard_index) {
  return std::ranges::count(layout.locations(), shard_index,
                            &proto::FragmentLocation::shard_index) == 1;
}

bool is_caused_by_load(const Error& error) {
  return error.code == ErrorCode::kNoResponse || error.code == ErrorCode::kDeadlineExceeded ||
         error.code == ErrorCode::kOverloaded;
}
}  // namespace

RebuildPlanner::RebuildPlanner(const LeaderContext& context, EpochTracker& epochs,
                               FragmentProber& prober, RebuildScheduler& scheduler)
    : context_(context), epochs_(epochs), prober_(prober), scheduler_(scheduler) {}

std::vector<proto::SegmentUpdate> RebuildPlanner::plan_rebuilds(const proto::SegmentRecord& record,
                                                                const SegmentAssessment& assessment,
                                                                bool is_awaited,
                                                                SegmentHealth& health) {
  const SegmentId segment_id = record.layout().segment_id();
  if (health.move_target && !can_continue_move(record, assessment, health)) {
    health.move_target.reset();
  }
  const bool can_rewrite =
      health.blocked_shard_index && !record.is_retained() && has_enough_nodes_for_rewrite(health);
  const Check check{record,
                    assessment,
                    segment_id,
                    is_awaited,
                    record.is_sealed() || epochs_.is_segment_closed(segment_id),
                    health.lowest_shard_count,
                    health.blocked_shard_index && !can_rewrite
                        ? find_unblocking_move(record, *health.blocked_shard_index)
                        : health.move_target};
  for (uint32_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
    update_fragment(check, shard_index, health);
  }
  health.blocked_shard_index.reset();
  if (context_.options.is_backfill_enabled) {
    for (auto& [shard_index, fragment] : health.incomplete_fragments) {
      if (!fragment.is_payable) fragment.payable_time = context_.runtime.get_time();
      if (!plan_fragment(check, shard_index, fragment)) health.blocked_shard_index = shard_index;
    }
  }

  std::vector<proto::SegmentUpdate> updates;
  // Earlier relocations have used up the other nodes. A new segment can use them again.
  if (health.blocked_shard_index && !record.is_retained() && has_enough_nodes_for_rewrite(health)) {
    epochs_.request_closure(segment_id);
    if (!record.needs_rewrite()) {
      updates.emplace_back(make_segment_update(segment_id)).mutable_request_rewrite();
    }
  }
  if (auto update = get_timestamp_update(check, health)) updates.push_back(std::move(*update));
  return updates;
}

bool RebuildPlanner::Check::is_move_requested(uint32_t shard_index) const {
  return move_target && move_target->shard_index() == shard_index &&
         move_target->node_id() != get_primary_node(record.layout(), shard_index);
}

bool RebuildPlanner::can_continue_move(const proto::SegmentRecord& record,
                                       const SegmentAssessment& assessment,
                                       const SegmentHealth& health) const {
  const uint32_t shard_index = health.move_target->shard_index();
  const bool has_ended =
      get_primary_node(record.layout(), shard_index) == health.move_target->node_id() &&
      assessment.missing_ranges[shard_index].empty();
  return !has_ended && health.lowest_shard_count == kShardCount &&
         assessment.possibly_committed_ranges.empty() &&
         is_usable_target(health.move_target->node_id()) &&
         std::ranges::none_of(record.layout().locations(), [&](const auto& location) {
           return context_.is_node_leaving(location.node_id());
         });
}

std::optional<proto::FragmentLocation> RebuildPlanner::find_unblocking_move(
    const proto::SegmentRecord& record, uint32_t blocked_index) const {
  if (!record.is_sealed() || record.layout().locations_size() > kShardCount) return std::nullopt;
  const bool is_missing = !context_.is_node_up(get_primary_node(record.layout(), blocked_index));
  for (const proto::FragmentLocation& retired : record.retired_locations()) {
    const proto::NodeRecord* node = context_.view.find_node(retired.node_id());
    if (retired.shard_index() != blocked_index || node == nullptr ||
        !can_receive_fragment(*node, {.may_be_draining = is_missing})) {
      continue;
    }
    for (const proto::FragmentLocation& source : record.layout().locations()) {
      proto::FragmentLocation target = make_location(source.shard_index(), node->node_id());
      const proto::NodeRecord* source_node = context_.view.find_node(source.node_id());
      if (source_node != nullptr && can_receive_fragment(*source_node) &&
          is_location_allowed(record, target) &&
          !contains_location(record.retired_locations(),
                             make_location(blocked_index, source.node_id()))) {
        return target;
      }
    }
  }
  return std::nullopt;
}

bool RebuildPlanner::is_usable_target(NodeId node_id) const {
  return context_.is_node_up(node_id) && !context_.is_node_leaving(node_id) &&
         !prober_.is_node_slow(node_id);
}

void RebuildPlanner::update_fragment(const Check& check, uint32_t shard_index,
                                     SegmentHealth& health) {
  const TimePoint now = context_.runtime.get_time();
  const NodeId node_id = get_primary_node(check.record.layout(), shard_index);
  const bool is_leaving = context_.is_node_leaving(node_id);
  // A writer keeps using the old location, so a draining node's fragment moves after the closure.
  if (is_leaving && !check.is_closed && context_.is_node_up(node_id)) {
    epochs_.request_closure(check.segment_id);
  }
  const bool must_move = (is_leaving && check.is_closed) || check.is_move_requested(shard_index);
  const RangeSet& missing_ranges = must_move ? check.assessment.recoverable_ranges
                                             : check.assessment.missing_ranges[shard_index];
  if (missing_ranges.empty() && !must_move) {
    health.incomplete_fragments.erase(shard_index);
    scheduler_.cancel_job(check.segment_id, shard_index);
    return;
  }

  const auto [entry, is_new] = health.incomplete_fragments.try_emplace(
      shard_index, IncompleteFragment{.debt = {missing_ranges, now}, .node_id = node_id});
  IncompleteFragment& fragment = entry->second;
  if (!is_new) fragment.debt.update_ranges(missing_ranges, now);
  for (const proto::DebtTimestamp& timestamp : check.record.debt_timestamps()) {
    if (health.has_been_checked || timestamp.shard_index() != shard_index) continue;
    fragment.debt = {missing_ranges, convert_to_time_point(timestamp.since_ns())};
    fragment.relocation_time = convert_to_time_point(timestamp.located_ns());
  }
  if (fragment.node_id != node_id) {
    if (fragment.rebuild_error) {
      fragment.failed_node_ids.insert(fragment.node_id);
    }
    fragment.node_id = node_id;
    fragment.relocation_time = now;
    fragment.rebuild_error.reset();
  }
  fragment.has_node_answered =
      check.assessment.snapshot->find_fragment(make_location(shard_index, node_id))
          ->ranges.has_value();
  if (fragment.has_node_answered || !context_.is_node_up(node_id)) {
    fragment.silence_start_time.reset();
  } else if (!fragment.silence_start_time) {
    fragment.silence_start_time = now;
  }
}

bool RebuildPlanner::plan_fragment(const Check& check, uint32_t shard_index,
                                   IncompleteFragment& fragment) {
  const bool must_relocate =
      check.is_move_requested(shard_index) ||
      (is_relocation_due(check, shard_index, fragment) && !is_repair_deferred(check, shard_index));
  if (const std::optional<NodeId> target =
          must_relocate ? choose_target(check, shard_index, fragment)
                        : choose_offload_target(check, shard_index, fragment)) {
    submit_job(check, make_location(shard_index, *target), check.assessment.recoverable_ranges,
               fragment);
    fragment.is_payable = true;
    return true;
  }
  const RebuildJob* job = scheduler_.find_job(check.segment_id, shard_index);
  if (job != nullptr && job->target.node_id() != fragment.node_id) {
    scheduler_.cancel_job(check.segment_id, shard_index);
  }
  fragment.is_payable = fragment.has_node_answered &&
                        (!fragment.rebuild_error || is_caused_by_load(*fragment.rebuild_error));
  // Chasing costs one write and a rebuild ten reads, so the client gets one check interval.
  RangeSet ranges = check.assessment.missing_ranges[shard_index];
  if (!check.is_awaited && !check.is_closed) ranges = fragment.debt.get_overdue_ranges();
  // A disk that is too slow for probes can still store a step, and fetches only what it lacks.
  const bool is_unprobed_rebuild_due =
      must_relocate && !check.record.is_sealed() && context_.is_node_up(fragment.node_id) &&
      context_.runtime.get_time() >= fragment.rebuild_success_time + kUnprobedRebuildInterval;
  if ((fragment.has_node_answered || is_unprobed_rebuild_due) && !ranges.empty()) {
    submit_job(check, make_location(shard_index, fragment.node_id), std::move(ranges), fragment);
  }
  return !must_relocate;
}

bool RebuildPlanner::is_repair_deferred(const Check& check, uint32_t shard_index) const {
  if (!check.record.is_sealed() || !context_.view.get_map()->space_limits().is_repair_deferred())
    return false;
  // The first two such fragments wait. The repair of the others gives the segment 12 shards.
  int deferred_count = 0;
  for (uint32_t index = 0; index <= shard_index; ++index) {
    const proto::NodeRecord* node =
        context_.view.find_node(get_primary_node(check.record.layout(), index));
    if (node == nullptr || node->state() == proto::NODE_STATE_UP || node->is_draining()) continue;
    if (index == shard_index) return deferred_count < kShardCount - kWriteQuorum;
    ++deferred_count;
  }
  return false;
}

bool RebuildPlanner::is_relocation_due(const Check& check, uint32_t shard_index,
                                       const IncompleteFragment& fragment) const {
  // Nothing could be copied now. If the nodes return, the new location would need a whole copy.
  const SegmentAssessment& assessment = check.assessment;
  if (assessment.recoverable_ranges.empty() && !context_.is_node_up(fragment.node_id) &&
      !assessment.snapshot->get_ranges_with_possible_shards(kDataShardCount).empty()) {
    return false;
  }
  if (context_.is_node_leaving(fragment.node_id) &&
      (check.is_closed || !context_.is_node_up(fragment.node_id))) {
    return true;
  }
  if (!context_.options.is_relocation_enabled) return false;
  const Duration age = context_.runtime.get_time() - fragment.get_location_start_time();
  const Duration delay = context_.options.relocation_delay;
  if (fragment.has_node_answered && !fragment.rebuild_error) {
    // Moving copies the whole fragment, so a node that makes progress gets longer.
    return !check.record.is_sealed() && age >= 2 * delay;
  }
  if (const proto::NodeRecord* node = context_.view.find_node(fragment.node_id);
      node != nullptr && node->is_in_maintenance() && check.record.is_sealed() &&
      !fragment.has_node_answered) {
    return check.lowest_shard_count < kWriteQuorum;
  }
  // A node that is up and late probably holds the whole fragment.
  if (fragment.silence_start_time && check.record.is_sealed() &&
      has_one_location(check.record.layout(), shard_index)) {
    return context_.runtime.get_time() - *fragment.silence_start_time >=
           kSealedDelayFactor *
               (check.is_awaited ? std::min(delay, kAwaitedRelocationDelay) : delay);
  }
  if (check.is_awaited && age >= kAwaitedRelocationDelay) return true;
  if (fragment.rebuild_error && (fragment.rebuild_error->code == ErrorCode::kNoSpace ||
                                 fragment.rebuild_error->code == ErrorCode::kIoError)) {
    return true;
  }
  const bool awaits_controller = check.record.is_sealed() && !context_.is_node_up(fragment.node_id);
  return age >= (awaits_controller ? kSealedDelayFactor * delay : delay);
}

bool RebuildPlanner::can_retry_target(const Check& check, const IncompleteFragment& fragment,
                                      NodeId node_id, const RangeSet& present_ranges) const {
  const proto::NodeRecord& node = *context_.view.find_node(node_id);
  if (!can_receive_fragment(node, {.is_backfill = !check.record.is_sealed()})) return false;
  if (!fragment.rebuild_error || fragment.rebuild_error->code != ErrorCode::kNoSpace ||
      !fragment.has_node_answered) {
    return true;
  }
  // The rebuild is repeated on the current node, so a move needs evidence of more space.
  return estimate_used_bytes(node) +
             check.assessment.recoverable_ranges.get_difference(present_ranges)
                 .get_total_length() <=
         get_usable_bytes(node);
}

std::optional<NodeId> RebuildPlanner::choose_target(const Check& check, uint32_t shard_index,
                                                    const IncompleteFragment& incomplete) const {
  if (check.is_move_requested(shard_index)) return check.move_target->node_id();
  const NodeId primary_id = get_primary_node(check.record.layout(), shard_index);
  const auto is_usable = [&](NodeId node_id) {
    return node_id != primary_id && is_usable_target(node_id);
  };
  std::vector<NodeId> member_nodes;
  for (uint32_t index = 0; index < kShardCount; ++index) {
    const RebuildJob* job = scheduler_.find_job(check.segment_id, index);
    if (job == nullptr) continue;
    if (index == shard_index && is_usable(job->target.node_id())) return job->target.node_id();
    if (index != shard_index) member_nodes.push_back(job->target.node_id());
  }
  std::optional<NodeId> failed_target;
  for (const FragmentState& fragment : check.assessment.snapshot->get_fragments()) {
    const NodeId node_id = fragment.location.node_id();
    // An earlier location of the same shard index holds most of the fragment already.
    if (fragment.location.shard_index() == shard_index && fragment.ranges && is_usable(node_id)) {
      if (!incomplete.failed_node_ids.contains(node_id)) return node_id;
      if (can_retry_target(check, incomplete, node_id, *fragment.ranges)) failed_target = node_id;
    }
    member_nodes.push_back(node_id);
  }
  if (check.record.layout().locations_size() == kMaxLocationCount) return failed_target;

  NodeIdSet retired_nodes;
  for (const proto::FragmentLocation& location : check.record.retired_locations()) {
    if (location.shard_index() == shard_index) retired_nodes.insert(location.node_id());
  }
  const proto::ClusterMap& map = *context_.view.get_map();
  NodeIdSet avoided_nodes = retired_nodes;
  for (const proto::NodeRecord& node : map.nodes()) {
    if (prober_.is_node_slow(node.node_id())) avoided_nodes.insert(node.node_id());
  }
  RelocationOptions options{.is_backfill = !check.record.is_sealed()};
  for (const NodeIdSet* excluded_nodes : {&avoided_nodes, &retired_nodes}) {
    const Result<NodeId> target =
        choose_relocation_target(map, member_nodes, *excluded_nodes, check.segment_id, options);
    if (target) return *target;
  }
  if (failed_target || context_.is_node_up(primary_id)) return failed_target;
  // A shard on a draining node is better than none.
  options.may_be_draining = true;
  for (const proto::FragmentLocation& location : check.record.layout().locations()) {
    if (location.shard_index() == shard_index) std::erase(member_nodes, location.node_id());
  }
  const Result<NodeId> target =
      choose_relocation_target(map, member_nodes, retired_nodes, check.segment_id, options);
  return target ? std::optional(*target) : std::nullopt;
}

std::optional<NodeId> RebuildPlanner::choose_offload_target(
    const Check& check, uint32_t shard_index, const IncompleteFragment& fragment) const {
  const SegmentAssessment& assessment = check.assessment;
  const proto::SegmentLayout& layout = check.record.layout();
  if (!context_.options.is_relocation_enabled || !check.record.is_sealed() ||
      !fragment.has_node_answered || !assessment.possibly_committed_ranges.empty() ||
      assessment.missing_ranges[shard_index] != assessment.recoverable_ranges ||
      !has_one_location(layout, shard_index)) {
    return std::nullopt;
  }
  if (const RebuildJob* job = scheduler_.find_job(check.segment_id, shard_index)) {
    const NodeId target = job->target.node_id();
    return target != fragment.node_id && is_usable_target(target) ? std::optional(target)
                                                                  : std::nullopt;
  }
  const size_t backlog = scheduler_.count_queued_repairs(fragment.node_id);
  if (backlog < kMinOffloadBacklog) return std::nullopt;
  const std::optional<NodeId> target = choose_target(check, shard_index, fragment);
  if (!target || !is_usable_target(*target) || context_.view.find_node(*target)->is_full() ||
      backlog < scheduler_.count_queued_repairs(*target) + kMinOffloadBacklog) {
    return std::nullopt;
  }
  SegmentNodes nodes;
  for (uint32_t index = 0; index < kShardCount; ++index)
    nodes[index] = get_primary_node(layout, index);
  const int rack_excess = compute_rack_excess(*context_.view.get_map(), nodes);
  nodes[shard_index] = *target;
  return compute_rack_excess(*context_.view.get_map(), nodes) <= rack_excess ? target
                                                                             : std::nullopt;
}

void RebuildPlanner::submit_job(const Check& check, proto::FragmentLocation target, RangeSet ranges,
                                const IncompleteFragment& fragment) {
  const bool is_repair = check.record.is_sealed();
  // Without an answer the debt never becomes payable, but its urgency must rise as early.
  const TimePoint payable_time = fragment.has_node_answered || target.node_id() != fragment.node_id
                                     ? fragment.payable_time
                                     : fragment.debt.get_start_time();
  scheduler_.submit_job({.segment_id = check.segment_id,
                         .target = std::move(target),
                         .ranges = std::move(ranges),
                         // A repair queue can be long, so its jobs stay small.
                         .snapshot = is_repair ? nullptr : check.assessment.snapshot,
                         .snapshot_time = context_.runtime.get_time(),
                         .is_repair = is_repair,
                         .lowest_shard_count = check.lowest_shard_count,
                         .debt_start_time = fragment.debt.get_start_time(),
                         .payable_time = payable_time});
}

bool RebuildPlanner::has_enough_nodes_for_rewrite(const SegmentHealth& health) const {
  // Such a node would block the new segment too. Other slow nodes only delay the copy.
  NodeIdSet stalled_nodes;
  for (const auto& [shard_index, fragment] : health.incomplete_fragments) {
    if ((!fragment.is_payable || shard_index == health.blocked_shard_index) &&
        prober_.is_node_slow(fragment.node_id)) {
      stalled_nodes.insert(fragment.node_id);
    }
  }
  return std::ranges::count_if(context_.view.get_map()->nodes(), [&](const auto& node) {
           return can_receive_fragment(node) && !stalled_nodes.contains(node.node_id());
         }) >= kShardCount;
}

TimePoint RebuildPlanner::convert_to_time_point(int64_t wall_time_ns) const {
  const Duration age(context_.runtime.get_wall_time_ns() - wall_time_ns);
  return context_.runtime.get_time() - std::clamp(age, Duration::zero(), kMaxRestoredAge);
}

int64_t RebuildPlanner::convert_to_wall_time_ns(TimePoint time) const {
  return context_.runtime.get_wall_time_ns() - Duration(context_.runtime.get_time() - time).count();
}

std::optional<proto::SegmentUpdate> RebuildPlanner::get_timestamp_update(
    const Check& check, const SegmentHealth& health) const {
  if (check.record.is_sealed()) return std::nullopt;
  proto::SegmentUpdate update = make_segment_update(check.segment_id);
  auto& timestamps = *update.mutable_set_debt_timestamps()->mutable_timestamps();
  for (const auto& [shard_index, fragment] : health.incomplete_fragments) {
    if (context_.runtime.get_time() < fragment.debt.get_start_time() + kTimestampResolution)
      continue;
    proto::DebtTimestamp& timestamp = *timestamps.Add();
    timestamp.set_shard_index(shard_index);
    timestamp.set_since_ns(convert_to_wall_time_ns(fragment.debt.get_start_time()));
    timestamp.set_located_ns(convert_to_wall_time_ns(fragment.get_location_start_time()));
  }
  const auto is_close = [](const proto::DebtTimestamp& left, const proto::DebtTimestamp& right) {
    return left.shard_index() == right.shard_index() &&
           std::abs(left.since_ns() - right.since_ns()) < kTimestampResolution.count() &&
           std::abs(left.located_ns() - right.located_ns()) < kTimestampResolution.count();
  };
  if (std::ranges::equal(timestamps, check.record.debt_timestamps(), is_close)) return std::nullopt;
  return update;
}

}  // namespace quorumfs
