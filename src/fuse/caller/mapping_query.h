#pragma once

#include "fuse/caller/caller_inspector.h"

namespace quorumfs {

// Returns whether `call` is a synchronous read that may have a buffer in a shared mapping of any
// mount. It can wait for an mmap(2) or execve(2) of the process, but causes no page fault.
bool may_have_mapped_buffer(const SystemCall& call);

// Returns whether the thread's `descriptor` is known not to be on the file system `device_number`.
bool is_on_other_device(pid_t thread_id, uint32_t descriptor, dev_t device_number);

}  // namespace quorumfs
