#pragma once

#include <map>

#include "maintenance/repair/segment_snapshot.h"
#include "support/simulated_cluster.h"

namespace quorumfs {

// Returns what can really be read from the running nodes: it reads every byte from copies of their
// disks, and consults no metadata. It does not advance or change the cluster's simulation.
std::map<SegmentId, std::vector<FragmentState>> read_all_fragments(SimulatedCluster& cluster);

}  // namespace quorumfs
