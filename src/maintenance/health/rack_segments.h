#pragma once

#include "maintenance/rebalancing/rack_balancer.h"

namespace quorumfs {

// Counts the partition's segments that keep `rack` from being switched off.
proto::RackSegmentCounts count_rack_segments(const LeaderContext& context,
                                             const SegmentMonitor& segments,
                                             const RackBalancer& racks, const std::string& rack);

}  // namespace quorumfs
