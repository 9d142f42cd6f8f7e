#pragma once

#include "proto/snapshot_diff.pb.h"
#include "protocol/snapshot_methods.h"

namespace quorumfs {

// Per request.
inline constexpr int kMaxInodeComparisonCount = 128;

// It goes to any partition.
inline constexpr GroupMethod<proto::CompareSnapshotsRequest, proto::CompareSnapshotsResponse>
    kCompareSnapshots{{486, "compare_snapshots", Access::kClient}, Routing::kAnyReplica};

}  // namespace quorumfs
