// Decides, without I/O, which stripes of a revoked write lease are committed.
#pragma once

#include <map>
#include <vector>

#include "common/ids.h"
#include "common/range_set.h"
#include "proto/common.pb.h"

namespace quorumfs {

// What the fence found at one location of a segment.
struct FencedFragment {
  enum class State {
    // It has not answered, and may hold anything.
    kSilent,
    // It still holds everything that it has acknowledged under the lease.
    kContinuous,
    // It may have lost shards.
    kDiscontinuous,
  };

  proto::FragmentLocation location;
  // The holder counts no response from this location if it is 0.
  uint64_t leased_incarnation = 0;
  State state = State::kSilent;
  RangeSet durable_ranges;
  // See proto::FenceFragmentResponse.
  bool has_unavailable_disk = false;
  // It is silent, and the cluster map lists its node as dead.
  bool is_dead = false;

  bool may_hold_unlisted_ranges() const {
    return state == State::kSilent || (state == State::kDiscontinuous && has_unavailable_disk);
  }
};

struct FencedSegment {
  SegmentId segment_id = 0;
  std::vector<FencedFragment> fragments;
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
  // The write after `extents` is dropped, and the holder can acknowledge no further one.
  bool is_end_decided = false;
  // That write may have been acknowledged, but more nodes have lost it than the code tolerates.
  bool is_undecodable_write_dropped = false;
  // No segment has enough unfenced nodes for the holder to acknowledge a write.
  bool is_holder_fenced = false;
};

LeaseRecoveryPlan plan_lease_recovery(const std::vector<FencedSegment>& segments,
                                      uint64_t committed_size);

}  // namespace quorumfs
