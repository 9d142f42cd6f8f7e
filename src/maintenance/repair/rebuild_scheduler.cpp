#include "maintenance/repair/rebuild_scheduler.h"

#include "common/log.h"
#include "metadata/segments/segment_layout.h"
#include "metadata/segments/segment_service.h"
#include "protocol/storage_methods.h"
#include "storage/background_pacer.h"

namespace quorumfs {

namespace {
constexpr int kBackfillWorkerCount = 4;
constexpr int kRepairWorkerCount = 2;
// Those counts apply to workers of the maximum weight.
constexpr uint64_t kMaxWorkerWeight = 2 << 20;
constexpr uint64_t kMinWorkerWeight = 128 << 10;
constexpr Duration kBackfillStepTimeout = 20s;
// Includes the wait for the target's rate limit, which all partitions share.
constexpr Duration kRepairStepTimeout = 60s;
constexpr Duration kMaxSnapshotAge = 10s;
constexpr Duration kOverloadRetryDelay = 500ms;
constexpr Duration kFullUrgencyDebtAge = 8min;

double compute_age_urgency(const RebuildJob& job, const MaintenanceOptions& options,
                           TimePoint now) {
  if (job.is_repair) return 0;
  // Rises from 0 to 1 in the second half of `limit`.
  const auto scale_age = [&](TimePoint start_time, Duration limit) {
    return 2 * to_seconds(now - start_time) / to_seconds(limit) - 1;
  };
  return std::max(
      scale_age(std::max(job.debt_start_time, job.payable_time), options.admission_debt_age),
      scale_age(job.debt_start_time, kFullUrgencyDebtAge));
}

// A job takes at least one latency of its target's disk, whatever its length. Late backfill is
// therefore limited by its length, and not by the number of jobs.
uint64_t compute_worker_weight(const RebuildJob& job, const MaintenanceOptions& options,
                               TimePoint now) {
  if (compute_age_urgency(job, options, now) <= 0) return kMaxWorkerWeight;
  return std::clamp(job.ranges.get_total_length(), kMinWorkerWeight, kMaxWorkerWeight);
}
}  // namespace

double compute_urgency(const RebuildJob& job, const MaintenanceOptions& options, TimePoint now) {
  const double loss_urgency =
      static_cast<double>(kWriteQuorum - job.lowest_shard_count) / (kWriteQuorum - kDataShardCount);
  return std::clamp(std::max(loss_urgency, compute_age_urgency(job, options, now)), 0.0,
                    kFullUrgency);
}

RebuildScheduler::RebuildScheduler(const LeaderContext& context, FragmentProber& prober,
                                   FragmentSweeper& sweeper, CompletionHandler completion_handler)
    : context_(context),
      prober_(prober),
      sweeper_(sweeper),
      completion_handler_(std::move(completion_handler)),
      backfilled_bytes_(context.runtime.get_metrics().get_counter(
          "backfill_rebuilt_bytes_total", "Fragment bytes rebuilt for recent writes")),
      repaired_bytes_(context.runtime.get_metrics().get_counter(
          "repair_rebuilt_bytes_total", "Fragment bytes rebuilt in sealed segments")),
      relocation_count_(context.runtime.get_metrics().get_counter(
          "fragment_relocations_total", "Fragments that were given a location on another node")),
      failure_count_(context.runtime.get_metrics().get_counter("rebuild_failures_total",
                                                               "Rebuild jobs that failed")),
      workers_(context.runtime) {}

void RebuildScheduler::submit_job(RebuildJob job) {
  const uint32_t shard_index = job.target.shard_index();
  if (const RebuildJob* existing = find_job(job.segment_id, shard_index)) {
    const bool is_running =
        !queues_[get_queue_key(*existing)].entries.contains(get_queue_entry(*existing));
    if (is_running && existing->target.node_id() == job.target.node_id()) return;
    cancel_job(job.segment_id, shard_index);
  }
  queues_[get_queue_key(job)].entries.insert(get_queue_entry(job));
  start_worker(get_queue_key(job));
  const FragmentKey key = get_fragment_key(job);
  jobs_[key] = std::make_shared<RebuildJob>(std::move(job));
}

void RebuildScheduler::cancel_job(SegmentId segment_id, uint32_t shard_index) {
  const RebuildJob* job = find_job(segment_id, shard_index);
  if (job == nullptr) return;
  queues_[get_queue_key(*job)].entries.erase(get_queue_entry(*job));
  jobs_.erase({segment_id, shard_index});
}

const RebuildJob* RebuildScheduler::find_job(SegmentId segment_id, uint32_t shard_index) const {
  const auto job = jobs_.find({segment_id, shard_index});
  return job == jobs_.end() ? nullptr : job->second.get();
}

size_t RebuildScheduler::count_queued_repairs(NodeId node_id) const {
  const auto queue = queues_.find({node_id, /*is_repair=*/true});
  return queue == queues_.end() ? 0 : queue->second.entries.size();
}

RebuildScheduler::FragmentKey RebuildScheduler::get_fragment_key(const RebuildJob& job) {
  return {job.segment_id, job.target.shard_index()};
}

RebuildScheduler::QueueKey RebuildScheduler::get_queue_key(const RebuildJob& job) {
  return {job.target.node_id(), job.is_repair};
}

RebuildScheduler::QueueEntry RebuildScheduler::get_queue_entry(const RebuildJob& job) {
  return {job.lowest_shard_count, job.debt_start_time, get_fragment_key(job)};
}

uint64_t RebuildScheduler::get_weight_limit(QueueKey queue_key) {
  return kMaxWorkerWeight * (queue_key.second ? kRepairWorkerCount : kBackfillWorkerCount);
}

bool RebuildScheduler::is_cancelled(const RebuildJob& job) const {
  return find_job(job.segment_id, job.target.shard_index()) != &job;
}

void RebuildScheduler::start_worker(QueueKey queue_key) {
  Queue& queue = queues_[queue_key];
  if (queue.entries.empty() || queue.worker_weight + kMaxWorkerWeight > get_weight_limit(queue_key))
    return;
  queue.worker_weight += kMaxWorkerWeight;
  workers_.spawn(run_worker(queue_key));
}

// A worker has the maximum weight between jobs, so that it can start any job.
Task<void> RebuildScheduler::run_worker(QueueKey queue_key) {
  Queue& queue = queues_[queue_key];
  while (!queue.entries.empty() && queue.worker_weight <= get_weight_limit(queue_key)) {
    const auto job =
        jobs_.at(std::get<FragmentKey>(queue.entries.extract(queue.entries.begin()).value()));
    const uint64_t unused_weight =
        kMaxWorkerWeight -
        compute_worker_weight(*job, context_.options, context_.runtime.get_time());
    queue.worker_weight -= unused_weight;
    if (unused_weight > 0) start_worker(queue_key);
    const Result<void> result = co_await run_job(*job);
    queue.worker_weight += unused_weight;
    if (!result) {
      failure_count_.Increment();
      QFS_LOG_DEBUG("rebuild of segment_id={:#x} shard_index={} on node_id={:#x} failed: {}",
                    job->segment_id, job->target.shard_index(), queue_key.first,
                    format_error(result.error()));
    }
    finish_job(*job, result);
    if (has_error(result, ErrorCode::kNotSent) || has_error(result, ErrorCode::kNoResponse) ||
        has_error(result, ErrorCode::kDeadlineExceeded) || has_error(result, ErrorCode::kNoSpace)) {
      // Each queued job would fail the same way; the next check may choose another target.
      prober_.report_slow_node(queue_key.first);
      for (const QueueEntry& entry : std::exchange(queue.entries, {})) {
        finish_job(*std::shared_ptr(jobs_.at(std::get<FragmentKey>(entry))), result);
      }
    }
  }
  queue.worker_weight -= kMaxWorkerWeight;
}

Task<Result<void>> RebuildScheduler::run_job(const RebuildJob& job) {
  const auto record = context_.table.find_segment(job.segment_id);
  if (!record) co_return Result<void>();
  if (get_primary_node(record->layout(), job.target.shard_index()) != job.target.node_id()) {
    QFS_CO_RETURN_IF_ERROR(co_await add_location(*record, job));
  }
  std::shared_ptr<const SegmentSnapshot> snapshot = job.snapshot;
  if (snapshot == nullptr || context_.runtime.get_time() > job.snapshot_time + kMaxSnapshotAge) {
    snapshot = std::make_shared<SegmentSnapshot>(co_await prober_.probe_record(*record));
  }
  Result<void> result;
  for (const RebuildStep& step : snapshot->plan_rebuild(job.target, job.ranges)) {
    if (is_cancelled(job)) break;
    const Result<void> step_result = co_await run_step(job, step);
    if (step_result) continue;
    result = step_result;
    // Damaged sources of one step say nothing about the other steps.
    if (!has_error(result, ErrorCode::kCorruption) &&
        !has_error(result, ErrorCode::kRangeMissing)) {
      break;
    }
  }
  co_return result;
}

Task<Result<void>> RebuildScheduler::add_location(const proto::SegmentRecord& record,
                                                  const RebuildJob& job) {
  const NodeId node_id = job.target.node_id();
  const uint32_t shard_index = job.target.shard_index();
  // The node must not keep a retired fragment of another shard index.
  std::vector<proto::FragmentId> retired_fragments;
  for (const proto::FragmentLocation& location : record.retired_locations()) {
    if (location.node_id() == node_id) {
      retired_fragments.push_back(make_fragment_id(job.segment_id, location.shard_index()));
    }
  }
  if (!retired_fragments.empty()) {
    QFS_CO_RETURN_IF_ERROR(co_await sweeper_.delete_fragments(node_id, retired_fragments));
  }
  proto::SegmentUpdate update = make_segment_update(job.segment_id);
  *update.mutable_add_location() = job.target;
  QFS_CO_RETURN_IF_ERROR(co_await context_.propose_update(std::move(update)));
  const auto updated = context_.table.find_segment(job.segment_id);
  if (!updated || get_primary_node(updated->layout(), shard_index) != node_id) {
    co_return make_error(ErrorCode::kConflict, "the segment table refused the location");
  }
  relocation_count_.Increment();
  co_return Result<void>();
}

Task<Result<void>> RebuildScheduler::run_step(const RebuildJob& job, const RebuildStep& step) {
  proto::RebuildFragmentRequest request;
  request.set_segment_id(job.segment_id);
  request.set_shard_index(job.target.shard_index());
  *request.mutable_ranges() = step.ranges.to_proto();
  request.mutable_sources()->Add(step.sources.begin(), step.sources.end());
  request.set_is_repair(job.is_repair);
  if (job.is_repair) {
    const bool is_copy = step.sources.front().shard_index() == job.target.shard_index();
    co_await repair_budget_.acquire_bytes(
        step.ranges.get_total_length() * (is_copy ? 1 : kDataShardCount), job.lowest_shard_count,
        [&] { return is_cancelled(job); });
  }
  const Duration timeout = job.is_repair ? kRepairStepTimeout : kBackfillStepTimeout;
  Deadline deadline = context_.runtime.get_time() + timeout;
  while (true) {
    if (is_cancelled(job)) co_return Result<void>();
    request.set_urgency(compute_urgency(job, context_.options, context_.runtime.get_time()));
    const std::optional<Peer> peer = context_.view.find_peer(job.target.node_id());
    if (!peer) co_return make_error(ErrorCode::kNotSent, "the target was removed");
    const auto response =
        co_await context_.rpc_client.call(*peer, kRebuildFragment, request, deadline);
    if (response) break;
    if (has_error(response, ErrorCode::kBusy)) {
      // The target works, at a limited rate.
      deadline = context_.runtime.get_time() + timeout;
    } else if (response.error().code != ErrorCode::kOverloaded ||
               context_.runtime.get_time() > deadline) {
      co_return Failure(response.error());
    }
    co_await context_.runtime.sleep_for(context_.runtime.add_jitter(kOverloadRetryDelay));
  }
  (job.is_repair ? repaired_bytes_ : backfilled_bytes_)
      .Increment(static_cast<double>(step.ranges.get_total_length()));
  co_return Result<void>();
}

void RebuildScheduler::finish_job(const RebuildJob& job, const Result<void>& result) {
  if (is_cancelled(job)) return;
  jobs_.erase(get_fragment_key(job));
  completion_handler_(job, result);
}

}  // namespace quorumfs
