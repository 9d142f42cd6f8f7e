#pragma once

#include "maintenance/leader_context.h"

namespace quorumfs {

struct CountComparison {
  bool may_have_orphans = false;
  bool may_lack_sealed_fragments = false;
};

// Compares the count of each node in `counts` with the partition's per-node index. Equally many
// orphans and missing fragments on one node hide each other.
Task<std::map<NodeId, CountComparison>> compare_fragment_counts(
    const LeaderContext& context, const proto::FragmentCounts& counts);

}  // namespace quorumfs
