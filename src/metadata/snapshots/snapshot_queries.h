// Answers reads of snapshots from the present state of a replica, after a read barrier.
#pragma once

#include "metadata/state/partition_tables.h"

namespace quorumfs {

Result<proto::QuerySnapshotResponse> query_snapshot(const PartitionTables& tables,
                                                    const proto::QuerySnapshotRequest& request);

proto::SnapshotList list_finished_snapshots(const PartitionTables& tables,
                                            const proto::ListSnapshotsRequest& request);

proto::ScanPreservedExtentsResponse scan_preserved_extents(
    const PartitionTables& tables, const proto::ScanPreservedExtentsRequest& request);

}  // namespace quorumfs
