#pragma once

#include <vector>

#include "cluster/placement.h"
#include "common/time.h"
#include "io/runtime/task.h"
#include "proto/segments.pb.h"

namespace quorumfs {

// The data path's view of the segment tables in the metadata partitions.
class SegmentDirectory {
 public:
  virtual ~SegmentDirectory() = default;

  // Registers a new segment on `nodes`, in `min_epoch` or later. No id is returned twice.
  virtual Task<Result<SegmentId>> open_segment(SegmentNodes nodes, Epoch min_epoch,
                                               Deadline deadline) = 0;

  // `segment_ids` have one owner partition. Returns their current layouts in order; that of a
  // reclaimed segment has no locations.
  virtual Task<Result<std::vector<proto::SegmentLayout>>> fetch_layouts(
      std::vector<SegmentId> segment_ids, Deadline deadline) = 0;

  // Asks the owner, in the background, to repair the segment. `has_checksum_mismatch` means that
  // a node returned wrong bytes instead of an error.
  virtual void report_damage(SegmentId segment_id, bool has_checksum_mismatch) = 0;
  // Waits until the owners have the reports of checksum mismatches, which no node can notice.
  virtual Task<void> wait_for_mismatch_reports(Deadline) { co_return; }

  // Returns what `owner` demands of writers that add to its backfill debt.
  virtual Task<Result<proto::WriteAdmission>> fetch_write_admission(PartitionId owner,
                                                                    Deadline deadline) = 0;
};

}  // namespace quorumfs
