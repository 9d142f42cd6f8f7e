#pragma once

#include "maintenance/health/suspect_node_index.h"
#include "maintenance/repair/node_fragment_monitor.h"

namespace quorumfs {

// Computes a lower bound on the shards of every segment without probing any: those of its last
// check, less those on nodes that have failed or changed their incarnation since.
class RedundancyCounter {
 public:
  RedundancyCounter(const LeaderContext& context, const SegmentMonitor& segments,
                    const NodeFragmentMonitor& nodes)
      : context_(context), segments_(segments), nodes_(nodes), index_(context.table) {}

  // Reads what count_redundancy() needs, without blocking the event loop.
  Task<void> load_index();
  // Sets `is_redundancy_known`, `lowest_shard_count`, `unavailable_segment_count` and
  // `unchecked_segment_count` of `status`, and adds the missing data that no check has found. A
  // node counts only if both the cluster map and `request` vouch for it.
  void count_redundancy(const proto::GetMaintenanceStatusRequest& request,
                        proto::MaintenanceStatus& status);

 private:
  using NodeMask = SuspectNodeIndex::NodeMask;

  // The suspect nodes at one moment.
  struct Suspects {
    NodeMask unreachable;
    // The requester saw another incarnation than the map has, so no check of this node counts.
    NodeMask disputed;
    // Only the checks of the node's present incarnation count. With `unqueued`, not all sealed
    // segments that need one are tracked yet.
    NodeMask unverified;
    NodeMask unqueued;
  };

  // No check visits a sealed segment until one of its nodes is dead or has restarted, so its
  // fragments on `unreachable_nodes` are counted from the index. `node_ids` are the suspects.
  void add_unreachable_fragments(const std::set<NodeId>& node_ids,
                                 const NodeMask& unreachable_nodes,
                                 proto::MaintenanceStatus& status) const;
  void record_disputed_nodes(const proto::GetMaintenanceStatusRequest& request);
  // Selects the suspect nodes in the index. Returns nullopt if they are too many.
  std::optional<std::set<NodeId>> select_suspect_nodes();
  Suspects classify_nodes(const std::set<NodeId>& node_ids,
                          const proto::GetMaintenanceStatusRequest& request) const;
  // Returns those of `candidates` whose answer to the check that found `redundancy` is obsolete.
  NodeMask find_lost_nodes(const CheckedRedundancy& redundancy, const NodeMask& candidates,
                           const Suspects& suspects) const;

  const LeaderContext& context_;
  const SegmentMonitor& segments_;
  const NodeFragmentMonitor& nodes_;
  SuspectNodeIndex index_;
  // The nodes that only a requester suspects, and when they leave the index.
  std::map<NodeId, TimePoint> disputed_nodes_;
};

}  // namespace quorumfs
