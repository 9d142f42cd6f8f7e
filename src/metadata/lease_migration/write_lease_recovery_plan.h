// Decides, without I/O, which stripes of a write lease are committed.
#pragma once

#include <map>
#include <vector>

#include "common/ids.h"
#include "common/range_set.h"
#include "proto/common.pb.h"

namespace quorumfs {

// What the search found at one location of a segment.
struct ScannedFragment {
  proto::FragmentLocation location;
  RangeSet durable_ranges;
  bool has_answered = false;
  // The node has not answered, or has an unavailable disk.
  bool may_hold_unlisted_ranges = true;
  // That has lasted for the controller's dead timeout.
  bool is_dead = false;
};

struct ScannedSegment {
  SegmentId segment_id = 0;
  std::vector<ScannedFragment> fragments;
  // `fragments` includes the locations that relocation has added.
  bool has_all_locations = false;
  // The stripes whose header any node has found, by file offset and then by fragment offset.
  std::map<uint64_t, std::map<uint64_t, proto::Extent>> copies;
};

struct LeaseRecoveryPlan {
  // The consecutive writes from the committed size on that have at least ten shards.
  std::vector<proto::Extent> extents;
  // Those of `extents` that have fewer than twelve.
  std::vector<proto::Extent> incomplete_extents;
  // The write after `extents` is dropped.
  bool is_end_decided = false;
  // That write exists. It was never acknowledged, or more nodes have lost it than P1 covers.
  bool is_undecodable_write_dropped = false;
};

LeaseRecoveryPlan plan_lease_recovery(const std::vector<ScannedSegment>& segments,
                                      uint64_t committed_size);

}  // namespace quorumfs
