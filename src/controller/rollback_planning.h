// Plans the map changes of `admin recover` and `admin restore`.
#pragma once

#include "common/result.h"
#include "proto/controller.pb.h"

namespace quorumfs {

// See kAnnounceRecovery.
Result<void> plan_recovery(const proto::ClusterMap& map,
                           const proto::AnnounceRecoveryRequest& request, proto::MapChange& change);

// See kSuspendPartitions.
Result<void> plan_suspension(const proto::ClusterMap& map,
                             const proto::SuspendPartitionsRequest& request,
                             proto::MapChange& change);

// See kUpdateNamespaceRepair.
Result<void> plan_repair_update(const proto::ClusterMap& map,
                                const proto::NamespaceRepairState& request,
                                proto::MapChange& change);

}  // namespace quorumfs
