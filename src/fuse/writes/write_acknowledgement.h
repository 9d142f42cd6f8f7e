// Acknowledges buffered writes and stores to mappings at fsync and close, or reports their loss.
//
// Invariant: a loss reaches the handles that are open at that time, and the next fsync of the file.
#pragma once

#include "fuse/mount_context.h"

namespace quorumfs {

// The WriteBuffer::ResultHandler of a node. `origin` is for the log.
void handle_buffered_commit(MountContext& context, fuse_ino_t node_id, RequestOrigin origin,
                            const Result<WriteResult>& result);
void record_lost_pages(MountContext& context, MountNode& node, RequestOrigin origin, Range pages,
                       const Error& error);

// Errors: the loss of buffered writes while the handle was open.
Result<void> check_buffered_writes(const OpenFile& file);
// For close(2). Errors: the loss of any write that the handle can have made. That of pages,
// other than by a conflict, only if no fsync of the handle has reported it.
Task<Result<void>> flush_open_file(MountContext& context, uint64_t open_handle);
// For fsync(2). Errors: any loss while the handle was open, or that no fsync has reported.
Task<Result<void>> synchronize_open_file(MountContext& context, uint64_t open_handle);

}  // namespace quorumfs
