// What reclamation and compaction need from a partition. proto/metadata.proto has the contracts.
#pragma once

#include "metadata/state/partition_tables.h"

namespace quorumfs {

// A file gets a hint once it has gained kFileHintExtentCount extents shorter than this.
inline constexpr uint32_t kSmallExtentLength = 64 << 10;
inline constexpr uint64_t kFileHintExtentCount = 16;

// Errors: kSegmentClosed.
Result<void> check_segments_open(const PartitionTables& tables,
                                 const google::protobuf::RepeatedPtrField<proto::Extent>& extents);

proto::GetLiveRangesResponse get_live_ranges(const PartitionTables& tables,
                                             const proto::GetLiveRangesRequest& request,
                                             const TimeSlice& time_slice = {});
Result<proto::SwapExtentsResponse> swap_extents(PartitionTables& tables,
                                                const proto::SwapExtentsRequest& request);

void update_file_hint(PartitionTables& tables, proto::InodeRecord& inode,
                      const FileExtent& committed_extent);
void clear_file_hint(PartitionTables& tables, proto::InodeRecord& inode);
proto::HintList list_hints(const PartitionTables& tables, const proto::ListHintsRequest& request);
void clear_hints(PartitionTables& tables, const proto::HintList& hints);

}  // namespace quorumfs
