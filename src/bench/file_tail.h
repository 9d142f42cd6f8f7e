#pragma once

#include <memory>

#include "bench/tracked_file.h"

namespace quorumfs::bench {

// Follows `tracked_file` through Worker::auditor as `tail -f` does, until it has no other owner or
// the load stops. Records each read as "tail". A read that reaches the end of the file must end
// with a whole write, and must complete the writes that were acknowledged before its start.
Task<void> tail_file(Worker& worker, std::shared_ptr<TrackedFile> tracked_file);

}  // namespace quorumfs::bench
