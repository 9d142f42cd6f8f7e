#include "maintenance/operations/file_inspection.h"

#include <algorithm>

#include "common/stripe_geometry.h"
#include "maintenance/file_extents.h"
#include "maintenance/partition_calls.h"
#include "maintenance/repair/fragment_prober.h"
#include "protocol/metadata_methods.h"
#include "protocol/segment_methods.h"

namespace quorumfs {

namespace {

// Compaction can reclaim a segment between the reads of the extents and of its layout.
constexpr int kMaxAttemptCount = 3;

Task<Result<FileInspection>> read_all_extents(GroupClient& group_client, FileHandle handle) {
  FileInspection inspection;
  Range remaining{0, kMaxFileSize};
  while (remaining.begin < remaining.end) {
    QFS_CO_ASSIGN_OR_RETURN(const proto::ExtentPage page,
                            co_await read_extent_page(group_client, handle, remaining));
    if (remaining.begin == 0) inspection.attributes = page.attributes();
    inspection.extents.insert(inspection.extents.end(), page.extents().begin(),
                              page.extents().end());
    remaining = {page.end_offset(), inspection.attributes.size()};
  }
  co_return inspection;
}

Task<Result<void>> probe_segments(GroupClient& group_client, FragmentProber& prober,
                                  FileInspection& inspection) {
  std::map<SegmentId, RangeSet> ranges;
  for (const proto::Extent& extent : inspection.extents) {
    ranges[extent.segment_id()].add(get_stripe_range(extent));
  }
  std::vector<Task<SegmentSnapshot>> probes;
  for (auto next = ranges.begin(); next != ranges.end();) {
    const PartitionId owner = get_segment_owner(next->first);
    proto::GetLayoutsRequest request;
    while (next != ranges.end() && get_segment_owner(next->first) == owner &&
           request.segment_ids_size() < kMaxSegmentBatchLength) {
      request.add_segment_ids(next++->first);
    }
    QFS_CO_ASSIGN_OR_RETURN(const proto::GetLayoutsResponse response,
                            co_await query_partition(group_client, owner, kGetLayouts, request));
    if (response.layouts_size() != request.segment_ids_size()) {
      co_return make_error(ErrorCode::kProtocolError, "expected {} layouts, received {}",
                           request.segment_ids_size(), response.layouts_size());
    }
    for (const auto& layout : response.layouts()) probes.push_back(prober.probe_segment(layout));
  }
  std::vector<SegmentSnapshot> snapshots = co_await run_all(std::move(probes));
  auto snapshot = snapshots.begin();
  for (auto& [segment_id, segment_ranges] : ranges) {
    inspection.segments.emplace(
        segment_id, FileInspection::Segment{std::move(*snapshot++), std::move(segment_ranges)});
  }
  co_return Result<void>();
}

}  // namespace

int FileInspection::get_shard_count(const proto::Extent& extent) const {
  return segments.at(extent.segment_id())
      .snapshot.get_lowest_shard_count(RangeSet(get_stripe_range(extent)));
}

int FileInspection::get_lowest_shard_count() const {
  int shard_count = kShardCount;
  for (const auto& [segment_id, segment] : segments) {
    shard_count = std::min(shard_count, segment.snapshot.get_lowest_shard_count(segment.ranges));
  }
  return shard_count;
}

Task<Result<FileInspection>> inspect_file(RpcClient& rpc_client, GroupClient& group_client,
                                          ClusterView& cluster_view, FileHandle handle) {
  FragmentProber prober(rpc_client, cluster_view);
  for (int attempt = 1;; ++attempt) {
    QFS_CO_ASSIGN_OR_RETURN(FileInspection inspection,
                            co_await read_all_extents(group_client, handle));
    QFS_CO_RETURN_IF_ERROR(co_await probe_segments(group_client, prober, inspection));
    if (attempt == kMaxAttemptCount || inspection.get_lowest_shard_count() > 0)
      co_return inspection;
  }
}

}  // namespace quorumfs
