#pragma once

#include "admin/admin_context.h"

namespace quorumfs {

// A member keeps its old records until its copy of the restored ones is complete. `byte_counts` has
// the size of each partition's records in the backup. Nodes that do not report their space pass.
// Errors: kNoSpace if over two members of a partition lack the space for all of their partitions.
Task<Result<void>> check_restore_space(AdminContext& cluster, std::vector<uint64_t> byte_counts);

}  // namespace quorumfs
