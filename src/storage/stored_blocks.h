// Moves a fragment's bytes to and from its file (complete blocks) and the index (partial blocks).
// These functions block.
#pragma once

#include <span>

#include "storage/fragment.h"
#include "storage/fragment_file.h"
#include "storage/fragment_index.h"

namespace quorumfs {

// Writes the blocks that the pending pieces of `snapshot` complete with `writer`, and adds the
// index changes to `batch`. Returns the blocks whose pending bytes or partial block rows are
// damaged. If there are any, `batch` must be discarded.
// Errors: as for FragmentFileWriter::write_blocks().
Result<RangeSet> store_fragment_snapshot(FragmentFileWriter& writer, const FragmentIndex& index,
                                         const FragmentSnapshot& snapshot,
                                         FragmentIndex::Batch& batch);

struct ReadTarget {
  Range range;
  char* output = nullptr;
};

// Fills `targets`, which are sorted, with verified bytes, and returns the blocks that are damaged.
// `file_blocks` are the blocks that were known to be in the file when the read started.
Result<RangeSet> read_stored_bytes(Disk& disk, const FragmentIndex& index, FragmentKey key,
                                   const RangeSet& file_blocks, std::span<const ReadTarget> targets,
                                   CacheMode cache_mode);

}  // namespace quorumfs
