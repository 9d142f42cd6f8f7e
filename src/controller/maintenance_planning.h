// Plans the changes of ClusterMap.rack_maintenance.
#pragma once

#include <functional>

#include "common/ids.h"
#include "common/result.h"
#include "common/time.h"
#include "proto/controller.pb.h"

namespace quorumfs {

inline constexpr Duration kMaxMaintenanceDuration = 48h;

using VoterPredicate = std::function<bool(GroupId, NodeId)>;

// Succeeds if the nodes and voters outside `rack` suffice. Errors: kBusy; kNotPermitted.
Result<void> check_rack_can_stop(const proto::ClusterMap& map, const std::string& rack,
                                 const VoterPredicate& is_voter_healthy);
// Errors: those of kSetRackMaintenance.
Result<void> plan_rack_maintenance(const proto::ClusterMap& map,
                                   const proto::RackMaintenance& request, proto::MapChange& change);
// Subtracts the time for which this leader has run since `step_start_time`, in steps.
void plan_maintenance_clock(const proto::ClusterMap& map, TimePoint now, TimePoint& step_start_time,
                            proto::MapChange& change);

}  // namespace quorumfs
