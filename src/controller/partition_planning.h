#pragma once

#include "common/result.h"
#include "proto/controller.pb.h"

namespace quorumfs {

// Plans the map change of kAddPartitions, and returns its errors.
Result<void> plan_partition_addition(const proto::ClusterMap& map,
                                     const proto::AddPartitionsRequest& request,
                                     proto::MapChange& change);

}  // namespace quorumfs
