// Reads the arguments of the system calls that open or truncate a path.
#pragma once

#include <optional>

#include "fuse/caller/caller_inspector.h"

namespace quorumfs {

// Returns the flags of the thread's open, with O_TRUNC, which the kernel's request lacks.
Task<std::optional<uint64_t>> read_open_flags(CallerInspector& inspector, pid_t thread_id);
// Returns whether the thread's open or truncation names a descriptor, as /proc/self/fd/3 does.
Task<bool> has_descriptor_path(CallerInspector& inspector, pid_t thread_id);

}  // namespace quorumfs
