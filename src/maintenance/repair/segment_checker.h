#pragma once

#include "maintenance/repair/backfill_waits.h"
#include "maintenance/repair/damage_verifier.h"
#include "maintenance/repair/rebuild_planner.h"

namespace quorumfs {

// Runs single checks for the SegmentMonitor. A check probes a segment's fragments, starts the
// rebuilds that they need, and seals the segment once it is closed and complete.
class SegmentChecker {
 public:
  static constexpr Duration kImmediateDelay = 20ms;
  static constexpr Duration kAwaitedCheckInterval = 1s;

  // The handlers are called at the end of each rebuild and of each verification that a check has
  // started.
  SegmentChecker(const LeaderContext& context, EpochTracker& epochs, FragmentSweeper& sweeper,
                 BackfillWaits& waits, RebuildScheduler::CompletionHandler handle_job_completion,
                 std::function<void(SegmentId)> handle_verification);

  // Returns the delay until the next check, or nullopt if the segment needs none. At most one check
  // of a segment may run at a time.
  Task<std::optional<Duration>> run_check(SegmentId segment_id, SegmentHealth& health);
  // Call it once the segment needs no further check.
  void forget_segment(SegmentId segment_id) { verifier_.forget_segment(segment_id); }
  // Returns the redundancy of `layout` if every node that is up holds everything.
  CheckedRedundancy get_best_redundancy(const proto::SegmentLayout& layout) const;

 private:
  Task<Result<void>> discard_requested_blocks(SegmentId segment_id, SegmentHealth& health);
  Task<std::optional<Duration>> check_segment(SegmentId segment_id, SegmentHealth& health);
  Task<void> settle_referenced_ranges(const proto::SegmentRecord& record,
                                      SegmentAssessment& assessment, SegmentHealth& health);
  Task<SegmentAssessment> assess_segment(const proto::SegmentRecord& record);
  // `earlier_references`, if present, were read by this check before its probe.
  Task<void> resolve_undecided_ranges(const proto::SegmentRecord& record, bool is_answer_needed,
                                      const std::optional<SegmentReferences>& earlier_references,
                                      SegmentAssessment& assessment, SegmentHealth& health);
  Task<void> resolve_backup_ranges(const proto::SegmentRecord& record,
                                   SegmentAssessment& assessment, SegmentHealth& health);
  Task<void> seal_segment(const proto::SegmentRecord& record, const SegmentAssessment& assessment);

  const LeaderContext& context_;
  EpochTracker& epochs_;
  FragmentSweeper& sweeper_;
  BackfillWaits& waits_;
  FragmentProber prober_;
  // Tells whether a segment has a holder, from its record and its `are_fragments_deleted`.
  RequestBatcher<int, std::pair<proto::SegmentRecord, bool>, bool> retention_batcher_;
  RebuildScheduler scheduler_;
  RebuildPlanner planner_;
  DamageVerifier verifier_;
};

}  // namespace quorumfs
