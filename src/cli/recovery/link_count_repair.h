// A recovery can return a name whose removal was one half of a rename. The file then has more names
// than links, and the removal of one name would delete it.
#pragma once

#include "cli/cluster_command.h"

namespace quorumfs {

// Scans all partitions, and raises the link count of each file to its number of names. It changes
// no directory and lowers no count. `recovered_id` is known to have a leader.
// Errors: kUnavailable if a partition does not answer.
Task<Result<void>> repair_link_counts(ClusterConnection& cluster, PartitionId recovered_id);

}  // namespace quorumfs
