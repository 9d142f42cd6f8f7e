// Sequential scans of a partition for `fsck`. The caller has passed a read barrier.
#pragma once

#include "metadata/state/partition_tables.h"

namespace quorumfs {

// Takes up to two time slices. After an empty page with `has_more`, call it again with `time_slice`
// renewed.
Result<proto::ScanInodesResponse> scan_inodes(const PartitionTables& tables,
                                              const proto::ScanInodesRequest& request,
                                              TimeSlice& time_slice);

proto::ScanReferencesResponse scan_reverse_index(const PartitionTables& tables,
                                                 const proto::ReferencePosition& start,
                                                 const TimeSlice& time_slice);

}  // namespace quorumfs
