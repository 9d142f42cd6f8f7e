// Reads the arguments of the system calls that open a file.
#pragma once

#include <optional>

#include "fuse/caller/caller_inspector.h"

namespace quorumfs {

// Returns the flags of the thread's open, with O_TRUNC, which the kernel's request lacks.
Task<std::optional<uint64_t>> read_open_flags(CallerInspector& inspector, pid_t thread_id);
// Returns whether the thread is in an open with O_TRUNC or in a truncate(2) to 0, or nullopt if its
// arguments are unreadable, as with io_uring.
Task<std::optional<bool>> is_truncating_call(CallerInspector& inspector, pid_t thread_id);
// Returns whether the thread's lookup is certainly that of the last component of an open with
// O_CREAT and O_EXCL, for which the kernel has no dentry.
Task<bool> is_lookup_of_exclusive_creation(CallerInspector& inspector, pid_t thread_id);
// Returns whether the thread's lookup is for a lower layer of overlayfs, which no call changes.
Task<bool> is_overlay_lookup(CallerInspector& inspector, pid_t thread_id);

}  // namespace quorumfs
