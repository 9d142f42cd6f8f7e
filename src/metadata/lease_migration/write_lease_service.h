// The handlers and the leader task of write leases.
#pragma once

#include "metadata/service_context.h"
#include "metadata/state/partition.h"
#include "replication/group_host.h"

namespace quorumfs {

void register_write_lease_service(GroupHost& group_host, ServiceContext& context);

// Call it before proposing `request`. Waits outside the log for the leases that it would conflict
// with in this partition, and removes its `requested_lease` unless the leader agrees.
// Errors: kUnavailable, kNotLeader.
Task<Result<void>> prepare_leases_for_mutation(ServiceContext& context, Partition& partition,
                                               proto::MutationRequest& request,
                                               const RequestContext& request_context);

}  // namespace quorumfs
