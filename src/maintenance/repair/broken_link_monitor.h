#pragma once

#include "maintenance/repair/segment_monitor.h"

namespace quorumfs {

// Hands the partition over if a fragment that cannot be relocated stays incomplete, because its
// node answers the controller but not this leader. Never returns.
Task<void> monitor_broken_links(const LeaderContext& context, const SegmentMonitor& segments);

}  // namespace quorumfs
