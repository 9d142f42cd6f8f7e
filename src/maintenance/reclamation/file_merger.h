#pragma once

#include "maintenance/reclamation/extent_rewriter.h"

namespace quorumfs {

// Makes one pass over the partition's files that have gained many small extents, and rewrites runs
// of such extents as one. Without `is_urgent`, files that are still being written are spared until
// they have thousands.
Task<Result<void>> merge_fragmented_files(const LeaderContext& context, ExtentRewriter& rewriter,
                                          bool is_urgent);

// Does the same, once, for every other file that has existed for half of `sweep_period`. Scratch
// files are deleted by then. See journal/decisions/merging-aged-files.md.
Task<Result<void>> merge_aged_files(const LeaderContext& context, ExtentRewriter& rewriter);

}  // namespace quorumfs
