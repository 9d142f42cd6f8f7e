#include "maintenance/segment_references.h"

#include <algorithm>
#include <span>

#include "maintenance/partition_calls.h"
#include "metadata/methods.h"

namespace quorumfs {

ReferenceCursor::ReferenceCursor(GroupClient& group_client, PartitionId partition_id,
                                 std::vector<SegmentId> segment_ids, bool includes_extents)
    : group_client_(group_client),
      partition_id_(partition_id),
      segment_ids_(std::move(segment_ids)),
      includes_extents_(includes_extents) {}

Task<Result<proto::GetLiveRangesResponse>> ReferenceCursor::read_page() {
  const size_t requested_count =
      std::min<size_t>(segment_ids_.size() - next_index_, kMaxPageLength);
  const auto first_id = segment_ids_.begin() + static_cast<ptrdiff_t>(next_index_);
  proto::GetLiveRangesRequest request;
  request.mutable_segment_ids()->Add(first_id, first_id + static_cast<ptrdiff_t>(requested_count));
  request.set_start_fragment_offset(next_fragment_offset_);
  request.set_includes_extents(includes_extents_);
  QFS_CO_ASSIGN_OR_RETURN(
      proto::GetLiveRangesResponse page,
      co_await query_partition(group_client_, partition_id_, kGetLiveRanges, std::move(request)));
  const size_t answered_count = page.segments_size();
  if (answered_count == 0 || answered_count > requested_count ||
      !std::ranges::equal(page.segments(), std::span(first_id, answered_count), {},
                          &proto::SegmentUsage::segment_id)) {
    co_return make_error(ErrorCode::kProtocolError,
                         "the {} answered segments are not a prefix of the {} requested ones",
                         answered_count, requested_count);
  }
  next_index_ += answered_count - (page.has_next_fragment_offset() ? 1 : 0);
  next_fragment_offset_ = page.next_fragment_offset();
  co_return page;
}

Task<Result<std::vector<SegmentReferences>>> collect_references(
    GroupClient& group_client, const ClusterView& cluster_view,
    std::vector<SegmentId> segment_ids) {
  std::vector<SegmentReferences> references(segment_ids.size());
  const auto add_partition = [&](PartitionId partition_id) -> Task<Result<void>> {
    ReferenceCursor cursor(group_client, partition_id, segment_ids, /*includes_extents=*/false);
    while (!cursor.is_at_end()) {
      size_t index = cursor.get_next_index();
      QFS_CO_ASSIGN_OR_RETURN(const proto::GetLiveRangesResponse page, co_await cursor.read_page());
      for (const proto::SegmentUsage& usage : page.segments()) {
        QFS_CO_ASSIGN_OR_RETURN(const RangeSet ranges, RangeSet::from_proto(usage.ranges()));
        SegmentReferences& total = references[index++];
        total.ranges.add(ranges);
        total.live_bytes += usage.live_bytes();
        total.is_closed &=
            get_segment_epoch(usage.segment_id()) < page.commit_watermark() &&
            !std::ranges::binary_search(page.pinned_segment_ids(), usage.segment_id());
      }
    }
    co_return Result<void>();
  };
  QFS_CO_RETURN_IF_ERROR(co_await run_for_all_partitions(cluster_view, add_partition));
  co_return references;
}

}  // namespace quorumfs
