// The methods of a partition leader's maintenance, called through GroupClient. kGetWriteAdmission
// is in metadata/segment_methods.h, because clients call it.
#pragma once

#include "proto/segments.pb.h"
#include "replication/group_method.h"

namespace quorumfs {

inline constexpr GroupMethod<proto::GetMaintenanceStatusRequest, proto::MaintenanceStatus>
    kGetMaintenanceStatus{{551, "get_maintenance_status", Access::kClient}, Routing::kLeader};
inline constexpr GroupMethod<proto::WaitForBackfillRequest, proto::WaitForBackfillResponse>
    kWaitForBackfill{{552, "wait_for_backfill", Access::kClient}, Routing::kLeader};
inline constexpr GroupMethod<proto::RunReclamationRequest, proto::RunReclamationResponse>
    kRunReclamation{{553, "run_reclamation", Access::kNode}, Routing::kLeader};

}  // namespace quorumfs
