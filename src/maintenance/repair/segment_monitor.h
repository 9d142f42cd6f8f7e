#pragma once

#include <array>
#include <map>
#include <set>

#include "maintenance/repair/segment_checker.h"

namespace quorumfs {

// Schedules checks of the partition's pending segments, and of others on request, until each is
// sealed and has 14 durable shards. Every check is a task of its own, so no segment waits for
// another.
class SegmentMonitor {
 public:
  using CheckObserver = std::function<void(SegmentId)>;

  struct TrackedSegment {
    SegmentHealth health;
    // While `is_checking`: the earliest time that was requested for the next check.
    TimePoint due_time;
    bool is_checking = false;
    // No check has started since the last request_check().
    bool is_check_requested = false;
    // No check has started and ended since the last check_unsealed_segments().
    bool is_report_outdated = false;
  };

  SegmentMonitor(const LeaderContext& context, EpochTracker& epochs, FragmentSweeper& sweeper);
  ~SegmentMonitor();

  // Checks the segment as soon as possible. Does nothing if it is absent.
  void request_check(SegmentId segment_id);
  // Like request_check(), without blocking the event loop.
  Task<void> request_checks(const std::vector<SegmentId>& segment_ids);
  // Makes the next complete report cover the writes that were acknowledged before the call.
  void check_unsealed_segments();
  // Like request_check(). If that check finds the segment complete, the fragment with the
  // shard index of `target` is relocated there.
  void request_move(SegmentId segment_id, const proto::FragmentLocation& target);
  // Like request_check(). That check first discards those of `blocks` that no file or backup refers
  // to, so that no seal records them again. Later checks repeat it after an error.
  void request_discard(SegmentId segment_id, RangeSet blocks);
  bool has_pending_discard(SegmentId segment_id) const;
  // Checks the segments whose last check had no answer from `node_id`, which is up again.
  void check_incomplete_segments(NodeId node_id);
  // True if the segment was checked after the last request, and any leader knows what it lacks.
  bool is_check_settled(SegmentId segment_id) const;
  // True while a closed segment is neither sealed nor known to lack shards.
  bool has_segments_to_seal() const;

  // Until this is true, a segment that is not tracked may be open or damaged.
  bool has_loaded_pending_segments() const { return pending_segments_loaded_.is_set(); }
  const std::map<SegmentId, TrackedSegment>& get_tracked_segments() const { return segments_; }

  // `observer`, unless it is null, is called at the start of each check. Every change of a layout
  // is followed by a check.
  void set_check_observer(CheckObserver observer) { check_observer_ = std::move(observer); }

  // Starts or continues a `backfill wait`. A new one runs `list_suspects`, and then waits for those
  // segments and the tracked ones. Errors: kBusy.
  Result<proto::WaitForBackfillResponse> poll_wait(uint64_t wait_id,
                                                   Task<std::set<SegmentId>> list_suspects);

 private:
  // Open and sealed segments have a queue each, so that a check of all segments does not delay
  // backfill.
  struct CheckQueue {
    std::set<std::pair<TimePoint, SegmentId>> due_checks;
    size_t running_count = 0;
  };

  TrackedSegment* track_segment(SegmentId segment_id);
  void handle_pending_segment(SegmentId segment_id, bool is_new);
  void schedule_check(SegmentId segment_id, TrackedSegment& segment, TimePoint due_time);
  TimePoint get_next_tick(SegmentId segment_id, Duration delay) const;
  void handle_job_completion(const RebuildJob& job, const Result<void>& result);

  Task<void> load_pending_segments();
  Task<void> dispatch_checks();
  // Returns kNoDeadline if the queue is empty or at its limit of running checks.
  Deadline get_next_start_time(size_t queue_index) const;
  void start_due_checks(size_t queue_index);
  Task<void> check_closed_segments();
  Task<void> start_wait(uint64_t wait_id, Task<std::set<SegmentId>> list_suspects);

  Task<void> run_check(SegmentId segment_id, CheckQueue& queue);

  const LeaderContext& context_;
  EpochTracker& epochs_;
  CheckObserver check_observer_;
  BackfillWaits waits_;
  std::map<SegmentId, TrackedSegment> segments_;
  Event pending_segments_loaded_;
  // Indexed by SegmentHealth::is_sealed.
  std::array<CheckQueue, 2> queues_;
  WaitQueue queues_changed_;
  // Checks are due at multiples of the interval from here, less the segment's phase.
  TimePoint tick_origin_;
  SegmentChecker checker_;
  TaskScope tasks_;
};

}  // namespace quorumfs
