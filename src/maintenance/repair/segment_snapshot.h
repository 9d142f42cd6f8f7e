#pragma once

#include <optional>
#include <vector>

#include "common/range_set.h"
#include "proto/common.pb.h"

namespace quorumfs {

// What one location reported.
struct FragmentState {
  proto::FragmentLocation location;
  // Absent if the node did not answer, which counts as holding nothing.
  std::optional<RangeSet> ranges;
  // The node answered much later than a healthy one does.
  bool is_slow = false;
  // The node may hold more than `ranges`: it has not answered, or it lacks a disk. False for a node
  // that was removed.
  bool may_hold_unlisted_ranges = false;
};

// The arguments of one RebuildFragmentRequest.
struct RebuildStep {
  RangeSet ranges;
  std::vector<proto::FragmentLocation> sources;
};

// The durable ranges of all locations of one segment, as they were reported to one probe.
class SegmentSnapshot {
 public:
  static constexpr uint64_t kMaxStepBytes = 8 << 20;
  static constexpr size_t kMaxStepRangeCount = 256;

  // `fragments` are in layout order: at most kMaxLocationCount, with valid shard indexes.
  explicit SegmentSnapshot(std::vector<FragmentState> fragments);

  const std::vector<FragmentState>& get_fragments() const { return fragments_; }
  // Returns null if `location` was not probed.
  const FragmentState* find_fragment(const proto::FragmentLocation& location) const;
  // Returns the number of shard indexes with a location that answered.
  int count_answered_shards() const;
  // True if the nodes of ten shard indexes prove that they hold nothing.
  bool are_fragments_deleted() const;

  // Returns the ranges that at least `shard_count` (1 or more) distinct shard indexes hold.
  RangeSet get_ranges_with_shards(int shard_count) const;
  // Like get_ranges_with_shards(), if the locations with unlisted ranges hold everything.
  RangeSet get_ranges_with_possible_shards(int shard_count) const;
  // Returns the fewest distinct shard indexes that hold a byte of `ranges`; 14 if it is empty.
  int get_lowest_shard_count(const RangeSet& ranges) const;
  // Returns the part of `ranges` that `location` does not hold.
  RangeSet get_missing_ranges(const proto::FragmentLocation& location,
                              const RangeSet& ranges) const;

  // Returns the steps that give `target` the part of `ranges` that it lacks and that has enough
  // sources. A responsive location of the same shard index is the first source.
  std::vector<RebuildStep> plan_rebuild(const proto::FragmentLocation& target,
                                        const RangeSet& ranges) const;

 private:
  // A maximal range that the same fragments hold.
  struct Interval {
    Range range;
    // Bit i stands for fragments_[i].
    uint64_t holder_mask = 0;
    int shard_count = 0;
  };

  int count_shards(uint64_t holder_mask) const;
  std::vector<proto::FragmentLocation> choose_sources(uint64_t holder_mask,
                                                      uint32_t target_index) const;

  std::vector<FragmentState> fragments_;
  std::vector<Interval> intervals_;
};

}  // namespace quorumfs
