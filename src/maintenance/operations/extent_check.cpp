#include "maintenance/operations/extent_check.h"

#include <sys/stat.h>

#include <deque>

#include "common/stripe_geometry.h"
#include "maintenance/file_extents.h"
#include "maintenance/partition_calls.h"
#include "maintenance/segment_references.h"
#include "metadata/command_codec.h"
#include "metadata/methods.h"
#include "metadata/segment_methods.h"

namespace quorumfs {

namespace {

constexpr int kQueryBatchLength = 128;

bool has_overlap(const ExtentCheck::SegmentRanges& ranges, const proto::Extent& extent) {
  const auto entry = ranges.find(extent.segment_id());
  return entry != ranges.end() && !entry->second.get_intersection(get_stripe_range(extent)).empty();
}

}  // namespace

ExtentCheck::ExtentCheck(RpcClient& rpc_client, GroupClient& group_client,
                         ClusterView& cluster_view, SegmentRanges suspect_ranges,
                         ConsistencyReport& report)
    : group_client_(group_client),
      cluster_view_(cluster_view),
      prober_(rpc_client, cluster_view),
      suspect_ranges_(std::move(suspect_ranges)),
      report_(report) {}

Task<Result<void>> ExtentCheck::add_files(
    const google::protobuf::RepeatedPtrField<proto::InodeAttributes>& inodes) {
  std::deque<proto::ExtentQuery> queries;
  for (const proto::InodeAttributes& inode : inodes) {
    if (!S_ISREG(inode.mode()) || inode.size() == 0) continue;
    proto::ExtentQuery& query = queries.emplace_back();
    query.set_inode_id(inode.inode_id());
    query.set_generation(inode.generation());
    query.set_length(inode.size());
  }
  while (!queries.empty()) {
    proto::ReadExtentsRequest request;
    for (; !queries.empty() && request.queries_size() < kQueryBatchLength; queries.pop_front()) {
      *request.add_queries() = queries.front();
    }
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::ReadExtentsResponse response,
        co_await query_partition(group_client_, get_inode_partition(request.queries(0).inode_id()),
                                 kReadExtents, request));
    if (response.pages_size() != request.queries_size()) {
      co_return make_error(ErrorCode::kProtocolError, "expected {} extent pages, received {}",
                           request.queries_size(), response.pages_size());
    }
    for (int i = 0; i < response.pages_size(); ++i) {
      const proto::ExtentPage& page = response.pages(i);
      if (page.has_error()) {
        const Error error = parse_error_record(page.error());
        if (error.code == ErrorCode::kFileGone) continue;
        co_return Failure(error);
      }
      for (const proto::Extent& extent : page.extents()) add_extent(page.attributes(), extent);
      proto::ExtentQuery query = request.queries(i);
      query.set_length(query.offset() + query.length() - page.end_offset());
      query.set_offset(page.end_offset());
      if (query.length() > 0) queries.push_back(std::move(query));
    }
  }
  co_return Result<void>();
}

Task<Result<void>> ExtentCheck::check_segments(bool checks_leaks) {
  report_.referenced_segment_count = referenced_ranges_.size();
  for (PartitionId owner = 0; owner < cluster_view_.get_map()->partition_count(); ++owner) {
    QFS_CO_RETURN_IF_ERROR(co_await check_partition_segments(owner, checks_leaks));
  }
  for (const auto& [segment_id, ranges] : referenced_ranges_) {
    add_segment_problem("missing_segment", segment_id, ranges,
                        "are referenced, but no table has the segment");
    unreadable_ranges_[segment_id] = ranges;
  }
  co_return Result<void>();
}

std::map<InodeId, uint64_t> ExtentCheck::get_unreadable_files() const {
  std::map<InodeId, uint64_t> byte_counts;
  for (const proto::FileExtent& suspect : suspect_extents_) {
    if (has_overlap(unreadable_ranges_, suspect.extent())) {
      byte_counts[suspect.inode_id()] += suspect.extent().length();
    }
  }
  return byte_counts;
}

