#include "maintenance/reclamation/reclaimer.h"

#include "cluster/placement.h"
#include "common/log.h"
#include "maintenance/fragment_counts.h"
#include "maintenance/partition_calls.h"
#include "maintenance/reclamation/file_merger.h"
#include "maintenance/reclamation/swap_confirmation.h"
#include "metadata/state/command_codec.h"
#include "storage/background_pacer.h"

namespace quorumfs {

namespace {
using Request = proto::RunReclamationRequest;

constexpr size_t kMaxStepCount = 256;
constexpr Duration kStepRetention = 10s;
constexpr Duration kSealTimeout = 30s;
constexpr Duration kPollInterval = 50ms;
// Automatic rewrites pause while backfill is this far behind.
constexpr Duration kPauseDebtAge = 45s;
// An epoch makes every client open new segments, which less than this share of the writable space
// does not justify.
constexpr uint64_t kMaterialOpenPercent = 1;
}  // namespace

Reclaimer::Reclaimer(const LeaderContext& context, SpaceMonitor& space, EpochTracker& epochs,
                     SegmentMonitor& monitor, FragmentSweeper& sweeper,
                     const StatusReporter& reporter)
    : context_(context),
      space_(space),
      epochs_(epochs),
      monitor_(monitor),
      sweeper_(sweeper),
      reporter_(reporter),
      rewrite_state_{.pacer{context.runtime, context.partition}},
      rewrite_limiter_(context.runtime, context.options.compaction_bytes_per_second),
      merged_until_time_(context.runtime.get_time()),
      merge_backlog_age_(context.runtime.get_metrics().get_gauge(
          "merge_backlog_age_seconds",
          "Time since the start of the last pass that has merged all fragmented files that were "
          "due",
          {{"partition", std::to_string(context.get_partition_id())}})),
      marker_(context, epochs, monitor, sweeper),
      compactor_(context, monitor, marker_, sweeper),
      rewrite_tasks_(context.runtime),
      tasks_(context.runtime) {
  tasks_.spawn(sweep_periodically());
  tasks_.spawn(mark_periodically());
  tasks_.spawn(mark_after_closures());
  tasks_.spawn(confirm_swaps_periodically());
  start_rewrites();
}

Result<proto::RunReclamationResponse> Reclaimer::poll_step(const Request& request) {
  const TimePoint now = context_.runtime.get_time();
  std::erase_if(steps_, [&](const auto& entry) {
    return entry.second.response.is_complete() &&
           entry.second.last_poll_time + kStepRetention < now;
  });
  const std::pair<uint64_t, int> key(request.run_id(), request.step());
  if (!steps_.contains(key)) {
    if (steps_.size() >= kMaxStepCount) {
      return make_error(ErrorCode::kBusy, "{} steps of gc runs are recent or in progress",
                        steps_.size());
    }
    tasks_.spawn(run_step(request, steps_[key].response));
  }
  steps_[key].last_poll_time = now;
  return steps_[key].response;
}

Result<proto::RunReclamationResponse> Reclaimer::poll_started_step(const Request& request) {
  if (steps_.contains({request.run_id(), request.step()})) return poll_step(request);
  proto::RunReclamationResponse response;
  response.set_is_complete(true);
  *response.mutable_error() =
      make_error_record({ErrorCode::kUnavailable, "the leader changed during the step"});
  return response;
}

Task<void> Reclaimer::sweep_periodically() {
  while (true) {
    co_await context_.runtime.sleep_for(draw_pass_delay());
    log_failure("the periodic sweep", co_await marker_.advance_sweep());
    log_failure("erasing retention scopes",
                co_await marker_.get_retention().erase_obsolete_scopes());
  }
}

Task<void> Reclaimer::mark_periodically() {
  while (context_.options.is_reclamation_enabled) {
    co_await space_.sleep_for_scaled_delay(draw_pass_delay());
    if (space_.is_space_low()) close_open_segments();
    log_failure("forwarding hints", co_await marker_.forward_hints());
    log_failure("marking", co_await marker_.mark_segments());
  }
}

// The first marks then share a round of reference queries with the seals.
Task<void> Reclaimer::mark_after_closures() {
  while (context_.options.is_reclamation_enabled) {
    co_await epochs_.get_closure_queue().wait();
    log_failure("marking", co_await marker_.mark_segments());
  }
}

// Separate from marking, so that a slow voter does not delay the deletion of other segments.
Task<void> Reclaimer::confirm_swaps_periodically() {
  while (context_.options.is_reclamation_enabled) {
    co_await space_.sleep_for_scaled_delay(context_.options.reclamation_interval / 2);
    log_failure("confirming swaps", co_await confirm_recorded_swaps());
  }
}

Task<Result<void>> Reclaimer::confirm_recorded_swaps() {
  if (context_.partition.get_tables().extents.list_unconfirmed_swaps(1).unconfirmed_swaps().empty())
    co_return {};
  co_return co_await confirm_swaps(context_.group_client, context_.get_partition_id());
}

Duration Reclaimer::draw_pass_delay() const {
  return Duration(
      context_.runtime.get_random_below(2 * context_.options.reclamation_interval.count()));
}

void Reclaimer::close_open_segments() {
  // At most one epoch is being closed at a time.
  if (epochs_.get_closed_epoch() < context_.view.get_map()->epoch()) return;
  uint64_t open_bytes = 0;
  SegmentId open_segment_id = 0;
  for (const auto& [segment_id, segment] : monitor_.get_tracked_segments()) {
    if (segment.health.is_sealed || epochs_.is_segment_closed(segment_id)) continue;
    open_bytes += segment.health.recoverable_bytes * kDataShardCount;
    open_segment_id = segment_id;
  }
  if (open_bytes * context_.view.get_map()->partition_count() >
      space_.get_writable_bytes() / 100 * kMaterialOpenPercent) {
    epochs_.request_closure(open_segment_id);
  }
}

// If merging waited for a long pass of compaction, its swaps would reach the replicas in a burst.
void Reclaimer::start_rewrites() {
  if (!context_.options.is_reclamation_enabled) return;
  if (context_.options.is_compaction_enabled) {
    rewrite_tasks_.spawn(merge_periodically());
    rewrite_tasks_.spawn(report_merge_backlog_periodically());
  }
  rewrite_tasks_.spawn(compact_periodically());
}

Task<bool> Reclaimer::wait_for_rewrite_pass(Duration delay, bool may_use_reserve) {
  co_await space_.sleep_for_scaled_delay(delay);
  rewrite_state_.pacer.sample_load();
  // Without a reserve, compaction frees garbage in place.
  co_return has_enough_nodes(may_use_reserve) ||
      (may_use_reserve && std::ranges::any_of(context_.view.get_map()->nodes(),
                                              &proto::NodeRecord::is_reserve_exhausted));
}

Task<void> Reclaimer::merge_periodically() {
  for (bool has_timed_out = false;;) {
    const Duration delay = has_timed_out
                               ? Duration::zero()
                               : context_.runtime.add_jitter(context_.options.reclamation_interval);
    has_timed_out = false;
    if (co_await wait_for_rewrite_pass(delay, /*may_use_reserve=*/false))
      has_timed_out = co_await run_merge_pass();
    rewrite_state_.pacer.record_merge_pass(has_timed_out);
  }
}

Task<bool> Reclaimer::run_merge_pass() {
  const TimePoint start_time = context_.runtime.get_time();
  // The time is limited, so that aged files do not delay the hinted ones, and the hints stay fresh.
  const Deadline deadline = start_time + space_.scale_delay(std::max<Duration>(
                                             3 * context_.options.reclamation_interval, 1min));
  MergeBudget budget(*context_.view.get_map());
  bool has_timed_out = false;
  const auto throttle = [&](uint64_t cost_bytes) {
    // A cancellation would discard the copies whose swaps wait for the pacer.
    has_timed_out = context_.runtime.get_time() >= deadline;
    if (has_timed_out) budget.mark_exhausted();
    return throttle_rewrites(cost_bytes);
  };
  ExtentRewriter rewriter(context_, rewrite_state_, throttle,
                          [&] { return !space_.is_space_low(); });
  const Result<void> result =
      co_await merge_fragmented_files(context_, rewriter, budget, /*is_urgent=*/false);
  log_failure("merging", result);
  if (!result || budget.is_exhausted()) co_return has_timed_out;
  merged_until_time_ = start_time;
  // The copies take space until their old segments are compacted and no backup retains them.
  if (space_.is_space_low()) co_return false;
  const auto aged_result =
      co_await run_with_deadline(merge_aged_files(context_, rewriter, budget), deadline);
  log_failure("merging", aged_result.value_or(Result<void>()));
  co_return false;
}

Task<void> Reclaimer::report_merge_backlog_periodically() {
  while (true) {
    merge_backlog_age_.Set(to_seconds(context_.runtime.get_time() - merged_until_time_));
    co_await context_.runtime.sleep_for(context_.options.reclamation_interval / 2);
  }
}

Task<void> Reclaimer::compact_periodically() {
  using Scope = SegmentCompactor::Scope;
  while (true) {
    const Duration delay = context_.runtime.add_jitter(context_.options.reclamation_interval);
    if (!co_await wait_for_rewrite_pass(delay, /*may_use_reserve=*/true)) continue;
    Scope scope = space_.is_space_low() ? Scope::kAllSegments : Scope::kIdleSegments;
    if (!context_.options.is_compaction_enabled) scope = Scope::kRequiredOnly;
    ExtentRewriter rewriter(
        context_, rewrite_state_, std::bind_front(&Reclaimer::throttle_rewrites, this),
        [&] { return !space_.is_space_low() && !compactor_.may_delay_repair(); });
    log_failure("compaction", co_await compactor_.compact_segments(
                                  scope, context_.partition.get_commit_watermark(), rewriter));
    log_failure("a read for compaction", rewriter.get_read_result());
  }
}

Task<double> Reclaimer::throttle_rewrites(uint64_t cost_bytes) {
  co_await rewrite_limiter_.acquire_bytes(cost_bytes);
  while (reporter_.get_payable_debt_age() > kPauseDebtAge) {
    co_await context_.runtime.sleep_for(context_.options.check_interval);
  }
  co_return space_.is_space_low() ? kFullUrgency : 0;
}

void Reclaimer::log_failure(const char* activity, const Result<void>& result) const {
  if (result) return;
  QFS_LOG_INFO("partition {}: {} failed and will be repeated: {}", context_.get_partition_id(),
               activity, format_error(result.error()));
}

bool Reclaimer::has_enough_nodes(bool may_use_reserve) const {
  return std::ranges::count_if(context_.view.get_map()->nodes(), [&](const auto& node) {
           return is_node_writable(node, may_use_reserve);
         }) >= kShardCount;
}

Task<void> Reclaimer::run_step(Request request, proto::RunReclamationResponse& response) {
  const auto permit = co_await step_mutex_.acquire();
  rewrite_tasks_.cancel_all();
  ExtentRewriter rewriter(
      context_, rewrite_state_,
      [&](uint64_t) -> Task<double> {
        response.set_rewritten_bytes(rewriter.get_rewritten_bytes());
        co_return kFullUrgency;
      },
      /*is_paced=*/[] { return false; });
  const uint64_t earlier_deleted_count = marker_.get_deleted_count();
  Result<void> result = co_await execute_step(request, rewriter);
  if (result) result = rewriter.get_read_result();
  if (!result) *response.mutable_error() = make_error_record(result.error());
  response.set_deleted_segment_count(marker_.get_deleted_count() - earlier_deleted_count);
  response.set_rewritten_bytes(rewriter.get_rewritten_bytes());
  response.set_is_complete(true);
  start_rewrites();
}

Task<void> Reclaimer::request_sweeps(const proto::FragmentCounts& counts) {
  const std::map<NodeId, CountComparison> comparisons =
      co_await compare_fragment_counts(context_, counts);
  for (const proto::NodeRecord& node : context_.view.get_map()->nodes()) {
    const auto comparison = comparisons.find(node.node_id());
    if (node.has_storage_role() &&
        (comparison == comparisons.end() || comparison->second.may_have_orphans)) {
      sweeper_.request_sweep(node.node_id());
    }
  }
}

Task<Result<void>> Reclaimer::execute_step(const Request& request, ExtentRewriter& rewriter) {
  // The table must have the mark requests of the run's earlier steps.
  QFS_CO_RETURN_IF_ERROR(co_await context_.replica.wait_for_read_barrier(
      context_.runtime.get_time() + kPartitionCallTimeout));
  if (epochs_.get_closed_epoch() < request.epoch()) {
    QFS_CO_RETURN_IF_ERROR(co_await epochs_.refresh_closed_epoch());
  }
  switch (request.step()) {
    case Request::STEP_FORWARD_HINTS:
      QFS_CO_RETURN_IF_ERROR(co_await marker_.forward_hints());
      co_return co_await confirm_recorded_swaps();
    case Request::STEP_MERGE_FILES: {
      if (!has_enough_nodes(/*may_use_reserve=*/false)) co_return Result<void>();
      MergeBudget budget(*context_.view.get_map());
      const Result<void> result =
          co_await merge_fragmented_files(context_, rewriter, budget, /*is_urgent=*/true);
      // Merging is optional, and the later steps free space.
      co_return has_error(result, ErrorCode::kNoSpace) ? Result<void>() : result;
    }
    case Request::STEP_COMPACT_SEGMENTS: {
      QFS_CO_RETURN_IF_ERROR(co_await marker_.mark_segments());
      // A segment's garbage is known once it is sealed.
      const Deadline deadline = context_.runtime.get_time() + kSealTimeout;
      while (monitor_.has_segments_to_seal() && context_.runtime.get_time() < deadline) {
        co_await context_.runtime.sleep_for(kPollInterval);
      }
      // With the current epoch, a step that is repeated under load would never run out of segments.
      co_return co_await compactor_.compact_segments(SegmentCompactor::Scope::kAllSegments,
                                                     request.epoch(), rewriter);
    }
    case Request::STEP_DELETE_SEGMENTS: {
      co_await request_sweeps(request.fragment_counts());
      QFS_CO_RETURN_IF_ERROR(co_await marker_.mark_segments());
      co_await sweeper_.finish_pending_work();
      co_return Result<void>();
    }
    default:
      co_return make_error(ErrorCode::kInvalidArgument, "unknown step {}", int{request.step()});
  }
}

}  // namespace quorumfs
