#pragma once

#include "storage/fragment_store.h"
#include "storage/rate_limiter.h"

namespace quorumfs {

// Reads every stored block of `store` once per `interval`, bypassing the page cache, so that the
// store drops the damaged ones. Each pass ends by removing orphaned files. A pass continues after a
// restart. Returns only if the disk fails.
Task<void> run_scrubber(Runtime& runtime, FragmentStore& store, RateLimiter& rate_limiter,
                        Duration interval);

}  // namespace quorumfs
