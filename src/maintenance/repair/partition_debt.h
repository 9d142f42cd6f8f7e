#pragma once

#include "maintenance/repair/node_fragment_monitor.h"
#include "proto/controller.pb.h"

namespace quorumfs {

// Returns the bytes that the partition must rebuild, for which the controller reserves space.
proto::PartitionDebt compute_partition_debt(const LeaderContext& context,
                                            const SegmentMonitor& segments,
                                            const NodeFragmentMonitor& nodes);

}  // namespace quorumfs
