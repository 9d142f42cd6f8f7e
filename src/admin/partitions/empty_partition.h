#pragma once

#include <optional>

#include "common/ids.h"
#include "proto/replication.pb.h"
#include "proto/snapshot.pb.h"

namespace quorumfs {

struct EmptyPartitionOptions {
  Epoch commit_watermark = 0;
  // A lineage in which no client has watched a file of the partition, or 0.
  uint64_t unwatched_lineage = 0;
  // Without it, the partition still has to join the catalog.
  std::optional<proto::InitialSnapshotState> snapshot_state;
};

// Adds the records of an added partition that has no inodes and no segments to `request`.
void add_empty_partition_records(PartitionId partition_id, const EmptyPartitionOptions& options,
                                 proto::ImportGroupRequest& request);

}  // namespace quorumfs
