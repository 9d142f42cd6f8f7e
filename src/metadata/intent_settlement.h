#pragma once

#include "metadata/partition.h"
#include "metadata/service_context.h"
#include "replication/replica.h"

namespace quorumfs {

// A leader task that runs until it is cancelled. It fences the shard nodes of each intent that its
// client leaves unresolved. The intent commits once 12 nodes hold its stripe, and is aborted once
// 5 lack it. tests/model/intent_settlement.pml checks these thresholds.
Task<void> settle_intents(ServiceContext& context, Replica& replica, Partition& partition);

}  // namespace quorumfs
