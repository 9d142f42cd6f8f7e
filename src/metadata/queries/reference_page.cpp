#include "metadata/queries/reference_page.h"

#include <algorithm>

namespace quorumfs {

ReferencePage read_reference_page(const ExtentStore& extents, ReferencePosition start,
                                  SegmentId last_segment_id, int64_t limit,
                                  const TimeSlice& time_slice) {
  ReferencePage page;
  ReferencePosition previous_position = start;
  extents.scan_references(
      start, last_segment_id,
      [&](InodeId inode_id, const FileExtent& extent) {
        page.references.push_back({inode_id, extent});
      },
      [&](ReferencePosition position) {
        if (position > std::exchange(previous_position, position) &&
            (std::ssize(page.references) >= limit || time_slice.has_ended())) {
          page.next_position = position;
        }
        return !page.next_position;
      });
  const auto get_position = [](const ReferencePage::Reference& reference) {
    return ReferencePosition(reference.extent.segment_id, reference.extent.fragment_offset);
  };
  if (!std::ranges::is_sorted(page.references, {}, get_position))
    std::ranges::sort(page.references, {}, get_position);
  return page;
}

}  // namespace quorumfs
