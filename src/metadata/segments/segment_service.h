#pragma once

#include <vector>

#include "cluster/cluster_view.h"
#include "proto/segments.pb.h"
#include "replication/group_host.h"

namespace quorumfs {

// Serves the table's methods in protocol/segment_methods.h for every partition of `group_host`.
// `cluster_view` must outlive the host.
// `is_node_swept` tells whether this node, as the partition's leader, has compared all fragments of
// a storage node with the table.
void register_segment_handlers(GroupHost& group_host, ClusterView& cluster_view,
                               const std::function<bool(PartitionId, NodeId)>& is_node_swept);

// Replicates `updates` to the segment table of `replica`, in batches. They are few and cheap,
// and have foreground priority, because relocation and deletion must go on at peak load.
// Errors: those of Replica::propose(); a prefix of `updates` may have been applied.
Task<Result<void>> propose_segment_updates(Replica& replica,
                                           std::vector<proto::SegmentUpdate> updates,
                                           Deadline deadline);

inline proto::SegmentUpdate make_segment_update(SegmentId segment_id) {
  proto::SegmentUpdate update;
  update.set_segment_id(segment_id);
  return update;
}

}  // namespace quorumfs
