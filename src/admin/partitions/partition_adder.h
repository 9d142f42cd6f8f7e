// Adds partitions to a running cluster. See docs/design/adding-partitions.md.
#pragma once

#include "admin/admin_context.h"
#include "replication/group_host.h"

namespace quorumfs {

// Adds the partitions to the map, and returns the id of the request. The controller's leader
// continues without the caller. Errors: those of kAddPartitions.
Task<Result<uint64_t>> start_partition_addition(AdminContext& cluster, uint32_t added_count);

// Returns once the partitions of that request are allocatable. Errors: kDeadlineExceeded.
Task<Result<void>> wait_for_partition_addition(AdminContext& cluster, uint64_t request_id);

// Has the controller's leader finish the pending addition. All arguments must outlive `group_host`.
void register_partition_adder(GroupHost& group_host, GroupClient& group_client, ClusterView& view);

}  // namespace quorumfs
