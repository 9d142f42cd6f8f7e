#include "maintenance/repair/segment_assessment.h"

#include "common/stripe_geometry.h"
#include "metadata/segments/segment_layout.h"

namespace quorumfs {

SegmentAssessment::SegmentAssessment(const proto::SegmentRecord& record,
                                     SegmentSnapshot probed_snapshot)
    : snapshot(std::make_shared<SegmentSnapshot>(std::move(probed_snapshot))) {
  const RangeSet whole_fragment({0, kMaxFragmentLength});
  // Also beyond the sealed ranges, because earlier releases could seal too few.
  recoverable_ranges = snapshot->get_ranges_with_shards(kDataShardCount);
  if (record.is_sealed()) {
    possibly_committed_ranges =
        RangeSet::from_proto(record.sealed_ranges()).value_or(whole_fragment);
  }
  undecided_ranges = possibly_committed_ranges;
  // The next seal is the first, or has fragments deleted.
  if (!record.is_sealed() || record.layout().locations_size() > kShardCount) {
    const RangeSet visible_ranges = snapshot->get_ranges_with_shards(1);
    const RangeSet quorum_ranges = snapshot->get_ranges_with_possible_shards(kWriteQuorum);
    may_have_invisible_writes = quorum_ranges == whole_fragment;
    possibly_committed_ranges.add(quorum_ranges.get_intersection(visible_ranges));
    const bool has_few_answers = snapshot->count_answered_shards() < kDataShardCount;
    undecided_ranges.add(has_few_answers && !record.is_sealed() ? whole_fragment : visible_ranges);
  }
  possibly_committed_ranges.remove(recoverable_ranges);
  undecided_ranges.remove(recoverable_ranges);
  for (uint32_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
    missing_ranges.push_back(snapshot->get_missing_ranges(
        make_location(shard_index, get_primary_node(record.layout(), shard_index)),
        recoverable_ranges));
  }
}

void SegmentAssessment::resolve_ranges(const SegmentReferences& references) {
  unavailable_ranges = references.ranges.get_difference(recoverable_ranges);
  undecided_ranges = {};
}

void SegmentAssessment::leave_ranges_undecided() {
  undecided_ranges = RangeSet({0, kMaxFragmentLength}).get_difference(recoverable_ranges);
}

}  // namespace quorumfs
