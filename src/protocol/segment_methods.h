// The methods of a partition's segment table, called through GroupClient. A segment's partition is
// get_segment_owner(segment_id).
#pragma once

#include "proto/segments.pb.h"
#include "protocol/group_method.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {

// Segments in one request or response.
inline constexpr int kMaxSegmentBatchLength = 1024;

// Goes to any partition. Errors: kInvalidArgument.
inline constexpr GroupMethod<proto::OpenSegmentRequest, proto::OpenSegmentResponse> kOpenSegment{
    {500, "open_segment", Access::kClient, Queueing::kAfterReading, kCommitWeight},
    Routing::kLeader};
// Any replica serves it, with every change that was committed before the call.
inline constexpr GroupMethod<proto::GetLayoutsRequest, proto::GetLayoutsResponse> kGetLayouts{
    {501, "get_layouts", Access::kClient}, Routing::kAnyReplica};
inline constexpr GroupMethod<proto::ReportDamageRequest, proto::Empty> kReportDamage{
    {502, "report_damage", Access::kClient}, Routing::kLeader};
// A node is drained once every partition reports 0 for it.
inline constexpr GroupMethod<proto::GetSegmentCountsRequest, proto::GetSegmentCountsResponse>
    kGetSegmentCounts{{503, "get_segment_counts", Access::kClient}, Routing::kLeader};
inline constexpr GroupMethod<proto::ScanSegmentsRequest, proto::ScanSegmentsResponse> kScanSegments{
    {504, "scan_segments", Access::kClient}, Routing::kAnyReplica};
inline constexpr GroupMethod<proto::ReportLostReferencesRequest, proto::Empty>
    kReportLostReferences{{505, "report_lost_references", Access::kNode}, Routing::kLeader};
// Stores the scope of a retained backup. Errors: kInvalidArgument.
inline constexpr GroupMethod<proto::RetentionScope, proto::Empty> kSetRetentionScope{
    {520, "set_retention_scope", Access::kNode}, Routing::kLeader};

// Served by the maintenance service of the partition's leader. A writer asks the owner of a
// segment every few seconds while it gives up late shards of that segment, or is restricted.
inline constexpr GroupMethod<proto::Empty, proto::WriteAdmission> kGetWriteAdmission{
    {550, "get_write_admission", Access::kClient}, Routing::kLeader};

}  // namespace quorumfs
