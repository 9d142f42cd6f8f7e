#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "io/runtime/runtime.h"
#include "io/runtime/sync.h"

namespace quorumfs {

// Finds hung disks before a node opens and recovers its `directories`, which blocks the event loop.
// Each directory gets a write and a read of an unnamed file, on a detached thread and without its
// lock. Returns one result per directory: kIoError if those have not ended within
// StallDetector::kTimeout, or when `cancellation` is set. Other errors are left to the open.
Task<std::vector<Result<void>>> probe_directories(Runtime& runtime,
                                                  std::vector<std::string> directories,
                                                  Event& cancellation);

}  // namespace quorumfs
