#pragma once

#include "fuse/caller/request_matching.h"

namespace quorumfs {

// Copies `read.data` to those parts of a synchronous read's buffers that are in shared mappings.
//
// The kernel copies the reply to pages that it pinned before the request. If it drops the mapped
// file's pages meanwhile, they are no longer part of that file. So call this before the reply, and
// cancel it before any earlier reply. It copies nothing unless the request is known to belong to
// the thread's current call. Errors: kUnavailable if a page cannot be faulted in.
Task<Result<void>> copy_to_mapped_buffers(CallerInspector& inspector, pid_t thread_id,
                                          TransferRequest read);

}  // namespace quorumfs
