// A recovery can lose a coordinator's record of a branch, or a participant's record of its finish.
// Such a branch keeps its locks until its participant learns the coordinator's watermark.
#pragma once

#include "admin/admin_context.h"

namespace quorumfs {

// Waits for the transactions that are active now, and sends each partition's branch watermark to
// all others, which abort their unfinished branches below it. All partitions must be writable.
Task<Result<void>> abort_orphaned_branches(AdminContext& cluster);

}  // namespace quorumfs
