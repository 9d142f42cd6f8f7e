#pragma once

#include <set>

#include "cluster/placement.h"
#include "maintenance/repair/segment_monitor.h"

namespace quorumfs {

// Finds the partition's segments of which one rack holds more than get_rack_limit() fragments, and
// has the SegmentMonitor move those to other racks. Placement and repair create such segments while
// nodes are down or full, and so does a change of the racks.
class RackBalancer {
 public:
  RackBalancer(const LeaderContext& context, SegmentMonitor& monitor);
  ~RackBalancer();

  const std::set<SegmentId>& get_misplaced_segments() const { return misplaced_segments_; }

 private:
  void classify_segment(SegmentId segment_id);
  // Classifies all segments if the racks have changed since the last call.
  Task<void> follow_rack_changes();
  Task<void> balance_periodically();
  // Returns true if a move is in progress.
  bool request_moves();
  // Returns the new location of a fragment of one of the segment's fullest racks.
  std::optional<proto::FragmentLocation> find_move(const proto::SegmentRecord& record) const;

  const LeaderContext& context_;
  SegmentMonitor& monitor_;
  // Of the labelled nodes, and the limit, as of the last follow_rack_changes().
  std::map<NodeId, std::string> racks_;
  int rack_limit_ = kShardCount;
  std::set<SegmentId> misplaced_segments_;
  std::set<SegmentId> moving_segments_;
  // Where request_moves() continues.
  SegmentId cursor_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs
