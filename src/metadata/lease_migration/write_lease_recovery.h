#pragma once

#include "metadata/lease_migration/write_lease_recovery_plan.h"
#include "proto/write_lease.pb.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

// Searches the lease's segments, and returns the writes from `committed_size` on that must be
// committed. It rebuilds those with fewer than twelve shards on the nodes that answer. The holder
// needs no fence, because no node accepts the wire protocol of its version.
Task<LeaseRecoveryPlan> recover_leased_writes(RpcClient& rpc_client, GroupClient& group_client,
                                              const ClusterView& view, proto::WriteLease lease,
                                              uint64_t committed_size);

}  // namespace quorumfs
