// The part of `fsck` that concerns one partition. Partitions share no state, so they can be checked
// on different threads.
#pragma once

#include <atomic>

#include "maintenance/operations/extent_check.h"
#include "maintenance/operations/namespace_check.h"

namespace quorumfs {

// What the previous pass has found, and this one must describe.
struct CheckSuspects {
  // Their names are remembered.
  std::set<InodeId> inode_ids;
  // The extents that refer to them are remembered.
  SegmentRanges unreadable_ranges;
};

// What is left to compare with the other partitions.
struct PartitionFindings {
  ConsistencyReport report;
  NamespaceCheck names;
  SegmentBounds segment_bounds;
  std::vector<SuspectExtent> suspect_extents;
};

// Adds to `scanned_inode_count` as it proceeds. Errors: kUnavailable.
Task<Result<PartitionFindings>> check_partition(GroupClient& group_client, PartitionId partition_id,
                                                const CheckSuspects& suspects,
                                                std::atomic<uint64_t>& scanned_inode_count);

}  // namespace quorumfs
