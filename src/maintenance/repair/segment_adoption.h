// Repairs a segment table that `admin restore` or `admin recover` has rolled back.
#pragma once

#include "maintenance/leader_context.h"
#include "proto/storage.pb.h"

namespace quorumfs {

// Recreates the record of a segment that may be needed, after `admin recover` has lost it, from
// the fragment lists of the nodes that are up. Repair rebuilds the other shard indexes.
// Errors: kNotFound if fewer than ten shard indexes exist; kUnavailable if fewer than ten are
// reachable.
Task<Result<void>> adopt_segment(const LeaderContext& context, SegmentId segment_id);

// Lists up to `limit` of the partition's fragments on `node_id`, from `start_id` on, and adds the
// locations that the records of their segments lack.
// Errors: kNotSent if the node is not up; those of the call and of the proposal.
Task<Result<proto::ListFragmentsResponse>> list_and_adopt_fragments(const LeaderContext& context,
                                                                    NodeId node_id,
                                                                    SegmentId start_id,
                                                                    uint32_t limit);

// Closes the segments from before the rollback, adopts the locations of all storage nodes, and
// recreates the records that files or backups may need. Clears
// SegmentTableHeader.has_stale_locations if every node has answered for all its disks;
// FragmentSweeper lists the others when they return. Returns false if it must be repeated, because
// a partition or an adoption has failed.
Task<bool> adopt_all_fragments(const LeaderContext& context);

// Repeats adopt_all_fragments() until it returns true.
Task<void> retry_adoption(const LeaderContext& context);

}  // namespace quorumfs
