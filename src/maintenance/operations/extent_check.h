#pragma once

#include <map>
#include <vector>

#include "maintenance/fragment_prober.h"
#include "maintenance/operations/consistency_report.h"
#include "proto/metadata.pb.h"
#include "replication/group_client.h"

namespace quorumfs {

// Compares the files' extents with the reverse indexes, the segment tables and the shards. It
// keeps one range set per referenced segment in memory.
class ExtentCheck {
 public:
  using SegmentRanges = std::map<SegmentId, RangeSet>;

  // Files that refer to `suspect_ranges`, the unreadable ranges of an earlier pass, are noted.
  ExtentCheck(RpcClient& rpc_client, GroupClient& group_client, ClusterView& cluster_view,
              SegmentRanges suspect_ranges, ConsistencyReport& report);

  // Reads the extents of the regular files among `inodes`, which belong to one partition.
  Task<Result<void>> add_files(
      const google::protobuf::RepeatedPtrField<proto::InodeAttributes>& inodes);
  // Call it after all files were added. The reverse indexes can be checked for leaks only if no
  // dead extents awaited removal when the pass began.
  Task<Result<void>> check_segments(bool checks_leaks);

  const SegmentRanges& get_unreadable_ranges() const { return unreadable_ranges_; }
  // Returns the bytes of each file that lie in `suspect_ranges` and are still unreadable.
  std::map<InodeId, uint64_t> get_unreadable_files() const;

 private:
  void add_extent(const proto::InodeAttributes& inode, const proto::Extent& extent);
  Task<Result<void>> check_partition_segments(PartitionId owner, bool checks_leaks);
  Task<void> check_shards(proto::SegmentLayout layout);
  void add_segment_problem(const char* kind, SegmentId segment_id, const RangeSet& ranges,
                           std::string_view detail);

  GroupClient& group_client_;
  ClusterView& cluster_view_;
  FragmentProber prober_;
  SegmentRanges suspect_ranges_;
  ConsistencyReport& report_;
  // Segments are removed from it as they are found in a segment table.
  SegmentRanges referenced_ranges_;
  SegmentRanges unreadable_ranges_;
  std::vector<proto::FileExtent> suspect_extents_;
};

}  // namespace quorumfs
