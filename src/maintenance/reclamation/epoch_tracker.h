#pragma once

#include <set>

#include "io/runtime/task_scope.h"
#include "maintenance/leader_context.h"
#include "maintenance/reclamation/space_monitor.h"

namespace quorumfs {

// Raises the partition's commit watermark after each new epoch, and learns which epochs are closed
// in all partitions.
class EpochTracker {
 public:
  EpochTracker(const LeaderContext& context, SpaceMonitor& space);

  // Segments of lower epochs accept no commits in any partition. It only grows.
  Epoch get_closed_epoch() const { return closed_epoch_; }
  bool is_segment_closed(SegmentId segment_id) const {
    return get_segment_epoch(segment_id) < closed_epoch_;
  }
  // Notified when more segments may be closed.
  WaitQueue& get_closure_queue() { return closed_epoch_raised_; }

  // Reads the watermarks that are not known to have reached this partition's.
  Task<Result<void>> refresh_closed_epoch();
  // Asks the controller for a new epoch soon, unless the epoch of `segment_id` has ended.
  void request_closure(SegmentId segment_id);

 private:
  void update_closed_epoch();
  Task<void> follow_watermark_cache();
  Task<void> raise_watermarks();
  Task<void> poll_watermarks();
  Task<void> request_epochs();

  const LeaderContext& context_;
  SpaceMonitor& space_;
  Epoch closed_epoch_ = 0;
  WaitQueue closed_epoch_raised_;
  Epoch requested_epoch_ = 0;
  WaitQueue epoch_requested_;
  TaskScope tasks_;
};

}  // namespace quorumfs
