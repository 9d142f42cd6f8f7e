#include "maintenance/segment_references.h"

#include <algorithm>
#include <span>

#include "cluster/partition_counts.h"
#include "protocol/metadata_methods.h"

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

bool has_valid_referring_partitions(const proto::SegmentRecord& record, Epoch rollback_epoch) {
  return record.referring_partitions().watermark() > rollback_epoch;
}

ReferenceQuery make_reference_query(const proto::SegmentRecord& record,
                                    const proto::ClusterMap& map) {
  const auto& recorded_ids = record.referring_partitions().partition_ids();
  return {record.layout().segment_id(),
          has_valid_referring_partitions(record, map.rollback_epoch())
              ? std::set<PartitionId>(recorded_ids.begin(), recorded_ids.end())
              : list_all_partitions(map)};
}

Result<void> check_map_covers_segments(const proto::ClusterMap& map,
                                       std::span<const SegmentId> segment_ids) {
  for (const SegmentId segment_id : segment_ids) {
    if (has_all_referring_partitions(map, segment_id)) continue;
    return make_error(ErrorCode::kUnavailable,
                      "the cluster map of epoch {} is older than segment_id={:#x} of epoch {}",
                      map.epoch(), segment_id, get_segment_epoch(segment_id));
  }
  return {};
}

Task<Result<void>> add_partition_references(GroupClient& group_client, PartitionId partition_id,
                                            std::vector<ReferenceTarget> targets,
                                            RequestBudget* budget) {
  std::vector<SegmentId> segment_ids(targets.size());
  std::ranges::transform(targets, segment_ids.begin(), &ReferenceTarget::segment_id);
  ReferenceCursor cursor(group_client, partition_id, std::move(segment_ids),
                         /*includes_extents=*/false);
  while (!cursor.is_at_end()) {
    if (budget != nullptr) co_await budget->acquire_request();
    size_t index = cursor.get_next_index();
    QFS_CO_ASSIGN_OR_RETURN(const proto::GetLiveRangesResponse page, co_await cursor.read_page());
    for (const proto::SegmentUsage& usage : page.segments()) {
      QFS_CO_ASSIGN_OR_RETURN(const RangeSet ranges, RangeSet::from_proto(usage.ranges()));
      SegmentReferences& total = *targets[index++].total;
      total.ranges.add(ranges);
      total.has_unconfirmed_swap |= usage.has_unconfirmed_swap();
      total.live_bytes += usage.live_bytes();
      total.is_closed &= get_segment_epoch(usage.segment_id()) < page.commit_watermark();
      total.lowest_watermark = std::min(total.lowest_watermark, page.commit_watermark());
      if (usage.extent_count() > 0 || usage.has_unconfirmed_swap())
        total.referring_partition_ids.insert(partition_id);
    }
  }
  co_return Result<void>();
}

Task<std::vector<std::optional<SegmentReferences>>> query_references(
    GroupClient& group_client, std::vector<ReferenceQuery> queries, PartitionErrors& errors,
    RequestBudget* budget) {
  std::vector<SegmentReferences> totals(queries.size());
  const auto add_partition = [&](PartitionId partition_id) {
    std::vector<ReferenceTarget> targets;
    for (size_t i = 0; i < queries.size(); ++i) {
      if (queries[i].partition_ids.contains(partition_id))
        targets.push_back({queries[i].segment_id, &totals[i]});
    }
    return add_partition_references(group_client, partition_id, std::move(targets), budget);
  };
  co_await run_for_partitions(list_queried_partitions(queries), errors, add_partition);
  std::vector<std::optional<SegmentReferences>> answers(queries.size());
  for (size_t i = 0; i < queries.size(); ++i) {
    if (!has_failed_partition(queries[i].partition_ids, errors)) answers[i] = std::move(totals[i]);
  }
  co_return answers;
}

std::set<PartitionId> list_queried_partitions(const std::vector<ReferenceQuery>& queries) {
  std::set<PartitionId> partition_ids;
  for (const ReferenceQuery& query : queries) {
    partition_ids.insert(query.partition_ids.begin(), query.partition_ids.end());
  }
  return partition_ids;
}

Task<Result<std::vector<SegmentReferences>>> collect_references(
    GroupClient& group_client, const ClusterView& cluster_view,
    std::vector<SegmentId> segment_ids) {
  const std::set<PartitionId> partition_ids = list_all_partitions(*cluster_view.get_map());
  if (partition_ids.empty()) co_return make_error(ErrorCode::kUnavailable, "no cluster map yet");
  QFS_CO_RETURN_IF_ERROR(check_map_covers_segments(*cluster_view.get_map(), segment_ids));
  std::vector<ReferenceQuery> queries;
  queries.reserve(segment_ids.size());
  for (const SegmentId segment_id : segment_ids) queries.push_back({segment_id, partition_ids});
  PartitionErrors errors;
  std::vector<SegmentReferences> references;
  for (auto& answer : co_await query_references(group_client, std::move(queries), errors)) {
    if (!answer) co_return Failure(errors.begin()->second);
    references.push_back(std::move(*answer));
  }
  co_return references;
}

}  // namespace quorumfs
