// Frees the garbage of a segment in place, for a cluster that has no space to compact it. See
// docs/design/reclamation.md.
#pragma once

#include "common/range_set.h"
#include "maintenance/leader_context.h"
#include "maintenance/repair/segment_snapshot.h"

namespace quorumfs {

// True if a seal would retire no location, and each node is up, or will lose its whole fragment
// to a relocation.
bool can_discard_blocks(const LeaderContext& context, const proto::SegmentRecord& record);

// True if 14 storage nodes are in service, and each one without a reserve accepts a probe of its
// headroom. A stripe that one node refuses would be garbage on the others.
Task<bool> probe_headroom(const LeaderContext& context);

// Returns the blocks that no file refers to. None qualify while a commit or a recovery could add a
// reference. Errors: those of the reference queries.
Task<Result<RangeSet>> list_unreferenced_blocks(const LeaderContext& context, SegmentId segment_id);

// Removes `blocks` from the sealed ranges, and then from all locations. No backup may hold the
// segment, and no check of it may run meanwhile. Errors: those of the proposal and the calls.
Task<Result<void>> discard_blocks(const LeaderContext& context, proto::SegmentRecord record,
                                  RangeSet blocks);

// Discards the unreferenced blocks of a pending segment that are outside its sealed ranges and on
// too few nodes to be read, also by a backup. All nodes must have answered `snapshot`.
// Errors: those of the two functions above.
Task<Result<void>> finish_discard(const LeaderContext& context, proto::SegmentRecord record,
                                  const SegmentSnapshot& snapshot);

}  // namespace quorumfs
