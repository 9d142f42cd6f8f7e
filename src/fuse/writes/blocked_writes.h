// A write waits in the kernel, without a request, for the locks of its inode and pages.
#pragma once

#include <linux/fuse.h>

#include <memory>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "common/time.h"
#include "io/runtime/task.h"

namespace quorumfs {

struct MountContext;
struct MountNode;

// kContents is the inode's lock during a change of its size or names, whose handler must not be
// cancelled.
enum class KernelLock { kInode, kContents, kPage };

// Returns the lock that the caller of a request holds, if the request may fail for a write.
std::optional<KernelLock> find_cancellable_lock(const fuse_in_header& header);
// Returns the nodes of the files that have such a lock. Some may be null.
std::vector<std::shared_ptr<MountNode>> list_locked_nodes(MountContext& context,
                                                          const fuse_in_header& header);
// Returns how long such a request may delay a write.
Duration get_blocking_timeout(const MountContext& context);
// Returns once a write to the node waits for `lock`, and the request that holds it has failed or
// may be cancelled. That request gets at least `min_duration`. Start it before the request's
// handler.
Task<void> wait_for_blocked_write(MountContext& context, std::shared_ptr<MountNode> node,
                                  InodeId request_inode_id, KernelLock lock, Duration min_duration);

}  // namespace quorumfs
