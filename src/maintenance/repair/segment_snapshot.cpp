#include "maintenance/repair/segment_snapshot.h"

#include <algorithm>
#include <bitset>
#include <map>

#include "common/check.h"
#include "common/stripe_geometry.h"
#include "metadata/segments/segment_layout.h"

namespace quorumfs {

namespace {

void append_steps(const RangeSet& ranges, const std::vector<proto::FragmentLocation>& sources,
                  std::vector<RebuildStep>& steps) {
  uint64_t free_bytes = 0;
  for (Range range : ranges) {
    while (range.begin < range.end) {
      if (free_bytes == 0 ||
          steps.back().ranges.get_ranges().size() == SegmentSnapshot::kMaxStepRangeCount) {
        steps.push_back({.sources = sources});
        free_bytes = SegmentSnapshot::kMaxStepBytes;
      }
      const uint64_t length = std::min(range.get_length(), free_bytes);
      steps.back().ranges.add({range.begin, range.begin + length});
      range.begin += length;
      free_bytes -= length;
    }
  }
}

}  // namespace

SegmentSnapshot::SegmentSnapshot(std::vector<FragmentState> fragments)
    : fragments_(std::move(fragments)) {
  QFS_CHECK(fragments_.size() <= kMaxLocationCount);
  std::map<uint64_t, uint64_t> toggled_holders;
  for (size_t i = 0; i < fragments_.size(); ++i) {
    if (!fragments_[i].ranges) continue;
    for (const Range& range : *fragments_[i].ranges) {
      toggled_holders[range.begin] |= uint64_t{1} << i;
      toggled_holders[range.end] |= uint64_t{1} << i;
    }
  }
  uint64_t begin = 0;
  uint64_t holder_mask = 0;
  for (const auto& [offset, toggled_mask] : toggled_holders) {
    if (holder_mask != 0) {
      intervals_.push_back({{begin, offset}, holder_mask, count_shards(holder_mask)});
    }
    begin = offset;
    holder_mask ^= toggled_mask;
  }
}

const FragmentState* SegmentSnapshot::find_fragment(const proto::FragmentLocation& location) const {
  for (const FragmentState& fragment : fragments_) {
    if (is_same_location(fragment.location, location)) return &fragment;
  }
  return nullptr;
}

int SegmentSnapshot::count_answered_shards() const {
  uint64_t answered_mask = 0;
  for (size_t i = 0; i < fragments_.size(); ++i) {
    if (fragments_[i].ranges) answered_mask |= uint64_t{1} << i;
  }
  return count_shards(answered_mask);
}

bool SegmentSnapshot::are_fragments_deleted() const {
  uint64_t holder_mask = 0;
  for (size_t i = 0; i < fragments_.size(); ++i) {
    const FragmentState& fragment = fragments_[i];
    if (fragment.ranges != RangeSet() || fragment.may_hold_unlisted_ranges)
      holder_mask |= uint64_t{1} << i;
  }
  return count_shards(holder_mask) <= kParityShardCount;
}

RangeSet SegmentSnapshot::get_ranges_with_shards(int shard_count) const {
  RangeSet ranges;
  for (const Interval& interval : intervals_) {
    if (interval.shard_count >= shard_count) ranges.add(interval.range);
  }
  return ranges;
}

RangeSet SegmentSnapshot::get_ranges_with_possible_shards(int shard_count) const {
  uint64_t unknown_mask = 0;
  for (size_t i = 0; i < fragments_.size(); ++i) {
    if (fragments_[i].may_hold_unlisted_ranges) unknown_mask |= uint64_t{1} << i;
  }
  if (count_shards(unknown_mask) >= shard_count) return RangeSet({0, kMaxFragmentLength});
  RangeSet ranges;
  for (const Interval& interval : intervals_) {
    if (count_shards(interval.holder_mask | unknown_mask) >= shard_count)
      ranges.add(interval.range);
  }
  return ranges;
}

int SegmentSnapshot::get_lowest_shard_count(const RangeSet& ranges) const {
  int shard_count = kShardCount;
  for (Range range : ranges) {
    auto interval = std::ranges::upper_bound(intervals_, range.begin, {},
                                             [](const Interval& other) { return other.range.end; });
    for (; range.begin < range.end; ++interval) {
      if (interval == intervals_.end() || interval->range.begin > range.begin) return 0;
      shard_count = std::min(shard_count, interval->shard_count);
      range.begin = interval->range.end;
    }
  }
  return shard_count;
}

RangeSet SegmentSnapshot::get_missing_ranges(const proto::FragmentLocation& location,
                                             const RangeSet& ranges) const {
  const FragmentState* fragment = find_fragment(location);
  if (fragment == nullptr || !fragment->ranges) return ranges;
  return ranges.get_difference(*fragment->ranges);
}

std::vector<RebuildStep> SegmentSnapshot::plan_rebuild(const proto::FragmentLocation& target,
                                                       const RangeSet& ranges) const {
  const RangeSet missing_ranges = get_missing_ranges(target, ranges);
  std::map<uint64_t, RangeSet> ranges_by_holders;
  for (const Interval& interval : intervals_) {
    const RangeSet overlap = missing_ranges.get_intersection(interval.range);
    if (!overlap.empty()) ranges_by_holders[interval.holder_mask].add(overlap);
  }
  std::vector<RebuildStep> steps;
  for (const auto& [holder_mask, held_ranges] : ranges_by_holders) {
    const auto sources = choose_sources(holder_mask, target.shard_index());
    if (!sources.empty()) append_steps(held_ranges, sources, steps);
  }
  std::ranges::sort(steps, {}, [](const RebuildStep& step) { return step.ranges.begin()->begin; });
  return steps;
}

int SegmentSnapshot::count_shards(uint64_t holder_mask) const {
  std::bitset<kShardCount> shards;
  for (size_t i = 0; i < fragments_.size(); ++i) {
    if ((holder_mask >> i & 1) != 0) shards.set(fragments_[i].location.shard_index());
  }
  return static_cast<int>(shards.count());
}

std::vector<proto::FragmentLocation> SegmentSnapshot::choose_sources(uint64_t holder_mask,
                                                                     uint32_t target_index) const {
  const FragmentState* same_shard = nullptr;
  std::vector<proto::FragmentLocation> sources;
  std::bitset<kShardCount> chosen_shards;
  for (const bool is_slow : {false, true}) {
    for (size_t i = 0; i < fragments_.size(); ++i) {
      const FragmentState& fragment = fragments_[i];
      const uint32_t shard_index = fragment.location.shard_index();
      if ((holder_mask >> i & 1) == 0 || fragment.is_slow != is_slow ||
          chosen_shards[shard_index]) {
        continue;
      }
      chosen_shards.set(shard_index);
      if (shard_index == target_index) {
        same_shard = &fragment;
      } else {
        sources.push_back(fragment.location);
      }
    }
  }
  const bool can_decode = sources.size() >= kDataShardCount;
  if (!can_decode) sources.clear();
  // A node that answers queries may still be unable to send data, so the others follow it.
  if (same_shard != nullptr && (!same_shard->is_slow || !can_decode)) {
    sources.insert(sources.begin(), same_shard->location);
  }
  return sources;
}

}  // namespace quorumfs
