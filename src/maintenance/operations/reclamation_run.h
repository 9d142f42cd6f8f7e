#pragma once

#include <functional>
#include <string_view>

#include "protocol/routing/group_client.h"

namespace quorumfs {

struct ReclamationSummary {
  // Segments of lower epochs were closed.
  Epoch epoch = 0;
  uint64_t deleted_segment_count = 0;
  uint64_t rewritten_bytes = 0;
};

// Closes the current segments, then deletes, merges and compacts in all partitions without a rate
// limit. `report_progress` is called with the current activity while it waits.
// Errors: the first one that retries did not cure. The remaining steps still run, so that a failed
// compaction does not prevent deletions.
Task<Result<ReclamationSummary>> run_reclamation(
    GroupClient& group_client, ClusterView& cluster_view,
    std::function<void(std::string_view activity)> report_progress = [](std::string_view) {});

}  // namespace quorumfs
