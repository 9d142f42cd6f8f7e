#pragma once

#include "bench/expected_file.h"
#include "bench/report.h"
#include "bench/target.h"
#include "io/runtime/runtime.h"

namespace quorumfs::bench {

// Reads the whole file through `target` and checks that it holds every acknowledged write once,
// no refused write, each write of unknown outcome wholly or not at all, and nothing else; or that
// it is absent, if it must be. No write to it may be in progress. Reads that fail are retried for
// about 10 s; a file that stays unreadable is a failure.
Task<Verification> verify_file(Target& target, ExpectedFile expected);

}  // namespace quorumfs::bench
