// Plans the changes of ClusterMap.rack_maintenance.
#pragma once

#include "common/result.h"
#include "common/time.h"
#include "proto/controller.pb.h"

namespace quorumfs {

inline constexpr Duration kMaxMaintenanceDuration = 48h;

// Errors: those of kSetRackMaintenance.
Result<void> plan_rack_maintenance(const proto::ClusterMap& map,
                                   const proto::RackMaintenance& request, proto::MapChange& change);
// Subtracts the time for which this leader has run since `step_start_time`, in steps.
void plan_maintenance_clock(const proto::ClusterMap& map, TimePoint now, TimePoint& step_start_time,
                            proto::MapChange& change);

}  // namespace quorumfs
