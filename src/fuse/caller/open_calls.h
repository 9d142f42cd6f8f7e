// Reads the arguments of the system calls that open a file.
#pragma once

#include <optional>

#include "fuse/caller/caller_inspector.h"

namespace quorumfs {

// Returns the flags of the thread's open, with O_TRUNC, which the kernel's request lacks.
Task<std::optional<uint64_t>> read_open_flags(CallerInspector& inspector, pid_t thread_id);

}  // namespace quorumfs
