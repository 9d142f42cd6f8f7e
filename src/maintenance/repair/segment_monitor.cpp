#include "maintenance/repair/segment_monitor.h"

#include "maintenance/partition_calls.h"
#include "metadata/segments/segment_layout.h"

namespace quorumfs {

namespace {
constexpr std::array<size_t, 2> kMaxRunningChecks = {1024, 128};
// The checks that start in one turn share their probe requests. With a turn for each check, a busy
// leader would send one request per fragment.
constexpr int kChecksPerTurn = 32;
}  // namespace

SegmentMonitor::SegmentMonitor(const LeaderContext& context, EpochTracker& epochs,
                               FragmentSweeper& sweeper)
    : context_(context),
      epochs_(epochs),
      tick_origin_(context.runtime.get_time()),
      checker_(context, epochs, sweeper, waits_,
               std::bind_front(&SegmentMonitor::handle_job_completion, this),
               std::bind_front(&SegmentMonitor::request_check, this)),
      tasks_(context.runtime) {
  context_.table.set_pending_observer(
      std::bind_front(&SegmentMonitor::handle_pending_segment, this));
  tasks_.spawn(load_pending_segments());
  tasks_.spawn(dispatch_checks());
  tasks_.spawn(check_closed_segments());
}

SegmentMonitor::~SegmentMonitor() { context_.table.set_pending_observer(nullptr); }

void SegmentMonitor::request_check(SegmentId segment_id) {
  TrackedSegment* segment = track_segment(segment_id);
  if (segment == nullptr) {
    checker_.forget_segment(segment_id);
    return waits_.record_deletion(segment_id);
  }
  segment->is_check_requested = true;
  schedule_check(segment_id, *segment, context_.runtime.get_time());
}

Task<void> SegmentMonitor::request_checks(const std::vector<SegmentId>& segment_ids) {
  for (size_t i = 0; i < segment_ids.size(); ++i) {
    request_check(segment_ids[i]);
    if (i % 256 == 255) co_await context_.wait_for_scan_turn();
  }
}

void SegmentMonitor::check_unsealed_segments() {
  for (auto& [segment_id, segment] : segments_) {
    if (segment.health.is_sealed) continue;
    segment.is_report_outdated = true;
    request_check(segment_id);
  }
}

void SegmentMonitor::request_move(SegmentId segment_id, const proto::FragmentLocation& target) {
  if (TrackedSegment* segment = track_segment(segment_id)) segment->health.move_target = target;
  request_check(segment_id);
}

void SegmentMonitor::request_discard(SegmentId segment_id, RangeSet blocks) {
  if (TrackedSegment* segment = track_segment(segment_id))
    segment->health.blocks_to_discard = std::move(blocks);
  request_check(segment_id);
}

bool SegmentMonitor::has_pending_discard(SegmentId segment_id) const {
  const auto entry = segments_.find(segment_id);
  return entry != segments_.end() && !entry->second.health.blocks_to_discard.empty();
}

void SegmentMonitor::check_incomplete_segments(NodeId node_id) {
  for (auto& [segment_id, segment] : segments_) {
    const SegmentHealth& health = segment.health;
    // An empty segment has no incomplete fragments.
    const bool is_empty_and_unanswered = health.recoverable_bytes == 0 && health.redundancy &&
                                         health.redundancy->incarnations.size() < kShardCount;
    if (health.unavailable_bytes > 0 || is_empty_and_unanswered) {
      schedule_check(segment_id, segment, context_.runtime.get_time());
    }
    for (const auto& [shard_index, fragment] : health.incomplete_fragments) {
      if (fragment.node_id == node_id)
        schedule_check(segment_id, segment, context_.runtime.get_time());
    }
  }
}

bool SegmentMonitor::is_check_settled(SegmentId segment_id) const {
  const auto entry = segments_.find(segment_id);
  if (entry == segments_.end()) return true;
  const TrackedSegment& segment = entry->second;
  return !segment.health.is_sealed && !segment.is_check_requested && !segment.is_checking;
}

bool SegmentMonitor::has_segments_to_seal() const {
  return std::ranges::any_of(segments_, [&](const auto& entry) {
    const SegmentHealth& health = entry.second.health;
    return !health.is_sealed && epochs_.is_segment_closed(entry.first) &&
           health.unavailable_bytes == 0 &&
           std::ranges::all_of(health.incomplete_fragments,
                               [](const auto& fragment) { return fragment.second.is_payable; });
  });
}

Result<proto::WaitForBackfillResponse> SegmentMonitor::poll_wait(
    uint64_t wait_id, Task<std::set<SegmentId>> list_suspects) {
  waits_.remove_expired_waits(context_.runtime.get_time());
  QFS_ASSIGN_OR_RETURN(const bool is_new, waits_.renew_wait(wait_id, context_.runtime.get_time()));
  if (is_new) tasks_.spawn(start_wait(wait_id, std::move(list_suspects)));
  proto::WaitForBackfillResponse progress = waits_.get_progress(wait_id);
  if (const std::optional<SegmentId> segment_id = waits_.find_remaining_segment(wait_id)) {
    const auto entry = segments_.find(*segment_id);
    const SegmentHealth health = entry != segments_.end() ? entry->second.health : SegmentHealth();
    progress.set_reason(
        fmt::format("segment {:016x} {}", *segment_id, describe_health(health, context_.view)));
  }
  return progress;
}

SegmentMonitor::TrackedSegment* SegmentMonitor::track_segment(SegmentId segment_id) {
  if (const auto entry = segments_.find(segment_id); entry != segments_.end())
    return &entry->second;
  const auto record = context_.table.find_segment(segment_id);
  if (!record) return nullptr;
  TrackedSegment& segment = segments_[segment_id];
  segment.health.is_sealed = record->is_sealed();
  segment.health.is_redundancy_known = !is_segment_pending(*record);
  segment.due_time = kNoDeadline;
  return &segment;
}

void SegmentMonitor::handle_pending_segment(SegmentId segment_id, bool is_new) {
  TrackedSegment* segment = track_segment(segment_id);
  const std::optional<proto::SegmentRecord> record = context_.table.find_segment(segment_id);
  if (segment == nullptr || !record) return;
  segment->health.is_redundancy_known = is_new;
  if (is_new) segment->health.redundancy = checker_.get_best_redundancy(record->layout());
  segment->is_check_requested = true;
  schedule_check(
      segment_id, *segment,
      get_next_tick(segment_id, is_new ? Duration::zero() : SegmentChecker::kImmediateDelay));
}

void SegmentMonitor::schedule_check(SegmentId segment_id, TrackedSegment& segment,
                                    TimePoint due_time) {
  if (due_time >= segment.due_time) return;
  if (!segment.is_checking) {
    CheckQueue& queue = queues_[segment.health.is_sealed];
    queue.due_checks.erase({segment.due_time, segment_id});
    queue.due_checks.insert({due_time, segment_id});
    queues_changed_.notify_all();
  }
  segment.due_time = due_time;
}

// Segments with the same phase share requests, which saves much only if there are few nodes. A
// large cluster has more phases, and thereby an even load on its network.
TimePoint SegmentMonitor::get_next_tick(SegmentId segment_id, Duration delay) const {
  const Duration interval = context_.options.check_interval;
  const TimePoint now = context_.runtime.get_time();
  if (delay > Duration::zero() && delay < interval) return now + delay;
  const int64_t phase_count =
      1 + (context_.view.get_map()->nodes_size() - 1) / int64_t{ProbePacer::kMaxStepNodeCount};
  const auto counter = static_cast<int64_t>(segment_id & kMaxSegmentCounter);
  const Duration phase = interval * (counter % phase_count) / phase_count;
  return now - (now - tick_origin_ + phase) % interval + std::max(delay, interval);
}

void SegmentMonitor::handle_job_completion(const RebuildJob& job, const Result<void>& result) {
  const auto entry = segments_.find(job.segment_id);
  if (entry == segments_.end()) return;
  TrackedSegment& segment = entry->second;
  if (!result) segment.health.move_target.reset();
  const auto fragment = segment.health.incomplete_fragments.find(job.target.shard_index());
  if (fragment != segment.health.incomplete_fragments.end() &&
      fragment->second.node_id == job.target.node_id()) {
    fragment->second.rebuild_error = result ? std::nullopt : std::optional(result.error());
    if (result) fragment->second.rebuild_success_time = context_.runtime.get_time();
  }
  // The next regular check of an open segment is soon enough, and covers more new writes.
  const bool is_urgent = result && (job.is_repair || epochs_.is_segment_closed(job.segment_id) ||
                                    waits_.is_segment_awaited(job.segment_id));
  schedule_check(job.segment_id, segment,
                 get_next_tick(job.segment_id, is_urgent ? SegmentChecker::kImmediateDelay
                                                         : context_.options.check_interval));
}

Task<void> SegmentMonitor::load_pending_segments() {
  co_await request_checks(co_await context_.list_all_segments(
      std::bind_front(&SegmentTable::list_pending_segments, &context_.table)));
  pending_segments_loaded_.set();
}

Task<void> SegmentMonitor::dispatch_checks() {
  while (true) {
    const TimePoint now = context_.runtime.get_time();
    waits_.remove_expired_waits(now);
    const Deadline start_time = std::min(get_next_start_time(0), get_next_start_time(1));
    if (start_time > now) {
      co_await queues_changed_.wait(start_time);
      continue;
    }
    co_await context_.wait_for_request_turn();
    for (size_t i = 0; i < queues_.size(); ++i) start_due_checks(i);
  }
}

Deadline SegmentMonitor::get_next_start_time(size_t queue_index) const {
  const CheckQueue& queue = queues_[queue_index];
  if (queue.due_checks.empty() || queue.running_count >= kMaxRunningChecks[queue_index])
    return kNoDeadline;
  return queue.due_checks.begin()->first;
}

void SegmentMonitor::start_due_checks(size_t queue_index) {
  CheckQueue& queue = queues_[queue_index];
  const TimePoint now = context_.runtime.get_time();
  for (int i = 0; i < kChecksPerTurn && get_next_start_time(queue_index) <= now; ++i) {
    const SegmentId segment_id = queue.due_checks.begin()->second;
    queue.due_checks.erase(queue.due_checks.begin());
    ++queue.running_count;
    segments_.at(segment_id).is_checking = true;
    // The start then counts towards the time slice of the admission queue.
    tasks_.spawn_immediately(run_check(segment_id, queue));
  }
}

Task<void> SegmentMonitor::check_closed_segments() {
  while (true) {
    co_await epochs_.get_closure_queue().wait();
    for (auto& [segment_id, segment] : segments_) {
      if (!segment.health.is_sealed && epochs_.is_segment_closed(segment_id)) {
        schedule_check(segment_id, segment, context_.runtime.get_time());
      }
    }
  }
}

Task<void> SegmentMonitor::start_wait(uint64_t wait_id, Task<std::set<SegmentId>> list_suspects) {
  while (!co_await context_.replica.wait_for_read_barrier(context_.runtime.get_time() +
                                                          kPartitionCallTimeout)) {
    co_await context_.runtime.sleep_for(SegmentChecker::kAwaitedCheckInterval);
    if (!waits_.has_wait(wait_id)) co_return;
  }
  std::set<SegmentId> awaited_ids = co_await list_suspects;
  co_await pending_segments_loaded_.wait();
  for (const auto& [segment_id, segment] : segments_) awaited_ids.insert(segment_id);
  const std::vector<SegmentId> segment_ids(awaited_ids.begin(), awaited_ids.end());
  waits_.set_segments(wait_id, segment_ids);
  co_await request_checks(segment_ids);
}

Task<void> SegmentMonitor::run_check(SegmentId segment_id, CheckQueue& queue) {
  TrackedSegment& segment = segments_.at(segment_id);
  segment.is_check_requested = false;
  segment.due_time = kNoDeadline;
  if (check_observer_) check_observer_(segment_id);
  const std::optional<Duration> delay = co_await checker_.run_check(segment_id, segment.health);
  --queue.running_count;
  queues_changed_.notify_all();
  segment.is_checking = false;
  if (!segment.is_check_requested) segment.is_report_outdated = false;
  TimePoint due_time = std::exchange(segment.due_time, kNoDeadline);
  if (delay) due_time = std::min(due_time, get_next_tick(segment_id, *delay));
  if (delay || segment.is_check_requested) {
    schedule_check(segment_id, segment, due_time);
  } else {
    segments_.erase(segment_id);
    checker_.forget_segment(segment_id);
  }
}

}  // namespace quorumfs
