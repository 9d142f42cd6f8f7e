#pragma once

#include "maintenance/leader_context.h"

namespace quorumfs {

// Recreates the record of a segment that files refer to, after `admin recover` has lost it, from
// the fragment lists of the nodes that are up. Other shard indexes get new nodes and are rebuilt.
// Errors: kUnavailable if fewer than ten shard indexes are found, or no node is left for one.
Task<Result<void>> adopt_segment(const LeaderContext& context, SegmentId segment_id);

}  // namespace quorumfs
