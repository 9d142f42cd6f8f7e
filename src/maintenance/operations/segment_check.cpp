#include "maintenance/operations/segment_check.h"

#include "cluster/backup_retention.h"
#include "common/stripe_geometry.h"
#include "io/runtime/concurrent_loop.h"
#include "maintenance/partition_calls.h"
#include "maintenance/repair/fragment_prober.h"
#include "maintenance/repair/segment_assessment.h"
#include "maintenance/segment_references.h"
#include "protocol/segment_methods.h"

namespace quorumfs {

namespace {

constexpr size_t kConcurrentPartitionCount = 8;

struct SegmentCheck {
  Task<Result<void>> check_table(PartitionId owner) {
    proto::ScanSegmentsRequest request;
    while (true) {
      QFS_CO_ASSIGN_OR_RETURN(
          const proto::ScanSegmentsResponse page,
          co_await query_partition(group_client, owner, kScanSegments, request));
      QFS_CO_RETURN_IF_ERROR(co_await check_page(page));
      if (!page.has_more() || page.segments().empty()) co_return Result<void>();
      request.set_start_segment_id(page.segments().rbegin()->layout().segment_id() + 1);
    }
  }

  // The exact references take a request to every partition, so they are collected only for segments
  // that lack a shard within their bounds.
  Task<Result<void>> check_page(const proto::ScanSegmentsResponse& page) {
    std::vector<std::pair<const proto::SegmentLayout*, Range>> incomplete_segments;
    std::vector<SegmentId> segment_ids;
    co_await run_concurrently(page.segments_size(), [&](size_t index) -> Task<void> {
      const proto::SegmentRecord& record = page.segments(static_cast<int>(index));
      const proto::SegmentLayout& layout = record.layout();
      const auto entry = bounds.extract(layout.segment_id());
      const auto is_in_backup = [&](bool are_fragments_deleted) {
        if (are_fragments_deleted &&
            std::ranges::count(page.possibly_reclaimed_segment_ids(), layout.segment_id()) > 0) {
          return false;
        }
        return std::ranges::count(page.unretained_segment_ids(), layout.segment_id()) == 0 &&
               !list_backups_during_segment_lifetime(record, view.get_map()->backup_retention(),
                                                     are_fragments_deleted)
                    .empty();
      };
      if (!entry && !is_in_backup(/*are_fragments_deleted=*/false)) co_return;
      const SegmentSnapshot snapshot = co_await prober.probe_segment(layout);
      if (is_in_backup(snapshot.are_fragments_deleted())) {
        add_segment_problem(
            report, "unavailable_backup_range", layout.segment_id(),
            SegmentAssessment(record, snapshot).possibly_committed_ranges,
            fmt::format(
                "have fewer than {} reachable shards, and a retained backup may refer to them",
                kDataShardCount));
      }
      if (!entry || snapshot.get_lowest_shard_count(RangeSet(entry.mapped())) == kShardCount)
        co_return;
      incomplete_segments.emplace_back(&layout, entry.mapped());
      segment_ids.push_back(layout.segment_id());
    });
    QFS_CO_ASSIGN_OR_RETURN(const std::vector<SegmentReferences> references,
                            co_await collect_references(group_client, view, segment_ids));
    co_await run_concurrently(references.size(), [&](size_t index) {
      const auto [layout, range] = incomplete_segments[index];
      return check_shards(*layout, references[index].ranges.get_intersection(range));
    });
    co_return Result<void>();
  }

  Task<void> check_shards(proto::SegmentLayout layout, RangeSet ranges) {
    const SegmentId segment_id = layout.segment_id();
    const SegmentSnapshot snapshot = co_await prober.probe_segment(std::move(layout));
    const int shard_count = snapshot.get_lowest_shard_count(ranges);
    if (shard_count >= kDataShardCount) {
      if (shard_count < kShardCount) ++report.degraded_segment_count;
      co_return;
    }
    unreadable_ranges[segment_id] =
        ranges.get_difference(snapshot.get_ranges_with_shards(kDataShardCount));
    add_segment_problem(report, "unavailable_range", segment_id, unreadable_ranges[segment_id],
                        fmt::format("have as few as {} reachable shards; {} of {} nodes answered",
                                    shard_count, snapshot.count_answered_shards(), kShardCount));
  }

  GroupClient& group_client;
  ClusterView& view;
  FragmentProber prober;
  // Segments are removed from it as they are found in a segment table.
  SegmentBounds bounds;
  ConsistencyReport& report;
  SegmentRanges unreadable_ranges;
};

}  // namespace

Task<Result<SegmentRanges>> check_segments(RpcClient& rpc_client, GroupClient& group_client,
                                           ClusterView& cluster_view, SegmentBounds bounds,
                                           ConsistencyReport& report) {
  report.referenced_segment_count = bounds.size();
  SegmentCheck check{
      group_client, cluster_view, {rpc_client, cluster_view}, std::move(bounds), report};
  QFS_CO_RETURN_IF_ERROR(
      co_await run_until_error(cluster_view.get_map()->partition_count(), kConcurrentPartitionCount,
                               std::bind_front(&SegmentCheck::check_table, &check)));
  for (const auto& [segment_id, range] : check.bounds) {
    check.unreadable_ranges[segment_id] = RangeSet(range);
    add_segment_problem(report, "missing_segment", segment_id, RangeSet(range),
                        "contain references, but no table has the segment");
  }
  co_return std::move(check.unreadable_ranges);
}

}  // namespace quorumfs
