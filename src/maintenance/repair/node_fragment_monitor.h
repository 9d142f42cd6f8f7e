#pragma once

#include <map>

#include "maintenance/repair/node_comparison.h"

namespace quorumfs {

// Follows the cluster map. When a node dies, drains or is removed, it has the node's segments
// checked. After a restart, it has those checked that the node may lack.
class NodeFragmentMonitor {
 public:
  NodeFragmentMonitor(const LeaderContext& context, SegmentMonitor& segments,
                      FragmentSweeper& sweeper);

  // Returns the number of the partition's fragments on nodes that are not up.
  uint64_t get_unreachable_fragment_count() const { return unreachable_fragment_count_; }
  // The segments of the nodes that are dead or removed in this version are tracked.
  uint64_t get_compared_map_version() const { return compared_map_version_; }
  // True once every segment that an earlier incarnation of the node held is tracked or checked.
  bool has_queued_checks(NodeId node_id) const;
  // True once all those checks have finished.
  bool is_node_verified(NodeId node_id) const;
  // Returns the nodes that may have fragments, and that are not up or not verified.
  std::set<NodeId> list_suspect_nodes() const;
  // Returns the segments that the survey in `request` does not prove to be intact or tracked. It
  // waits for the comparison of the nodes that have restarted.
  Task<std::set<SegmentId>> list_suspect_segments(proto::WaitForBackfillRequest request);

 private:
  struct NodeCondition {
    bool is_up = true;
    bool is_leaving = false;
    uint64_t incarnation = 0;

    bool operator==(const NodeCondition&) const = default;
  };
  struct Verification {
    uint64_t incarnation = 0;
    std::vector<SegmentId> unsettled_segments;
  };

  NodeCondition get_condition(NodeId node_id) const;
  void add_nodes_without_fragments(const std::map<NodeId, proto::StorageNodeRecord>& nodes);
  // Returns false if the node is not up with `incarnation` after `map_deadline`.
  Task<bool> wait_for_queued_checks(NodeId node_id, uint64_t incarnation, Deadline map_deadline);
  Task<void> watch_nodes();
  Task<void> compare_nodes();
  Task<void> verify_node(NodeId node_id, uint64_t incarnation);
  Task<void> record_verifications();

  const LeaderContext& context_;
  SegmentMonitor& segments_;
  FragmentSweeper& sweeper_;
  std::map<NodeId, NodeCondition> conditions_;
  std::map<NodeId, Verification> verifications_;
  // The incarnation for which has_queued_checks() holds.
  std::map<NodeId, uint64_t> queued_incarnations_;
  uint64_t unreachable_fragment_count_ = 0;
  uint64_t compared_map_version_ = 0;
  NodeComparison comparison_{context_, segments_};
  // Each runs verify_node(), or has finished it.
  std::map<NodeId, TaskScope> comparison_tasks_;
  TaskScope tasks_;
};

}  // namespace quorumfs
