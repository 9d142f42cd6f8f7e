// A recovery can undo one half of a transaction. An inode then has too many or too few names, and
// the removal of one name could delete a file that has another.
#pragma once

#include "admin/admin_context.h"

namespace quorumfs {

// For a distribution that need not reach every partition.
inline constexpr Duration kRepairStateTimeout = 2s;

// Stores `state` in each partition but `skipped_id`, so that it also binds leaders with an old map.
Task<Result<void>> distribute_repair_state(AdminContext& cluster, proto::NamespaceRepairState state,
                                           Duration timeout,
                                           std::optional<PartitionId> skipped_id = std::nullopt);

// Has all partitions refuse changes of existing names, aborts orphaned branches, scans the
// namespace, applies plan_corrections() and ends the refusal. It supersedes any earlier repair, and
// after a failure the refusal can last until the next. `partition_id` is for the advice of
// `status`. Errors: kUnavailable if a partition does not answer, or is read-only while anything is
// left to do; kConflict if it is superseded.
Task<Result<void>> repair_link_counts(AdminContext& cluster, PartitionId partition_id);

// Ends the refusal without a correction.
Task<Result<void>> skip_link_count_repair(AdminContext& cluster);

}  // namespace quorumfs
