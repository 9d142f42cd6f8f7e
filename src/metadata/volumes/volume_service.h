// The request handlers of volumes, and their background work on each partition's leader.
#pragma once

#include "metadata/partition_service.h"
#include "replication/group_host.h"

namespace quorumfs {

void register_volume_handlers(GroupHost& group_host);

// These run until they are cancelled, and do nothing before kVolumesFeature is active.

// Counts the inodes that the partition had before that feature.
Task<void> count_existing_inodes(PartitionService& partition);
// Sends the partition's usage to the UsageAggregator, and logs the exceeded quotas that it returns.
Task<void> report_usage(PartitionService& partition);

}  // namespace quorumfs
