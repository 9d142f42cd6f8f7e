#pragma once

#include <vector>

#include "cluster/placement.h"
#include "common/time.h"
#include "io/task.h"
#include "proto/common.pb.h"

namespace quorumfs {

// The data path's view of the segment tables in the metadata partitions.
class SegmentDirectory {
 public:
  virtual ~SegmentDirectory() = default;

  // Registers a new segment on `nodes`, in `min_epoch` or later. No id is returned twice (D1).
  // Errors: kOverloaded if admission control refuses writers; otherwise the transport's.
  virtual Task<Result<SegmentId>> open_segment(SegmentNodes nodes, Epoch min_epoch,
                                               Deadline deadline) = 0;

  // `segment_ids` have one owner partition. Returns their current layouts in order; that of a
  // reclaimed segment has no locations.
  virtual Task<Result<std::vector<proto::SegmentLayout>>> fetch_layouts(
      std::vector<SegmentId> segment_ids, Deadline deadline) = 0;
};

}  // namespace quorumfs
