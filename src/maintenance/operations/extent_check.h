#pragma once

#include <map>
#include <vector>

#include "maintenance/operations/segment_ranges.h"
#include "proto/metadata.pb.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

struct SuspectExtent {
  InodeId inode_id = 0;
  proto::Extent extent;
  // Only snapshots have it.
  bool is_preserved = false;
};

// Compares the extents of one partition's files and snapshots with its reverse index. It keeps 16
// bytes per extent in memory.
class ExtentCheck {
 public:
  ExtentCheck(GroupClient& group_client, PartitionId partition_id,
              const SegmentRanges& suspect_ranges, ConsistencyReport& report)
      : group_client_(group_client),
        partition_id_(partition_id),
        suspect_ranges_(suspect_ranges),
        report_(report) {}

  // Adds the extents of the page's inodes below `end_id`, and reads those that it omits.
  Task<Result<void>> add_page(const proto::ScanInodesResponse& page, InodeId end_id);
  // Call it after all pages were added. Leaks can be checked only if no dead extents awaited
  // removal before the first page.
  Task<Result<void>> compare_reverse_index(bool checks_leaks);

  // Complete after compare_reverse_index().
  const SegmentBounds& get_segment_bounds() const { return segment_bounds_; }
  // Returns the extents that overlap `suspect_ranges`.
  const std::vector<SuspectExtent>& get_suspect_extents() const { return suspect_extents_; }

 private:
  Task<Result<void>> read_file_extents(InodeId inode_id);
  Task<Result<void>> read_preserved_extents();
  void add_extent(InodeId inode_id, const proto::Extent& extent, bool is_preserved = false);
  void compare_segment(SegmentId segment_id, const RangeSet& indexed_ranges, bool checks_leaks);

  GroupClient& group_client_;
  PartitionId partition_id_;
  const SegmentRanges& suspect_ranges_;
  ConsistencyReport& report_;
  // Unsorted, because an insertion into the middle of a RangeSet takes linear time. A segment is
  // removed when it is compared.
  std::map<SegmentId, std::vector<Range>> stripe_ranges_;
  SegmentBounds segment_bounds_;
  std::vector<SuspectExtent> suspect_extents_;
};

}  // namespace quorumfs
