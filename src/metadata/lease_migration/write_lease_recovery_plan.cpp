#include "metadata/lease_migration/write_lease_recovery_plan.h"

#include <algorithm>
#include <bitset>
#include <optional>

#include "common/stripe_geometry.h"
#include "protocol/file_extent.h"

namespace quorumfs {
namespace {

// The highest verdict among the copies of a write decides it.
enum class Verdict { kUndecodable, kUndecided, kDecodable, kDurable };

// If so, an acknowledged write with fewer than kDataShardCount reachable shards has had more losses
// than P1 covers. More dead nodes can return with such a write although no disk has lost anything.
bool are_only_tolerated_losses_silent(const ScannedSegment& segment) {
  return std::ranges::count_if(segment.fragments, &ScannedFragment::is_dead) <=
             kWriteQuorum - kDataShardCount &&
         std::ranges::all_of(segment.fragments, [](const ScannedFragment& fragment) {
           return fragment.is_dead || !fragment.may_hold_unlisted_ranges;
         });
}

// Without `range`, it judges a copy whose header no answering node has.
Verdict judge_copy(const ScannedSegment& segment, std::optional<Range> range) {
  std::bitset<kShardCount> present_shards;
  std::bitset<kShardCount> unknown_shards;
  for (const ScannedFragment& fragment : segment.fragments) {
    const bool is_present = range && fragment.durable_ranges.contains(*range);
    if (is_present) present_shards.set(fragment.location.shard_index());
    if (fragment.may_hold_unlisted_ranges) unknown_shards.set(fragment.location.shard_index());
  }
  if (present_shards.count() >= kWriteQuorum) return Verdict::kDurable;
  if (present_shards.count() >= kDataShardCount) return Verdict::kDecodable;
  if (!segment.has_all_locations) return Verdict::kUndecided;
  return (present_shards | unknown_shards).count() < kDataShardCount ||
                 are_only_tolerated_losses_silent(segment)
             ? Verdict::kUndecodable
             : Verdict::kUndecided;
}

// Returns the verdict on the write at `file_offset`, and the copy that has it, if that is known.
std::pair<Verdict, const proto::Extent*> judge_write(const std::vector<ScannedSegment>& segments,
                                                     uint64_t file_offset) {
  std::pair<Verdict, const proto::Extent*> best{Verdict::kUndecodable, nullptr};
  for (const ScannedSegment& segment : segments) {
    if (const Verdict verdict = judge_copy(segment, std::nullopt); verdict > best.first) {
      best = {verdict, nullptr};
    }
    const auto copies = segment.copies.find(file_offset);
    if (copies == segment.copies.end()) continue;
    for (const auto& [fragment_offset, extent] : copies->second) {
      const Verdict verdict =
          judge_copy(segment, FileExtent::from_proto(extent).get_stripe_range());
      if (verdict >= best.first) best = {verdict, &extent};
    }
  }
  return best;
}

}  // namespace

LeaseRecoveryPlan plan_lease_recovery(const std::vector<ScannedSegment>& segments,
                                      uint64_t committed_size) {
  LeaseRecoveryPlan plan;
  for (uint64_t file_offset = committed_size;; file_offset += plan.extents.back().length()) {
    const auto [verdict, extent] = judge_write(segments, file_offset);
    if (verdict < Verdict::kDecodable || extent == nullptr) {
      plan.is_end_decided = verdict < Verdict::kUndecided;
      plan.is_undecodable_write_dropped = verdict == Verdict::kUndecodable && extent != nullptr;
      return plan;
    }
    plan.extents.push_back(*extent);
    if (verdict == Verdict::kDecodable) plan.incomplete_extents.push_back(*extent);
  }
}

}  // namespace quorumfs
