#pragma once

#include "cli/cluster_command.h"
#include "cli/output.h"

namespace quorumfs {

// Returns the report of `quorumfs status --json` (docs/cli.md). It needs no quorum: whatever does
// not answer within a few seconds is reported as a problem.
Task<Json> collect_status_report(ClusterConnection& cluster);

}  // namespace quorumfs
