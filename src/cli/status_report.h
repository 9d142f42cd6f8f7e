#pragma once

#include "cli/cluster_command.h"
#include "cli/output.h"

namespace quorumfs {

// Returns the report of `quorumfs status --json` (docs/cli.md). It needs no quorum: whatever does
// not answer within a few seconds is reported as a problem.
// `covers_latest_writes` is as for collect_maintenance_summary().
Task<Json> collect_status_report(ClusterConnection& cluster, bool covers_latest_writes = false);

}  // namespace quorumfs
