// Empties a write-once file with one change: a frozen file is recreated, and any other truncated.
#pragma once

#include <functional>

#include "client/immutable/pending_writer.h"
#include "fuse/mount_context.h"

namespace quorumfs {

// Sets the size of one generation to 0.
using Truncation = std::function<Task<Result<FileAttributes>>(FileHandle)>;

// Empties the generation of `file`, or replaces it. `writer` then keeps the result from freezing.
// Errors: kFileGone and kNotPermitted if `file` is outdated. Nothing has changed then.
Task<Result<FileAttributes>> empty_generation(KernelRequest& request, FileAttributes file,
                                              PendingWriter& writer, Truncation truncate);

// Applies a SETATTR to size 0 without a descriptor, on a write-once, frozen or published file.
Task<Result<FileAttributes>> truncate_write_once_file(KernelRequest& request,
                                                      std::shared_ptr<MountNode> node,
                                                      Truncation truncate);

}  // namespace quorumfs
