#pragma once

#include <map>

#include "maintenance/health/status_reporter.h"
#include "maintenance/reclamation/segment_compactor.h"
#include "maintenance/reclamation/segment_marker.h"
#include "storage/rate_limiter.h"

namespace quorumfs {

// Schedules marking, compaction and merging for one partition: periodically at a limited rate, and
// at full speed for `gc run`.
class Reclaimer {
 public:
  Reclaimer(const LeaderContext& context, SpaceMonitor& space, EpochTracker& epochs,
            SegmentMonitor& monitor, FragmentSweeper& sweeper, const StatusReporter& reporter);
  ~Reclaimer() { merge_backlog_age_.Set(0); }

  // Starts a step of `gc run` or returns its progress. Errors: kBusy.
  Result<proto::RunReclamationResponse> poll_step(const proto::RunReclamationRequest& request);
  // Like poll_step(), but a step that this leader has not started ends with kUnavailable.
  Result<proto::RunReclamationResponse> poll_started_step(
      const proto::RunReclamationRequest& request);
  const proto::RetentionUsage& get_retention_usage() const {
    return marker_.get_retention().get_usage();
  }

 private:
  struct StepState {
    proto::RunReclamationResponse response;
    TimePoint last_poll_time;
  };

  Task<void> sweep_periodically();
  Task<void> mark_periodically();
  Task<void> mark_after_closures();
  Task<void> confirm_swaps_periodically();
  Task<Result<void>> confirm_recorded_swaps();
  // Uniform over two intervals, so that even a short leadership gets a share of the passes.
  Duration draw_pass_delay() const;
  // Requests an epoch if the open segments hold a material share of the remaining space. Only
  // closed segments are reclaimed and rebalanced.
  void close_open_segments();
  void start_rewrites();
  // Returns false if the pass must be skipped.
  Task<bool> wait_for_rewrite_pass(Duration delay, bool may_use_reserve);
  Task<void> merge_periodically();
  // Returns true if the hinted files have used all of the pass's time.
  Task<bool> run_merge_pass();
  Task<void> report_merge_backlog_periodically();
  Task<void> compact_periodically();
  Task<double> throttle_rewrites(uint64_t cost_bytes);
  void log_failure(const char* activity, const Result<void>& result) const;

  // Merging frees nothing at once, so it must not use the reserve that compaction needs.
  bool has_enough_nodes(bool may_use_reserve) const;

  Task<void> run_step(proto::RunReclamationRequest request,
                      proto::RunReclamationResponse& response);
  // Requests sweeps of the nodes that may have orphans according to `counts`.
  Task<void> request_sweeps(const proto::FragmentCounts& counts);
  Task<Result<void>> execute_step(const proto::RunReclamationRequest& request,
                                  ExtentRewriter& rewriter);

  const LeaderContext& context_;
  SpaceMonitor& space_;
  EpochTracker& epochs_;
  SegmentMonitor& monitor_;
  FragmentSweeper& sweeper_;
  const StatusReporter& reporter_;
  RewriteState rewrite_state_;
  RateLimiter rewrite_limiter_;
  // The start of the last pass that has merged all hinted files that were due, or of this term.
  TimePoint merged_until_time_;
  prometheus::Gauge& merge_backlog_age_;
  SegmentMarker marker_;
  SegmentCompactor compactor_;
  // By run id and step.
  std::map<std::pair<uint64_t, int>, StepState> steps_;
  Semaphore step_mutex_{1};
  // Cancelled while a step runs.
  TaskScope rewrite_tasks_;
  TaskScope tasks_;
};

}  // namespace quorumfs
