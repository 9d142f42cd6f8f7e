#include "maintenance/operations/segment_ranges.h"

#include <fmt/format.h>

#include "maintenance/file_extents.h"

namespace quorumfs {

bool has_overlap(const SegmentRanges& ranges, const proto::Extent& extent) {
  const auto entry = ranges.find(extent.segment_id());
  return entry != ranges.end() && !entry->second.get_intersection(get_stripe_range(extent)).empty();
}

void add_segment_problem(ConsistencyReport& report, const char* kind, SegmentId segment_id,
                         const RangeSet& ranges, std::string_view detail) {
  if (ranges.empty()) return;
  report.add_problem(kind, std::to_string(segment_id),
                     fmt::format("segment {:016x}: {} fragment bytes from offset {} {}", segment_id,
                                 ranges.get_total_length(), ranges.begin()->begin, detail),
                     ranges);
}

}  // namespace quorumfs
