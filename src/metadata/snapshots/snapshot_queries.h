// Answers reads of snapshots from the present state of a replica, after a read barrier.
#pragma once

#include "metadata/queries/time_slice.h"
#include "metadata/state/partition_tables.h"

namespace quorumfs {

Result<proto::QuerySnapshotResponse> query_snapshot(const PartitionTables& tables,
                                                    const proto::QuerySnapshotRequest& request,
                                                    TimeSlice time_slice = {});

proto::SnapshotList list_finished_snapshots(const PartitionTables& tables,
                                            const proto::ListSnapshotsRequest& request);

proto::ScanPreservedRowsResponse check_preserved_rows(
    const PartitionTables& tables, const proto::ScanPreservedRowsRequest& request);

}  // namespace quorumfs
