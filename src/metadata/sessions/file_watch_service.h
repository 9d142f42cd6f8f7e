// Connects the FileWatchTable of each partition to the requests that use it.
#pragma once

#include "metadata/service_context.h"
#include "proto/metadata.pb.h"
#include "replication/group_host.h"

namespace quorumfs {

void register_file_watch_service(GroupHost& group_host, ServiceContext& context);

// Waits until the watchers have acknowledged the change that `mutation` has made. It ends early
// enough for a response to arrive before `deadline`.
Task<void> wait_for_watchers(const ServiceContext& context, PartitionId partition_id,
                             const proto::SessionHeader& mutation, Deadline deadline);

}  // namespace quorumfs
