#pragma once

#include "fuse/writes/atomic_write.h"

namespace quorumfs {

// The kernel copies from its page cache, which can have zeros after the end of a truncated source.
// So this replaces the data of `write` by what the mount has read for that copy, which can be less.
Task<void> replace_kernel_copy_data(KernelRequest& request, WriteArguments& write);

}  // namespace quorumfs
