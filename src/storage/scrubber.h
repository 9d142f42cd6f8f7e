#pragma once

#include <functional>
#include <vector>

#include "common/ids.h"
#include "common/range_set.h"
#include "io/runtime/runtime.h"
#include "io/runtime/task.h"
#include "io/store/store_scrub.h"

namespace quorumfs {

class FragmentStore;

// Checks that the fragments of a segment form a codeword, and charges the reads to the throttle.
using ParityChecker = std::function<Task<void>(SegmentId, ScrubThrottle)>;

std::vector<RangeSet> split_into_scrub_reads(const RangeSet& ranges);
// Returns the bytes that one read of `ranges` counts as, which are at least the cost of a seek.
uint64_t get_scrub_charge(const RangeSet& ranges);

// Reads every stored block of `store` once per `interval`, bypassing the page cache, so that the
// store drops the damaged ones. Each pass ends by removing orphaned files. A pass continues after a
// restart. Returns only if the disk fails.
// For each segment, the node of one shard index calls `parity_checker`.
Task<void> run_scrubber(Runtime& runtime, FragmentStore& store, ScrubThrottle throttle,
                        Duration interval, ParityChecker parity_checker);

// Verifies the index of `store` once per `interval`, however long a pass over the fragments takes,
// and repairs it. Returns only if the disk fails.
Task<void> run_index_scrubber(Runtime& runtime, FragmentStore& store, ScrubThrottle throttle,
                              Duration interval);

}  // namespace quorumfs
