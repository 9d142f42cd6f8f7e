#pragma once

#include "fuse/caller/request_matching.h"
#include "fuse/mount_context.h"

namespace quorumfs {

// Returns whether an open of an immutable file needs FOPEN_DIRECT_IO. Without that, the kernel
// sends all requests of a synchronous O_DIRECT read at once, and MappedBufferWriter copies only the
// last.
bool needs_serial_requests(const MountContext& context, int open_flags);

// Answers a read that bypasses the page cache with the result of `fetch`, and inspects its caller
// meanwhile. Call it in the order of the requests' arrival.
KernelRequest::Handler reply_to_direct_read(KernelRequest& request, TransferRequest read,
                                            Task<Result<Buffer>> fetch);

}  // namespace quorumfs
