#pragma once

#include "maintenance/repair/segment_monitor.h"

namespace quorumfs {

// Finds the segments of which one node may have lost bytes, by comparing its index with their
// sealed ranges. No other node is asked, and no fragment file is opened.
class NodeComparison {
 public:
  NodeComparison(const LeaderContext& context, SegmentMonitor& segments);

  // Requests checks of those segments, and returns them. It waits while the node is not up. If the
  // node is up and does not answer for the relocation delay, all its remaining segments count.
  Task<std::vector<SegmentId>> check_differing_segments(NodeId node_id);

 private:
  // Fails unless the node answers for all of `segment_ids`.
  Task<Result<std::vector<SegmentId>>> select_differing_segments(
      NodeId node_id, std::span<const SegmentId> segment_ids);

  const LeaderContext& context_;
  SegmentMonitor& segments_;
  FragmentProber prober_;
  Semaphore request_slots_;
};

}  // namespace quorumfs
