#pragma once

#include "metadata/lease_migration/write_lease_recovery_plan.h"
#include "proto/write_lease.pb.h"
#include "protocol/routing/group_client.h"

namespace quorumfs {

// One attempt to recover a lease whose revocation is committed. Fences its segments, and returns
// the writes from `committed_size` on that must be committed. It rebuilds those with fewer than
// twelve shards on the nodes that answer. `timeout` applies to each round of requests.
// `segments` has the result of the preceding attempt, if any, and receives this one's. Continuous
// nodes are not asked again.
Task<LeaseRecoveryPlan> recover_leased_writes(RpcClient& rpc_client, GroupClient& group_client,
                                              const ClusterView& view, proto::WriteLease lease,
                                              uint64_t committed_size, Duration timeout,
                                              std::vector<FencedSegment>& segments);

}  // namespace quorumfs
