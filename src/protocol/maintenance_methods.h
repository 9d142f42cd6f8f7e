// The methods of a partition leader's maintenance, called through GroupClient. kGetWriteAdmission
// is in protocol/segment_methods.h, because clients call it.
#pragma once

#include "proto/compaction.pb.h"
#include "proto/segments.pb.h"
#include "protocol/group_method.h"

namespace quorumfs {

inline constexpr GroupMethod<proto::GetMaintenanceStatusRequest, proto::MaintenanceStatus>
    kGetMaintenanceStatus{{551, "get_maintenance_status", Access::kClient}, Routing::kLeader};
inline constexpr GroupMethod<proto::WaitForBackfillRequest, proto::WaitForBackfillResponse>
    kWaitForBackfill{{552, "wait_for_backfill", Access::kClient}, Routing::kLeader};
inline constexpr GroupMethod<proto::RunReclamationRequest, proto::RunReclamationResponse>
    kRunReclamation{{553, "run_reclamation", Access::kNode}, Routing::kLeader};
// Like kRunReclamation, but a leader that has not started the step reports it as failed.
inline constexpr GroupMethod<proto::RunReclamationRequest, proto::RunReclamationResponse>
    kPollReclamation{{555, "poll_reclamation", Access::kNode}, Routing::kLeader};
// Starts a check of each unsealed segment, which counts as unchecked until that ends.
inline constexpr GroupMethod<proto::Empty, proto::Empty> kCheckUnsealedSegments{
    {556, "check_unsealed_segments", Access::kClient}, Routing::kLeader};
// See confirm_swaps().
inline constexpr GroupMethod<proto::Empty, proto::Empty> kConfirmSwaps{
    {570, "confirm_swaps", Access::kNode}, Routing::kLeader};

// Served by every storage node. The extents must fit one stripe.
// Errors: kInvalidArgument; kBusy if the node's pacer has no time for it; those of
// DataPath::write_data().
inline constexpr Method<proto::CopyExtentsRequest, proto::CopyExtentsResponse> kCopyExtents{
    554, "copy_extents", Access::kNode};
inline constexpr int kMaxCopiedExtentCount = 16384;

}  // namespace quorumfs
