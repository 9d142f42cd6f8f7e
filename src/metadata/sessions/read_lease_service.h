// Connects the ReadLeaseGrantor of each partition to the requests that end leases.
#pragma once

#include "metadata/service_context.h"
#include "metadata/state/partition.h"
#include "replication/group_host.h"

namespace quorumfs {

void register_read_lease_service(GroupHost& group_host, ServiceContext& context);

// Returns null unless this node leads the partition. Valid until the caller suspends.
ReadLeaseGrantor* find_read_lease_grantor(const ServiceContext& context, PartitionId partition_id);

// Recalls the read leases that `command` would probably conflict with, and waits until it can be
// proposed or `deadline` passes. That only saves an attempt: the state machine checks the leases.
Task<void> recall_read_leases(ServiceContext& context, Partition& partition,
                              const proto::PartitionCommand& command, Deadline deadline);

}  // namespace quorumfs
