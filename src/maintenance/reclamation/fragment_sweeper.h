#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/token_bucket.h"
#include "io/runtime/task_scope.h"
#include "maintenance/leader_context.h"
#include "proto/storage.pb.h"

namespace quorumfs {

// Deletes the fragments of reclaimed segments and of retired locations from storage nodes. Neither
// becomes valid again within a lineage, so a deletion is safe however late it arrives.
class FragmentSweeper {
 public:
  explicit FragmentSweeper(const LeaderContext& context);

  // Deletes the fragment in the background if the table proves that it is an orphan. The call is
  // repeated while the node is up. Otherwise the node is swept when it returns.
  void delete_orphan(SegmentId segment_id, const proto::FragmentLocation& location);
  // True while `node_id` has unconfirmed deletions of delete_orphan().
  bool has_pending_deletions(NodeId node_id) const { return deletion_queues_.contains(node_id); }
  // Waits until no full node has unconfirmed deletions of delete_orphan().
  // Errors: kBusy if one still has them after a minute.
  Task<Result<void>> wait_for_deletions_on_full_nodes();
  // Compares all fragments of `node_id` with the table once the node is up.
  void request_sweep(NodeId node_id);
  bool has_swept_node(NodeId node_id) const { return swept_nodes_.contains(node_id); }
  // Sends the deletions of delete_orphan() and runs the requested sweeps now. Those that fail or
  // take long are finished later.
  Task<void> finish_pending_work();
  // Deletes `fragments`, which the caller has proved to be orphans.
  Task<Result<void>> delete_fragments(NodeId node_id, std::vector<proto::FragmentId> fragments);

 private:
  bool is_orphan(NodeId node_id, const proto::FragmentId& fragment) const;
  // Returns `fragments` without those whose segment has no record, but may have references or
  // belong to a retained backup. Such a segment is adopted. Errors: those of the calls to the
  // groups.
  Task<Result<std::vector<proto::FragmentId>>> exclude_referenced_fragments(
      NodeId node_id, std::vector<proto::FragmentId> fragments);
  void expedite_deletions();
  Task<void> drain_queue(NodeId node_id);
  // Returns where the next page starts, or 0 after the last page. Sets `is_partial` if the node
  // lacks a disk.
  Task<Result<SegmentId>> sweep_page(NodeId node_id, SegmentId start_id, bool& is_partial);
  Task<void> sweep_node(NodeId node_id);
  Task<void> sweep_nodes(std::vector<NodeId> node_ids);
  // Sweeps each full node once, for the deletions that earlier leaders did not finish.
  Task<void> sweep_full_nodes();
  Task<void> sweep_requested_nodes();
  Task<void> sweep_periodically();

  const LeaderContext& context_;
  std::map<NodeId, std::vector<proto::FragmentId>> deletion_queues_;
  WaitQueue deletions_finished_;
  // When the last scheduled deletion request is sent. `space_needed_` sends all of them at once.
  TokenBucket deletion_limiter_;
  WaitQueue space_needed_;
  std::set<NodeId> requested_nodes_;
  std::set<NodeId> swept_nodes_;
  Semaphore adoption_mutex_{1};
  TaskScope tasks_;
};

}  // namespace quorumfs
