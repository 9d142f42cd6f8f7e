#pragma once

#include "metadata/queries/time_slice.h"
#include "metadata/state/extent_store.h"

namespace quorumfs {

struct ReferencePage {
  struct Reference {
    InodeId inode_id = 0;
    FileExtent extent;
  };

  // In the order of their stripes. Those of runs can lie beyond `next_position`.
  std::vector<Reference> references;
  // Present if the page is not the last.
  std::optional<ReferencePosition> next_position;
};

// Reads the reverse index from `start` to the end of `last_segment_id`, until it has `limit`
// references or `time_slice` ends. It makes progress, and never divides the rows of one position.
ReferencePage read_reference_page(const ExtentStore& extents, ReferencePosition start,
                                  SegmentId last_segment_id, int64_t limit,
                                  const TimeSlice& time_slice);

}  // namespace quorumfs
