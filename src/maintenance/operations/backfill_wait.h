#pragma once

#include <functional>
#include <string>

#include "protocol/routing/group_client.h"

namespace quorumfs {

struct BackfillProgress {
  uint64_t remaining_segment_count = 0;
  // Why one partition is not complete.
  std::string reason;
};

// Returns once every write that was acknowledged before the call has 14 durable shards on live
// nodes, and its metadata survives any 4 node losses. `report_progress` is called after each poll
// until then. Errors: kDeadlineExceeded, with the last reason.
Task<Result<void>> wait_for_backfill(
    GroupClient& group_client, ClusterView& cluster_view, Deadline deadline,
    std::function<void(const BackfillProgress&)> report_progress = [](const auto&) {});

}  // namespace quorumfs
