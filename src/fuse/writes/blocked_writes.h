// A write waits in the kernel, without a request, for the locks of its inode and pages.
#pragma once

#include <linux/fuse.h>

#include <memory>
#include <optional>

#include "io/runtime/task.h"

namespace quorumfs {

struct MountContext;
struct MountNode;

enum class KernelLock { kInode, kPage };

// Returns the lock that the caller of a request holds, if the request may be cancelled for a write.
// A truncation may not, because it could then be applied after that write.
std::optional<KernelLock> find_cancellable_lock(const fuse_in_header& header);
// Returns once a write to the node waits for a lock of that kind.
Task<void> wait_for_blocked_write(MountContext& context, std::shared_ptr<MountNode> node,
                                  KernelLock lock);

}  // namespace quorumfs
