#pragma once

#include <map>
#include <memory>
#include <set>

#include "maintenance/leader_context.h"
#include "maintenance/reclamation/fragment_sweeper.h"
#include "maintenance/repair/fragment_prober.h"
#include "maintenance/repair/repair_budget.h"

namespace quorumfs {

// Makes `target` hold `ranges` of a segment. If `target` is not the newest location of its shard
// index, the job first makes it that.
struct RebuildJob {
  SegmentId segment_id = 0;
  proto::FragmentLocation target;
  RangeSet ranges;
  // Null, or old by the time the job starts: the job probes the segment itself.
  std::shared_ptr<const SegmentSnapshot> snapshot;
  TimePoint snapshot_time;
  // Older data, as opposed to shards that recent writes missed.
  bool is_repair = false;
  // Jobs run in order of these two.
  int lowest_shard_count = 0;
  TimePoint debt_start_time;
  // IncompleteFragment::payable_time.
  TimePoint payable_time;
};

// Returns the urgency for the target's BackgroundPacer. It is full when the next loss would be
// final, and for backfill also when writers would be slowed or the 10 minutes are near.
double compute_urgency(const RebuildJob& job, const MaintenanceOptions& options, TimePoint now);

// Runs rebuild jobs. Each target node has one queue for backfill and one for repair, so neither a
// slow node nor rate-limited repair delays other work.
class RebuildScheduler {
 public:
  // Must not call the scheduler.
  using CompletionHandler = std::function<void(const RebuildJob& job, const Result<void>& result)>;

  RebuildScheduler(const LeaderContext& context, FragmentProber& prober, FragmentSweeper& sweeper,
                   CompletionHandler completion_handler);

  // A fragment has at most one job. `job` replaces a queued one, and a running one that has another
  // target; otherwise it is dropped.
  void submit_job(RebuildJob job);
  // A running job stops after its current step. Its completion is not reported.
  void cancel_job(SegmentId segment_id, uint32_t shard_index);
  // Returns null if the fragment has no queued or running job.
  const RebuildJob* find_job(SegmentId segment_id, uint32_t shard_index) const;
  // Returns the number of repair jobs for `node_id` that have not started.
  size_t count_queued_repairs(NodeId node_id) const;

 private:
  using FragmentKey = std::pair<SegmentId, uint32_t>;
  // The target, and `is_repair`.
  using QueueKey = std::pair<NodeId, bool>;
  using QueueEntry = std::tuple<int, TimePoint, FragmentKey>;
  struct Queue {
    std::set<QueueEntry> entries;
    // The sum of the workers' weights.
    uint64_t worker_weight = 0;
  };

  static FragmentKey get_fragment_key(const RebuildJob& job);
  static QueueKey get_queue_key(const RebuildJob& job);
  static QueueEntry get_queue_entry(const RebuildJob& job);
  static uint64_t get_weight_limit(QueueKey queue_key);

  bool is_cancelled(const RebuildJob& job) const;
  // Does nothing if the queue is empty or its workers have reached their limit.
  void start_worker(QueueKey queue_key);
  Task<void> run_worker(QueueKey queue_key);
  Task<Result<void>> run_job(const RebuildJob& job);
  Task<Result<void>> add_location(const proto::SegmentRecord& record, const RebuildJob& job);
  Task<Result<void>> run_step(const RebuildJob& job, const RebuildStep& step);
  void finish_job(const RebuildJob& job, const Result<void>& result);

  const LeaderContext& context_;
  FragmentProber& prober_;
  FragmentSweeper& sweeper_;
  CompletionHandler completion_handler_;
  prometheus::Counter& backfilled_bytes_;
  prometheus::Counter& repaired_bytes_;
  prometheus::Counter& relocation_count_;
  prometheus::Counter& failure_count_;
  std::map<FragmentKey, std::shared_ptr<const RebuildJob>> jobs_;
  std::map<QueueKey, Queue> queues_;
  RepairBudget repair_budget_{context_};
  TaskScope workers_;
};

}  // namespace quorumfs
