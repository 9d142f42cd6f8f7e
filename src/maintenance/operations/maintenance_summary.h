#pragma once

#include "proto/segments.pb.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

struct MaintenanceSummary {
  // The sums of the partitions' counts, and their worst ages, redundancy and admission.
  proto::MaintenanceStatus total;
  // The partitions that did not answer. They make the redundancy unknown.
  uint32_t unknown_partition_count = 0;
};

// Asks every partition's leader for its status. A leader with unchecked segments is asked again
// until `deadline`, because the checks after a restart or an election usually take milliseconds.
// With `covers_latest_writes`, the leaders check their unsealed segments first.
Task<MaintenanceSummary> collect_maintenance_summary(GroupClient& group_client,
                                                     const ClusterView& cluster_view,
                                                     proto::GetMaintenanceStatusRequest request,
                                                     Deadline deadline,
                                                     bool covers_latest_writes = false);

}  // namespace quorumfs
