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
  // Updates `misplaced_segments_`, and returns the changes of the stored index.
  std::vector<proto::SegmentUpdate> classify_segments(std::span<const SegmentId> segment_ids);
  void handle_check(SegmentId segment_id);
  Task<Result<void>> store_updates(std::vector<proto::SegmentUpdate> updates);
  // Classifies the segments that a change of the racks or of the limit affects.
  Task<Result<void>> follow_rack_changes();
  Task<void> balance_periodically();
  // Returns true if a move is in progress.
  bool request_moves();
  // Returns the new location of a fragment of one of the segment's fullest racks.
  std::optional<proto::FragmentLocation> find_move(const proto::SegmentRecord& record) const;

  const LeaderContext& context_;
  SegmentMonitor& monitor_;
  // 0 if no node has a label.
  int rack_limit_;
  // `misplaced_segments_` is complete for these. They equal the table's once it has the index.
  std::map<NodeId, std::string> indexed_racks_;
  int indexed_rack_limit_;
  std::set<SegmentId> misplaced_segments_;
  std::set<SegmentId> moving_segments_;
  // Where request_moves() continues.
  SegmentId cursor_ = 0;
  TaskScope tasks_;
};

}  // namespace quorumfs
