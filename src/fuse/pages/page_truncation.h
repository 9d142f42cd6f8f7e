#pragma once

#include "fuse/mount_context.h"

namespace quorumfs {

// Runs `truncation`, which sets the size of `node`. If that cuts a dirty page, the kernel then
// writes the rest of it, which no longer matches the page's checksum. So this records a copy.
Task<Result<FileAttributes>> run_truncation(MountContext& context, MountNode& node, uint64_t size,
                                            Task<Result<FileAttributes>> truncation);

}  // namespace quorumfs
