// What reclamation and compaction need from a partition. proto/metadata.proto has the contracts.
#pragma once

#include "metadata/state/inode_update.h"

namespace quorumfs {

// Errors: kSegmentClosed.
Result<void> check_segments_open(const PartitionTables& tables, const ExtentList& extents);

proto::GetLiveRangesResponse get_live_ranges(const PartitionTables& tables,
                                             const proto::GetLiveRangesRequest& request,
                                             const TimeSlice& time_slice = {});
Result<proto::SwapExtentsResponse> swap_extents(PartitionTables& tables,
                                                const proto::SwapExtentsRequest& request);

proto::HintList list_hints(const PartitionTables& tables, const proto::ListHintsRequest& request);
void clear_hints(PartitionTables& tables, const proto::HintList& hints);

}  // namespace quorumfs
