#pragma once

#include <memory>

#include "maintenance/repair/fragment_prober.h"
#include "maintenance/segment_references.h"
#include "proto/segments.pb.h"

namespace quorumfs {

// What a segment needs, according to one probe.
struct SegmentAssessment {
  // Classifies the ranges of `snapshot`. It leaves `undecided_ranges` to resolve_ranges().
  SegmentAssessment(const proto::SegmentRecord& record, SegmentSnapshot probed_snapshot);

  // Decides the undecided ranges by `references`, which were collected before the probe. A range
  // that was committed by then had 12 shards before the probe began.
  void resolve_ranges(const SegmentReferences& references);
  // Prevents a seal and the end of a wait.
  void leave_ranges_undecided();

  std::shared_ptr<const SegmentSnapshot> snapshot;
  // Ten shards or more: rebuilt to 14, whether or not anything refers to them.
  RangeSet recoverable_ranges;
  // Fewer than ten shards: a write in progress, an abandoned write, or unavailable data.
  RangeSet undecided_ranges;
  // Fewer than ten shards, and a file or a retained backup may refer to them.
  RangeSet unavailable_ranges;
  // Fewer than ten shards, and no abandoned write: they are sealed, or the locations with unlisted
  // ranges would complete a write quorum.
  RangeSet possibly_committed_ranges;
  // A write quorum of locations has unlisted ranges, and a seal would rely on their absence.
  bool may_have_invisible_writes = false;
  // For each shard index: the recoverable ranges that its newest location lacks.
  std::vector<RangeSet> missing_ranges;
};

}  // namespace quorumfs
