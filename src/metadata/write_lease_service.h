// The handlers and the leader task of write leases.
#pragma once

#include "metadata/partition.h"
#include "metadata/service_context.h"
#include "replication/group_host.h"

namespace quorumfs {

void register_write_lease_service(GroupHost& group_host, ServiceContext& context);

// Call it before proposing `request`. Removes its `requested_lease` unless the leader agrees.
void filter_lease_request(ServiceContext& context, PartitionId partition_id,
                          proto::MutationRequest& request, uint64_t connection_id);

}  // namespace quorumfs
