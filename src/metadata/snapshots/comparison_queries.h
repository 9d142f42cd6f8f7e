#pragma once

#include "metadata/snapshots/snapshot_view.h"

namespace quorumfs {

// Answers kCompareSnapshots from the present state of a replica, after a read barrier.
Result<proto::CompareSnapshotsResponse> answer_comparison_query(
    const PartitionTables& tables, const proto::CompareSnapshotsRequest& request,
    TimeSlice time_slice);

}  // namespace quorumfs
