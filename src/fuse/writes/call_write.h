// Matches a write request with its system call, and writes that call.
#pragma once

#include "fuse/writes/atomic_write.h"

namespace quorumfs {

// The kernel splits a large call into requests. The first one commits the data of all, so that the
// call is atomic. Returns the range of this request that is written, at the kernel's offset without
// any inflation.
Task<Result<Range>> write_request(KernelRequest& request, WriteArguments write, int file_flags);

}  // namespace quorumfs
