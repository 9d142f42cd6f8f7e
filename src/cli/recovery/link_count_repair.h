// A recovery can return a name whose removal was one half of a rename. The file then has more names
// than links, and the removal of one name would delete it.
#pragma once

#include "cli/cluster_command.h"

namespace quorumfs {

// Aborts orphaned branches, scans all partitions, and raises the link count of each file to its
// number of names. It changes no entry and lowers no count, and can be repeated.
// Errors: kUnavailable if a partition does not answer, or is read-only and needs a correction.
Task<Result<void>> repair_link_counts(ClusterConnection& cluster);

}  // namespace quorumfs
