#pragma once

#include "maintenance/reclamation/retention_tracker.h"
#include "maintenance/repair/segment_monitor.h"

namespace quorumfs {

// Mark and sweep: collects the references to the partition's closed segments, and deletes the
// segments that have none. If a partition fails, the work that does not need it is finished before
// its error is returned.
class SegmentMarker {
 public:
  SegmentMarker(const LeaderContext& context, const EpochTracker& epochs, SegmentMonitor& monitor,
                FragmentSweeper& sweeper);

  // Tells the owners of the segments that lost extents of this partition's files.
  Task<Result<void>> forward_hints();
  // Marks the closed segments that have a mark request.
  Task<Result<void>> mark_segments();
  // Like mark_segments(), for only `segment_ids`.
  Task<Result<void>> mark_selected_segments(std::vector<SegmentId> segment_ids);
  // Unlike the EpochTracker, it needs no answer of all partitions for a segment that has been
  // marked.
  bool has_closed_epoch(const proto::SegmentRecord& record) const;
  const RetentionTracker& get_retention() const { return retention_; }
  uint64_t get_deleted_count() const { return deleted_count_; }
  // Requests a mark and a check of the next segments in id order: the share of the table that
  // belongs to one reclamation interval of the sweep period.
  Task<Result<void>> advance_sweep();

 private:
  Task<Result<void>> mark_batch(std::vector<SegmentTable::MarkRequest> requests,
                                PartitionErrors& errors);
  void finish_deletion(const proto::SegmentRecord& record);

  const LeaderContext& context_;
  const EpochTracker& epochs_;
  SegmentMonitor& monitor_;
  FragmentSweeper& sweeper_;
  prometheus::Counter& deleted_segment_counter_;
  prometheus::Counter& reclaimed_bytes_counter_;
  RetentionTracker retention_{context_, monitor_};
  Semaphore mark_mutex_{1};
  uint64_t deleted_count_ = 0;
};

}  // namespace quorumfs