void ExtentCheck::add_extent(const proto::InodeAttributes& inode, const proto::Extent& extent) {
  ++report_.extent_count;
  report_.extent_bytes += extent.length();
  if (extent.length() == 0 || extent.stripe_length() > kMaxStripeLength ||
      uint64_t{extent.stripe_data_offset()} + extent.length() > extent.stripe_length() ||
      get_stripe_range(extent).end > kMaxFragmentLength) {
    report_.add_problem("malformed_extent",
                        fmt::format("{} {}", inode.inode_id(), extent.file_offset()),
                        fmt::format("inode {}: {}", inode.inode_id(), extent.ShortDebugString()));
    return;
  }
  referenced_ranges_[extent.segment_id()].add(get_stripe_range(extent));
  if (has_overlap(suspect_ranges_, extent)) {
    proto::FileExtent& suspect = suspect_extents_.emplace_back();
    suspect.set_inode_id(inode.inode_id());
    *suspect.mutable_extent() = extent;
  }
}

Task<Result<void>> ExtentCheck::check_partition_segments(PartitionId owner, bool checks_leaks) {
  proto::ScanSegmentsRequest request;
  while (true) {
    QFS_CO_ASSIGN_OR_RETURN(const proto::ScanSegmentsResponse page,
                            co_await query_partition(group_client_, owner, kScanSegments, request));
    std::vector<SegmentId> segment_ids;
    for (const auto& record : page.segments()) segment_ids.push_back(record.layout().segment_id());
    QFS_CO_ASSIGN_OR_RETURN(const std::vector<SegmentReferences> references,
                            co_await collect_references(group_client_, cluster_view_, segment_ids));
    TaskScope shard_checks(Runtime::get_current());
    for (int i = 0; i < page.segments_size(); ++i) {
      const RangeSet& ranges = referenced_ranges_[segment_ids[i]];
      add_segment_problem(
          "missing_reference", segment_ids[i], ranges.get_difference(references[i].ranges),
          "are in files, but in no reverse index, so reclamation could delete them");
      if (checks_leaks) {
        add_segment_problem("leaked_reference", segment_ids[i],
                            references[i].ranges.get_difference(ranges),
                            "are in a reverse index, but in no file, so they are never reclaimed");
      }
      shard_checks.spawn(check_shards(page.segments(i).layout()));
    }
    co_await shard_checks.join();
    if (!page.has_more() || segment_ids.empty()) co_return Result<void>();
    request.set_start_segment_id(segment_ids.back() + 1);
  }
}

Task<void> ExtentCheck::check_shards(proto::SegmentLayout layout) {
  const SegmentId segment_id = layout.segment_id();
  const RangeSet ranges = std::move(referenced_ranges_.extract(segment_id).mapped());
  if (ranges.empty()) co_return;
  const SegmentSnapshot snapshot = co_await prober_.probe_segment(std::move(layout));
  const int shard_count = snapshot.get_lowest_shard_count(ranges);
  if (shard_count >= kDataShardCount) {
    if (shard_count < kShardCount) ++report_.degraded_segment_count;
    co_return;
  }
  unreadable_ranges_[segment_id] =
      ranges.get_difference(snapshot.get_ranges_with_shards(kDataShardCount));
  add_segment_problem("unavailable_range", segment_id, unreadable_ranges_[segment_id],
                      fmt::format("have as few as {} reachable shards; {} of {} nodes answered",
                                  shard_count, snapshot.count_answered_shards(), kShardCount));
}

void ExtentCheck::add_segment_problem(const char* kind, SegmentId segment_id,
                                      const RangeSet& ranges, std::string_view detail) {
  if (ranges.empty()) return;
  report_.add_problem(
      kind, fmt::format("{} {}", segment_id, ranges.begin()->begin),
      fmt::format("segment {:016x}: {} fragment bytes from offset {} {}", segment_id,
                  ranges.get_total_length(), ranges.begin()->begin, detail));
}

}  // namespace quorumfs
