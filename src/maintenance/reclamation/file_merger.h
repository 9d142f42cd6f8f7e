#pragma once

#include "maintenance/reclamation/extent_rewriter.h"
#include "maintenance/reclamation/rewrite_space.h"

namespace quorumfs {

// Makes one pass over the partition's files that have gained many small extents, and rewrites runs
// of such extents as one. Without `is_urgent`, files that are still being written are spared until
// they have thousands. The pass ends once `budget` is exhausted.
Task<Result<void>> merge_fragmented_files(const LeaderContext& context, ExtentRewriter& rewriter,
                                          MergeBudget& budget, bool is_urgent);

// Does the same, once, for every other file that has existed for half of `sweep_period`. Scratch
// files are deleted by then. See journal/decisions/merging-aged-files.md.
Task<Result<void>> merge_aged_files(const LeaderContext& context, ExtentRewriter& rewriter,
                                    MergeBudget& budget);

}  // namespace quorumfs
