// Fragment ranges per segment, as the steps of `fsck` exchange and report them.
#pragma once

#include <map>
#include <string_view>

#include "common/ids.h"
#include "common/range_set.h"
#include "maintenance/operations/consistency_report.h"
#include "proto/common.pb.h"

namespace quorumfs {

using SegmentRanges = std::map<SegmentId, RangeSet>;
// For each referenced segment, the smallest fragment range that contains all references.
using SegmentBounds = std::map<SegmentId, Range>;

// Returns true if the stripe of `extent` overlaps `ranges`.
bool has_overlap(const SegmentRanges& ranges, const proto::Extent& extent);

// Does nothing if `ranges` is empty.
void add_segment_problem(ConsistencyReport& report, const char* kind, SegmentId segment_id,
                         const RangeSet& ranges, std::string_view detail);

}  // namespace quorumfs
