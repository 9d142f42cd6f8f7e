#include "maintenance/segment_assessment.h"

#include "common/stripe_geometry.h"
#include "metadata/segment_layout.h"

namespace quorumfs {

SegmentAssessment::SegmentAssessment(const proto::SegmentRecord& record,
                                     SegmentSnapshot probed_snapshot)
    : snapshot(std::make_shared<SegmentSnapshot>(std::move(probed_snapshot))) {
  RangeSet possible_ranges({0, kMaxFragmentLength});
  if (record.is_sealed()) {
    possible_ranges = RangeSet::from_proto(record.sealed_ranges()).value_or(possible_ranges);
  } else if (snapshot->count_answered_shards() >= kDataShardCount) {
    // An acknowledged write reached 12 nodes, so at least 8 of those that answered.
    possible_ranges = snapshot->get_ranges_with_shards(1);
  }
  recoverable_ranges =
      snapshot->get_ranges_with_shards(kDataShardCount).get_intersection(possible_ranges);
  undecided_ranges = possible_ranges.get_difference(recoverable_ranges);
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

}  // namespace quorumfs
