// Reads the argument of a fcntl(2) lock call, whose `l_whence` the request omits.
#pragma once

#include <optional>

#include "fuse/caller/caller_inspector.h"

namespace quorumfs {

// Returns where the lock begins relative to the end of the file, if the thread's call has SEEK_END.
Task<std::optional<int64_t>> read_lock_offset_from_end(CallerInspector& inspector, pid_t thread_id);

}  // namespace quorumfs
