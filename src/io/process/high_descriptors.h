// Keeps the library's sockets out of its application's descriptors. A raised soft RLIMIT_NOFILE
// would break select(2) in the application and its children, but Linux checks the limit only when
// a descriptor is created. See journal/bugs/library-descriptors.md.
#pragma once

#include <cstddef>

#include "io/process/descriptor.h"

namespace quorumfs {

// Turns move_above_soft_limit() on for the process. Returns how many sockets the library may keep:
// half of the soft limit, and those above it.
size_t enable_high_descriptors();
// Returns `descriptor` with a number above the soft limit, or unchanged if none is free.
// Thread-safe.
Descriptor move_above_soft_limit(Descriptor descriptor);

}  // namespace quorumfs
