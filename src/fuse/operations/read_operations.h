#pragma once

#include "fuse/mount_context.h"

namespace quorumfs {

// Reads without the kernel's pages, after the mount's earlier writes and page writes.
Task<Result<Buffer>> read_open_file(MountContext& context, uint64_t open_handle, uint64_t offset,
                                    uint64_t length);

}  // namespace quorumfs
