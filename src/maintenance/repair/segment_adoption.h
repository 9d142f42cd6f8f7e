// Repairs a segment table that `admin restore` or `admin recover` has rolled back.
#pragma once

#include "maintenance/leader_context.h"
#include "proto/storage.pb.h"

namespace quorumfs {

// Recreates the record of a segment that may be needed, after `admin recover` has lost it, from
// the fragment lists of the nodes that are up. Other shard indexes get new nodes and are rebuilt.
// Errors: kNotFound if fewer than ten shard indexes exist; kUnavailable if fewer than ten are
// reachable, or no node is left for one.
Task<Result<void>> adopt_segment(const LeaderContext& context, SegmentId segment_id);

// Lists up to `limit` of the partition's fragments on `node_id`, from `start_id` on, and adds the
// locations that the records of their segments lack.
// Errors: kNotSent if the node is not up; those of the call and of the proposal.
Task<Result<proto::ListFragmentsResponse>> list_and_adopt_fragments(const LeaderContext& context,
                                                                    NodeId node_id,
                                                                    SegmentId start_id,
                                                                    uint32_t limit);

// Does that for all fragments of all storage nodes. Clears SegmentTableHeader.has_stale_locations
// if every node has answered for all its disks.
Task<void> adopt_all_locations(const LeaderContext& context);

}  // namespace quorumfs
