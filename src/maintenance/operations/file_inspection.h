#pragma once

#include <map>
#include <vector>

#include "maintenance/repair/segment_snapshot.h"
#include "proto/metadata.pb.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

struct FileInspection {
  struct Segment {
    SegmentSnapshot snapshot;
    // The fragment ranges that the file refers to.
    RangeSet ranges;
  };

  // Returns the fewest reachable shards of any byte of `extent`, which is one of `extents`.
  int get_shard_count(const proto::Extent& extent) const;
  // Returns the fewest reachable shards of any byte of the file; 14 if it has no extents.
  int get_lowest_shard_count() const;

  proto::InodeAttributes attributes;
  std::vector<proto::Extent> extents;
  // A segment that does not exist has no fragments.
  std::map<SegmentId, Segment> segments;
};

// Reads the extents of a regular file and asks the nodes of its segments what they hold.
// Errors: kFileGone, kIsDirectory, kUnavailable.
Task<Result<FileInspection>> inspect_file(RpcClient& rpc_client, GroupClient& group_client,
                                          ClusterView& cluster_view, FileHandle handle);

}  // namespace quorumfs
