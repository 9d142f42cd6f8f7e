#pragma once

#include <map>

#include "maintenance/rebalancing/rebalancing_policy.h"
#include "maintenance/repair/segment_monitor.h"

namespace quorumfs {

// Chooses fragments of the partition's sealed segments to move from fuller to emptier nodes, in
// rounds of bounded size. The SegmentMonitor relocates them, so the rebalancer stores nothing, and
// a new leader finishes the moves that have begun.
class Rebalancer {
 public:
  Rebalancer(const LeaderContext& context, SegmentMonitor& monitor, const FragmentSweeper& sweeper);

 private:
  struct Move {
    SegmentId segment_id = 0;
    NodeId source_id = 0;
    proto::FragmentLocation target;
    uint64_t fragment_bytes = 0;
  };

  Task<void> rebalance_periodically();
  bool has_payable_repair() const;
  // Returns moves with distinct segments, sources and targets.
  Task<std::vector<Move>> plan_round();
  // Examines the next page of the segments of `source`.
  std::optional<Move> find_move(const proto::ClusterMap& map, const proto::NodeRecord& source,
                                std::vector<const proto::NodeRecord*> targets,
                                const std::vector<Move>& planned_moves);
  // Returns true if the target has become the fragment's newest location.
  Task<bool> run_move(const Move& move);

  const LeaderContext& context_;
  SegmentMonitor& monitor_;
  const FragmentSweeper& sweeper_;
  prometheus::Counter& moved_bytes_;
  // For each source, where the search in the per-node index continues.
  std::map<NodeId, SegmentId> cursors_;
  TaskScope tasks_;
};

}  // namespace quorumfs
