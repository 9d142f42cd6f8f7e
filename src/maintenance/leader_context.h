#pragma once

#include "cluster/cluster_view.h"
#include "maintenance/reclamation/compaction_policy.h"
#include "maintenance/shared_maintenance.h"
#include "metadata/segments/segment_table.h"
#include "metadata/state/partition.h"
#include "proto/node.pb.h"
#include "protocol/routing/group_client.h"
#include "replication/replica.h"
#include "rpc/rpc_client.h"

namespace quorumfs {

// What the background work of one partition's leader uses. Another replica may lead already, so
// each action must be safe even if `table` is old.
struct LeaderContext {
  Runtime& runtime;
  RpcClient& rpc_client;
  GroupClient& group_client;
  ClusterView& view;
  const MaintenanceOptions& options;
  SharedMaintenance& shared;
  Replica& replica;
  Partition& partition;
  SegmentTable& table;

  PartitionId get_partition_id() const { return replica.get_group_id(); }
  bool is_node_up(NodeId node_id) const;
  // True if the node's fragments must be rebuilt elsewhere: it is dead, removed or draining.
  bool is_node_leaving(NodeId node_id) const;
  // Asks the node, because the map may be older than the last writes. Errors: those of the call.
  Task<Result<proto::NodeStatus>> fetch_node_status(NodeId node_id) const;

  // Lets another replica lead, and does not take the leadership back for `duration`.
  void hand_over_leadership(Duration duration) const;

  CompactionPolicy get_compaction_policy() const;

  // Errors: those of Replica::propose(); a prefix of `updates` may have been applied.
  Task<Result<void>> propose_updates(std::vector<proto::SegmentUpdate> updates) const;
  Task<Result<void>> propose_update(proto::SegmentUpdate update) const;

  // Precedes a step of work that many tasks may reach at once, as after a shared answer. They share
  // one flow, so they delay a client's request by one turn.
  AdmissionQueue::TurnAwaiter wait_for_request_turn() const {
    return runtime.get_request_queue().wait_for_turn(/*flow=*/{}, kNoDeadline);
  }
  // Precedes each page of a scan. A new leader starts one scan per unverified node, while the
  // writes of its predecessor wait for their results. All scans share one time slice per iteration.
  AdmissionQueue::TurnAwaiter wait_for_scan_turn() const {
    return shared.scan_queue.wait_for_turn(/*flow=*/{}, kNoDeadline);
  }
  // Returns all the ids that `list_page(start_id, limit)` yields, without blocking the event loop.
  Task<std::vector<SegmentId>> list_all_segments(
      std::function<std::vector<SegmentId>(SegmentId, size_t)> list_page) const;
  // Returns the segments that have a location on the node.
  Task<std::vector<SegmentId>> list_node_segments(NodeId node_id) const;
};

}  // namespace quorumfs
