#include "maintenance/repair/segment_checker.h"

#include <bitset>

#include "common/log.h"
#include "maintenance/partition_calls.h"
#include "maintenance/reclamation/block_discard.h"
#include "maintenance/reclamation/compaction_policy.h"
#include "metadata/segments/segment_holders.h"
#include "metadata/segments/segment_layout.h"
#include "metadata/segments/segment_service.h"
#include "protocol/controller_methods.h"

namespace quorumfs {

namespace {
constexpr size_t kMaxRetentionBatchLength = 256;
constexpr Duration kRetentionBatchDelay = 20ms;
// Multiples of the check interval: for a segment that did not change, for a sealed one that cannot
// be repaired now, and for a sealed one whose jobs report their completion.
constexpr int kIdleIntervalFactor = 3;
constexpr int kStalledIntervalFactor = 6;
constexpr int kQueuedIntervalFactor = 60;

bool has_same_locations(const proto::SegmentRecord& left, const proto::SegmentRecord& right) {
  return std::ranges::equal(left.layout().locations(), right.layout().locations(),
                            is_same_location);
}

bool is_complete(const SegmentAssessment& assessment) {
  return assessment.undecided_ranges.empty() && assessment.unavailable_ranges.empty() &&
         std::ranges::all_of(assessment.missing_ranges, &RangeSet::empty);
}

// True if a seal only retires locations whose successors are complete. A drain then does not wait
// for other fragments, and a fragment without a target can move to one of those nodes.
bool can_retire_locations(const proto::SegmentRecord& record, const SegmentAssessment& assessment) {
  const proto::SegmentLayout& layout = record.layout();
  return (record.is_sealed() || record.is_retained()) && layout.locations_size() > kShardCount &&
         assessment.undecided_ranges.empty() && assessment.unavailable_ranges.empty() &&
         std::ranges::all_of(layout.locations(), [&](const proto::FragmentLocation& location) {
           return location.node_id() == get_primary_node(layout, location.shard_index()) ||
                  assessment.missing_ranges[location.shard_index()].empty();
         });
}

// Asks the controller, because the cluster map may be older than a backup.
Task<Result<std::vector<bool>>> query_backup_coverage(
    const LeaderContext& context, std::vector<std::pair<proto::SegmentRecord, bool>> records) {
  QFS_CO_ASSIGN_OR_RETURN(
      const proto::DeletionConstraints constraints,
      co_await query_partition(context.group_client, kControllerGroupId, kGetDeletionConstraints));
  std::vector<bool> answers(records.size());
  for (size_t i = 0; i < answers.size(); ++i) {
    answers[i] = !list_segment_holders(records[i].first, constraints.backup_retention(),
                                       context.table.get_retention_scopes(), records[i].second)
                      .empty();
  }
  co_return answers;
}

// Ranges become settled once `min_age` has passed since a check saw them. Two checks can follow
// each other sooner than a stripe is acknowledged.
void update_observed_ranges(const SegmentSnapshot& snapshot, bool is_closed, TimePoint now,
                            Duration min_age, SegmentHealth& health) {
  if (is_closed) {
    health.settled_ranges = health.observed_ranges = {};
  } else if (now >= health.observation_time + min_age) {
    health.settled_ranges =
        std::exchange(health.observed_ranges, snapshot.get_ranges_with_shards(1));
    health.observation_time = now;
  }
}

void settle_ranges(const RangeSet& ranges, SegmentHealth& health) {
  health.settled_ranges.add(ranges);
  health.observed_ranges.add(ranges);
}

// Returns the fewest shards of a recoverable range. In an open segment, a range outside
// `settled_ranges` may be a stripe in flight. It counts as having at least the write quorum, if
// that many nodes answered.
int count_lowest_redundancy(const SegmentAssessment& assessment, bool is_closed,
                            const RangeSet& settled_ranges) {
  const SegmentSnapshot& snapshot = *assessment.snapshot;
  const int shard_count = snapshot.get_lowest_shard_count(assessment.recoverable_ranges);
  if (is_closed) return shard_count;
  const int in_flight_count = std::min(kWriteQuorum, snapshot.count_answered_shards());
  return std::min(std::max(shard_count, in_flight_count),
                  snapshot.get_lowest_shard_count(
                      assessment.recoverable_ranges.get_intersection(settled_ranges)));
}

// A node that came up during the probe gets the incarnation 0, so its answer is obsolete at once.
void keep_answering_nodes(const SegmentSnapshot& snapshot, CheckedRedundancy& redundancy) {
  const auto earlier = std::exchange(redundancy.incarnations, {});
  for (const FragmentState& fragment : snapshot.get_fragments()) {
    if (!fragment.ranges) continue;
    const NodeId node_id = fragment.location.node_id();
    const auto entry = std::ranges::find(earlier, node_id, &std::pair<NodeId, uint64_t>::first);
    redundancy.incarnations.emplace_back(node_id, entry != earlier.end() ? entry->second : 0);
  }
}
}  // namespace

SegmentChecker::SegmentChecker(const LeaderContext& context, EpochTracker& epochs,
                               FragmentSweeper& sweeper, BackfillWaits& waits,
                               RebuildScheduler::CompletionHandler handle_job_completion,
                               std::function<void(SegmentId)> handle_verification)
    : context_(context),
      epochs_(epochs),
      sweeper_(sweeper),
      waits_(waits),
      prober_(context.rpc_client, context.view, &context.shared.unsealed_probe_pacer,
              &context.shared.sealed_probe_pacer),
      retention_batcher_(context.runtime, kMaxRetentionBatchLength, kRetentionBatchDelay,
                         [&context](int, auto records) {
                           return query_backup_coverage(context, std::move(records));
                         }),
      scheduler_(context, prober_, sweeper, std::move(handle_job_completion)),
      planner_(context, epochs, prober_, scheduler_),
      verifier_(context, std::move(handle_verification)) {}

Task<std::optional<Duration>> SegmentChecker::run_check(SegmentId segment_id,
                                                        SegmentHealth& health) {
  if (!health.blocks_to_discard.empty()) {
    if (const Result<void> result = co_await discard_requested_blocks(segment_id, health);
        !result) {
      QFS_LOG_INFO("segment_id={:016x}: a discard failed and will be repeated: {}", segment_id,
                   format_error(result.error()));
    }
  }
  const std::optional<Duration> delay = co_await check_segment(segment_id, health);
  if (delay || health.blocks_to_discard.empty()) co_return delay;
  co_return context_.options.check_interval* kStalledIntervalFactor;
}

CheckedRedundancy SegmentChecker::get_best_redundancy(const proto::SegmentLayout& layout) const {
  CheckedRedundancy redundancy;
  std::bitset<kShardCount> shards;
  for (const proto::FragmentLocation& location : layout.locations()) {
    const NodeId node_id = location.node_id();
    if (location.shard_index() >= kShardCount || !context_.is_node_up(node_id)) continue;
    redundancy.incarnations.emplace_back(node_id, context_.view.find_node(node_id)->incarnation());
    shards.set(location.shard_index());
  }
  redundancy.shard_count = static_cast<int>(shards.count());
  return redundancy;
}

Task<Result<void>> SegmentChecker::discard_requested_blocks(SegmentId segment_id,
                                                            SegmentHealth& health) {
  const RangeSet requested_blocks = health.blocks_to_discard;
  // A recovery can have returned references since the request.
  QFS_CO_ASSIGN_OR_RETURN(RangeSet blocks, co_await list_unreferenced_blocks(context_, segment_id));
  blocks = blocks.get_intersection(requested_blocks);
  const std::optional<proto::SegmentRecord> record = context_.table.find_segment(segment_id);
  if (record && !blocks.empty()) {
    if (!can_discard_blocks(context_, *record))
      co_return make_error(ErrorCode::kUnavailable,
                           "a node is down, or a relocation is unfinished");
    // A backup that starts after the query of the references cannot refer to `blocks`.
    QFS_CO_ASSIGN_OR_RETURN(
        const bool is_retained,
        co_await retention_batcher_.submit_item(0, std::pair(*record, false)).take_answer());
    if (!is_retained) {
      health.found_ranges.remove(blocks);
      QFS_CO_RETURN_IF_ERROR(co_await discard_blocks(context_, *record, std::move(blocks)));
    }
  }
  health.blocks_to_discard.remove(requested_blocks);
  co_return {};
}

Task<std::optional<Duration>> SegmentChecker::check_segment(SegmentId segment_id,
                                                            SegmentHealth& health) {
  const std::optional<proto::SegmentRecord> record = context_.table.find_segment(segment_id);
  if (!record) {
    for (const auto& entry : health.incomplete_fragments)
      scheduler_.cancel_job(segment_id, entry.first);
    waits_.record_deletion(segment_id);
    co_return std::nullopt;
  }
  // Both are read before the probe: it then sees every write that the seal or the wait covers.
  const bool is_closed = record->is_sealed() || epochs_.is_segment_closed(segment_id);
  const uint64_t wait_generation = waits_.get_generation();
  CheckedRedundancy redundancy = get_best_redundancy(record->layout());
  // A new leader needs the references of each open segment. If it read them after the probe, they
  // would include later writes, and each segment would need a second, unbatched probe.
  std::optional<SegmentReferences> earlier_references;
  if (!is_closed && !health.has_been_checked && !health.is_redundancy_known) {
    auto references = co_await context_.shared.references.collect_segment_references(segment_id);
    if (references) earlier_references = std::move(*references);
  }
  // A wait needs the lengths of the files, also of a node that has not finished its survey.
  SegmentSnapshot snapshot =
      co_await prober_.probe_record(*record, waits_.is_segment_awaited(segment_id));
  keep_answering_nodes(snapshot, redundancy);
  co_await context_.wait_for_request_turn();
  SegmentAssessment assessment(*record, std::move(snapshot));
  // Unless the same processes answered the last check, a range with few shards may be a loss
  // instead of a stripe in flight.
  const bool may_have_lost_shards = !health.is_redundancy_known || !health.redundancy ||
                                    health.redundancy->incarnations != redundancy.incarnations;
  if (may_have_lost_shards &&
      count_lowest_redundancy(assessment, is_closed, health.settled_ranges) >
          assessment.snapshot->get_lowest_shard_count(assessment.recoverable_ranges)) {
    if (earlier_references) {
      settle_ranges(earlier_references->ranges, health);
    } else {
      co_await settle_referenced_ranges(*record, assessment, health);
    }
  }
  keep_answering_nodes(*assessment.snapshot, redundancy);
  std::optional<proto::SegmentRecord> current = context_.table.find_segment(segment_id);
  if (!current || !has_same_locations(*record, *current)) co_return kImmediateDelay;

  const uint64_t recoverable_bytes = assessment.recoverable_ranges.get_total_length();
  const bool has_changed =
      std::exchange(health.recoverable_bytes, recoverable_bytes) != recoverable_bytes;
  health.found_ranges.add(assessment.recoverable_ranges);
  health.are_fragments_deleted = is_closed && assessment.snapshot->are_fragments_deleted() &&
                                 !context_.table.get_header().has_stale_locations();
  health.is_sealed = record->is_sealed();
  update_observed_ranges(*assessment.snapshot, is_closed, context_.runtime.get_time(),
                         context_.options.check_interval / 2, health);
  health.lowest_shard_count = count_lowest_redundancy(assessment, is_closed, health.settled_ranges);
  const bool is_awaited = waits_.is_segment_awaited(segment_id);
  auto updates = planner_.plan_rebuilds(*record, assessment, is_awaited, health);
  health.has_been_checked = true;
  (void)co_await context_.propose_updates(std::move(updates));

  if (may_have_lost_shards || is_awaited || (is_closed && is_complete(assessment))) {
    health.needs_reference_check = !record->is_sealed();
  }
  co_await resolve_undecided_ranges(*record, is_closed, earlier_references, assessment, health);
  health.is_suspect = verifier_.is_segment_suspect(*record) && recoverable_bytes > 0;
  const bool has_all_shards = std::ranges::all_of(assessment.missing_ranges, &RangeSet::empty);
  if (health.is_suspect) {
    // Late shards of further writes could postpone the verification, and the rewrite needs it too.
    if (!is_closed) epochs_.request_closure(segment_id);
    if (has_all_shards) verifier_.start_verification(*record);
    health.lowest_shard_count = std::min(health.lowest_shard_count, kShardCount - 1);
  }
  redundancy.shard_count = health.lowest_shard_count;
  health.redundancy = std::move(redundancy);
  current = context_.table.find_segment(segment_id);
  health.is_redundancy_known = !current || current->damage_stamp() == record->damage_stamp();
  if (!health.is_suspect) waits_.record_check(segment_id, wait_generation, assessment);
  // A seal resolves the damage report, unless the segment is incomplete.
  if (is_closed &&
      (is_complete(assessment) ? !health.is_suspect : can_retire_locations(*record, assessment))) {
    if (is_complete(assessment) &&
        !co_await finish_discard(context_, *record, *assessment.snapshot))
      co_return context_.options.check_interval* kStalledIntervalFactor;
    co_await seal_segment(*record, assessment);
    current = context_.table.find_segment(segment_id);
    health.is_sealed = current && current->is_sealed();
    // The marker reads this from the tracked segment.
    const bool awaits_deletion =
        health.are_fragments_deleted && record->is_retained() && get_stored_bytes(*record) > 0;
    if (current && !is_segment_pending(*current) && health.incomplete_fragments.empty() &&
        !waits_.is_segment_awaited(segment_id) && !awaits_deletion) {
      co_return std::nullopt;
    }
  }

  const Duration interval = context_.options.check_interval;
  const bool has_job = std::ranges::any_of(health.incomplete_fragments, [&](const auto& entry) {
    return scheduler_.find_job(segment_id, entry.first) != nullptr;
  });
  if (waits_.is_segment_awaited(segment_id)) {
    co_return health.is_sealed&& has_job ? interval : std::min(interval, kAwaitedCheckInterval);
  }
  if (health.is_sealed)
    co_return interval*(has_job ? kQueuedIntervalFactor : kStalledIntervalFactor);
  const bool has_payable_debt = std::ranges::any_of(
      health.incomplete_fragments, [](const auto& entry) { return entry.second.is_payable; });
  // Such a range still counts as a stripe in flight, which may hide a loss.
  const bool has_unsettled_ranges =
      !is_closed && !assessment.recoverable_ranges.get_difference(health.settled_ranges).empty();
  co_return has_changed || has_payable_debt || has_unsettled_ranges ? interval
                                                                    : interval* kIdleIntervalFactor;
}

Task<void> SegmentChecker::settle_referenced_ranges(const proto::SegmentRecord& record,
                                                    SegmentAssessment& assessment,
                                                    SegmentHealth& health) {
  const Result<SegmentReferences> references =
      co_await context_.shared.references.collect_segment_references(record.layout().segment_id());
  settle_ranges(references ? references->ranges : assessment.recoverable_ranges, health);
  // A stripe can have been committed since the probe.
  assessment = co_await assess_segment(record);
}

Task<SegmentAssessment> SegmentChecker::assess_segment(const proto::SegmentRecord& record) {
  SegmentSnapshot snapshot = co_await prober_.probe_record(record);
  co_await context_.wait_for_request_turn();
  co_return SegmentAssessment(record, std::move(snapshot));
}

Task<void> SegmentChecker::resolve_undecided_ranges(
    const proto::SegmentRecord& record, bool is_answer_needed,
    const std::optional<SegmentReferences>& earlier_references, SegmentAssessment& assessment,
    SegmentHealth& health) {
  // In an open segment, most undecided ranges are writes in progress, and gone by the next check.
  const RangeSet lasting_ranges = assessment.undecided_ranges.get_intersection(
      std::exchange(health.undecided_ranges, assessment.undecided_ranges));
  health.unreferenced_ranges = health.unreferenced_ranges.get_intersection(lasting_ranges);
  const bool is_urgent = is_answer_needed && (!assessment.undecided_ranges.empty() ||
                                              assessment.may_have_invisible_writes);
  if (!is_urgent && !health.needs_reference_check && health.unavailable_bytes == 0 &&
      lasting_ranges == health.unreferenced_ranges) {
    co_return;
  }

  const SegmentId segment_id = record.layout().segment_id();
  Result<SegmentReferences> references = earlier_references.value_or(SegmentReferences());
  if (!earlier_references) {
    references = co_await context_.shared.references.collect_segment_references(segment_id);
    co_await context_.wait_for_request_turn();
  }
  if (!references) {
    // Unknown counts as missing.
    RangeSet unknown_ranges =
        assessment.undecided_ranges.get_difference(health.unreferenced_ranges);
    unknown_ranges.add(health.found_ranges.get_difference(assessment.recoverable_ranges));
    health.unavailable_bytes = unknown_ranges.get_total_length();
    health.unavailable_backup_bytes = 0;
    health.lowest_shard_count = std::min(
        health.lowest_shard_count, assessment.snapshot->get_lowest_shard_count(unknown_ranges));
    assessment.leave_ranges_undecided();
    co_return;
  }
  health.unreferenced_ranges = lasting_ranges.get_difference(references->ranges);
  if (!references->ranges.get_difference(assessment.recoverable_ranges).empty()) {
    assessment = co_await assess_segment(record);
  }
  assessment.resolve_ranges(*references);
  health.needs_reference_check = false;
  health.found_ranges.add(references->ranges);
  co_await resolve_backup_ranges(record, assessment, health);
  const uint64_t unavailable_bytes = assessment.unavailable_ranges.get_total_length();
  if (std::exchange(health.unavailable_bytes, unavailable_bytes) == 0 && unavailable_bytes > 0) {
    QFS_LOG_WARNING(
        "segment_id={:016x}: {} bytes of files or backups have fewer than {} reachable shards",
        segment_id, unavailable_bytes, kDataShardCount);
  }
  health.lowest_shard_count =
      std::min(health.lowest_shard_count,
               assessment.snapshot->get_lowest_shard_count(assessment.unavailable_ranges));
}

// The cluster lacks a backup's references, so any range that was committed may be one of them.
Task<void> SegmentChecker::resolve_backup_ranges(const proto::SegmentRecord& record,
                                                 SegmentAssessment& assessment,
                                                 SegmentHealth& health) {
  const SegmentId segment_id = record.layout().segment_id();
  RangeSet ranges = health.found_ranges.get_difference(assessment.recoverable_ranges);
  ranges.add(assessment.possibly_committed_ranges);
  ranges.remove(assessment.unavailable_ranges);

  // Each new backup covers the segment again, so the report of a loss ends only with the segment.
  const RangeSet lost_ranges =
      ranges.get_difference(assessment.snapshot->get_ranges_with_possible_shards(kDataShardCount));
  if (!lost_ranges.empty() && assessment.unavailable_ranges.empty() && !record.is_retained() &&
      !record.needs_rewrite()) {
    proto::SegmentUpdate update = make_segment_update(segment_id);
    update.mutable_request_rewrite();
    (void)co_await context_.propose_update(std::move(update));
  }

  bool is_retained = false;
  if (!ranges.empty() || assessment.may_have_invisible_writes) {
    is_retained =
        (co_await retention_batcher_.submit_item(0, std::pair(record, health.are_fragments_deleted))
             .take_answer())
            .value_or(true);
  }
  health.unavailable_backup_bytes = is_retained ? ranges.get_total_length() : 0;
  health.may_have_invisible_backup_data = is_retained && assessment.may_have_invisible_writes;
  if (is_retained) assessment.unavailable_ranges.add(ranges);
  if (health.may_have_invisible_backup_data) assessment.leave_ranges_undecided();
}

Task<void> SegmentChecker::seal_segment(const proto::SegmentRecord& record,
                                        const SegmentAssessment& assessment) {
  const RangeSet sealed_ranges = RangeSet::from_proto(record.sealed_ranges()).value_or(RangeSet());
  RangeSet ranges = assessment.recoverable_ranges;
  // In a complete segment, no file or backup refers to a sealed range that is on no node. A
  // rollback across a discard leaves such ranges.
  const bool may_shrink = is_complete(assessment) && !record.is_retained() &&
                          !context_.table.get_header().has_stale_locations();
  ranges.add(may_shrink ? sealed_ranges.get_intersection(
                              assessment.snapshot->get_ranges_with_possible_shards(1))
                        : sealed_ranges);
  if (!is_segment_pending(record) && ranges == sealed_ranges) co_return;
  const SegmentId segment_id = record.layout().segment_id();
  proto::SegmentUpdate update = make_segment_update(segment_id);
  *update.mutable_seal()->mutable_ranges() = ranges.to_proto();
  *update.mutable_seal()->mutable_checked_locations() = record.layout().locations();
  update.mutable_seal()->set_resolved_damage_stamp(record.damage_stamp());
  std::vector<proto::SegmentUpdate> updates{std::move(update)};
  // An incomplete segment must stay pending for the next leader.
  if (!is_complete(assessment)) {
    updates.emplace_back(make_segment_update(segment_id)).mutable_report_damage();
  }
  (void)co_await context_.propose_updates(std::move(updates));
  if (record.layout().locations_size() == kShardCount) co_return;
  for (const proto::FragmentLocation& location : record.layout().locations()) {
    sweeper_.delete_orphan(segment_id, location);
  }
}

}  // namespace quorumfs
