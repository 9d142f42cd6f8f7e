// The methods of a partition's segment table, called through GroupClient. A segment's partition is
// get_segment_owner(segment_id).
#pragma once

#include "proto/segments.pb.h"
#include "rpc/method.h"

namespace quorumfs {

// Segments in one request or response.
inline constexpr int kMaxSegmentBatchLength = 1024;

// Goes to any partition. Errors: kInvalidArgument.
inline constexpr Method<proto::OpenSegmentRequest, proto::OpenSegmentResponse> kOpenSegment{
    500, "open_segment", Access::kClient};
// Any replica serves it, with every change that was committed before the call.
inline constexpr Method<proto::GetLayoutsRequest, proto::GetLayoutsResponse> kGetLayouts{
    501, "get_layouts", Access::kClient};
inline constexpr Method<proto::ReportDamageRequest, proto::Empty> kReportDamage{
    502, "report_damage", Access::kClient};
// A node is drained once every partition reports 0 for it.
inline constexpr Method<proto::GetSegmentCountsRequest, proto::GetSegmentCountsResponse>
    kGetSegmentCounts{503, "get_segment_counts", Access::kClient};
inline constexpr Method<proto::ScanSegmentsRequest, proto::ScanSegmentsResponse> kScanSegments{
    504, "scan_segments", Access::kClient};
inline constexpr Method<proto::ReportLostReferencesRequest, proto::Empty> kReportLostReferences{
    505, "report_lost_references", Access::kNode};

// Served by the maintenance service of the partition's leader. A writer asks the owner of a
// segment every few seconds while it gives up late shards of that segment, or is restricted.
inline constexpr Method<proto::Empty, proto::WriteAdmission> kGetWriteAdmission{
    550, "get_write_admission", Access::kClient};

}  // namespace quorumfs
