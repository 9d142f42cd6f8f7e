#include "maintenance/operations/extent_check.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "common/stripe_geometry.h"
#include "io/runtime/concurrent_loop.h"
#include "maintenance/file_extents.h"
#include "maintenance/partition_calls.h"
#include "protocol/snapshot_methods.h"

namespace quorumfs {

namespace {
constexpr size_t kConcurrentFileCount = 8;
}  // namespace

Task<Result<void>> ExtentCheck::add_page(const proto::ScanInodesResponse& page, InodeId end_id) {
  for (const proto::FileExtent& file_extent : page.extents()) {
    if (file_extent.inode_id() < end_id) add_extent(file_extent.inode_id(), file_extent.extent());
  }
  const auto& inode_ids = page.omitted_inode_ids();
  co_return co_await run_until_error(
      std::ranges::lower_bound(inode_ids, end_id) - inode_ids.begin(), kConcurrentFileCount,
      [&](size_t index) { return read_file_extents(inode_ids[static_cast<int>(index)]); });
}

Task<Result<void>> ExtentCheck::read_file_extents(InodeId inode_id) {
  for (Range range{0, kMaxFileSize}; range.begin < range.end;) {
    const auto page = co_await read_extent_page(group_client_, {inode_id, 0}, range);
    if (has_error(page, ErrorCode::kFileGone)) break;
    if (!page) co_return Failure(page.error());
    for (const proto::Extent& extent : page->extents()) add_extent(inode_id, extent);
    // A writer must not prolong the check.
    range = {page->end_offset(), std::min(range.end, page->attributes().size())};
  }
  co_return Result<void>();
}

Task<Result<void>> ExtentCheck::read_preserved_extents() {
  proto::ScanPreservedRowsRequest request;
  do {
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::ScanPreservedRowsResponse page,
        co_await query_partition(group_client_, partition_id_, kScanPreservedRows, request));
    for (const proto::FileExtent& row : page.extents())
      add_extent(row.inode_id(), row.extent(), /*is_preserved=*/true);
    const auto add_problems = [&](const char* kind, const auto& keys, const char* problem) {
      for (const std::string& key : keys) {
        const std::string description = fmt::format("partition {}: the row {} {}", partition_id_,
                                                    absl::BytesToHexString(key), problem);
        report_.add_problem(kind, description, description);
      }
    };
    add_problems("snapshot_index_mismatch", page.unmatched_keys(),
                 "lacks its preserved row or its index row");
    add_problems("leaked_snapshot_row", page.leaked_keys(),
                 "is in no snapshot, and is never erased");
    request.set_start_key(page.resume_key());
  } while (!request.start_key().empty());
  co_return Result<void>();
}

void ExtentCheck::add_extent(InodeId inode_id, const proto::Extent& extent, bool is_preserved) {
  ++report_.extent_count;
  report_.extent_bytes += extent.length();
  if (extent.length() == 0 || extent.stripe_length() > kMaxStripeLength ||
      uint64_t{extent.stripe_data_offset()} + extent.length() > extent.stripe_length() ||
      get_stripe_range(extent).end > kMaxFragmentLength) {
    report_.add_problem("malformed_extent", fmt::format("{} {}", inode_id, extent.file_offset()),
                        fmt::format("inode {}: {}", inode_id, extent.ShortDebugString()));
    return;
  }
  stripe_ranges_[extent.segment_id()].push_back(get_stripe_range(extent));
  if (has_overlap(suspect_ranges_, extent)) {
    suspect_extents_.push_back({inode_id, extent, is_preserved});
  }
}

Task<Result<void>> ExtentCheck::compare_reverse_index(bool checks_leaks) {
  QFS_CO_RETURN_IF_ERROR(co_await read_preserved_extents());
  SegmentRanges indexed_ranges;
  for (proto::ReferencePosition position;;) {
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::ScanReferencesResponse page,
        co_await query_partition(group_client_, partition_id_, kScanReferences, position));
    for (const proto::SegmentUsage& usage : page.segments()) {
      QFS_CO_ASSIGN_OR_RETURN(const RangeSet ranges, RangeSet::from_proto(usage.ranges()));
      indexed_ranges[usage.segment_id()].add(ranges);
    }
    position = page.next_position();
    // The last segment may continue on the next page.
    std::erase_if(indexed_ranges, [&](const auto& entry) {
      if (page.has_next_position() && entry.first == position.segment_id()) return false;
      compare_segment(entry.first, entry.second, checks_leaks);
      return true;
    });
    if (!page.has_next_position()) break;
  }
  while (!stripe_ranges_.empty()) compare_segment(stripe_ranges_.begin()->first, {}, checks_leaks);
  co_return Result<void>();
}

void ExtentCheck::compare_segment(SegmentId segment_id, const RangeSet& indexed_ranges,
                                  bool checks_leaks) {
  RangeSet file_ranges;
  if (const auto entry = stripe_ranges_.extract(segment_id)) {
    std::ranges::sort(entry.mapped(), {}, &Range::begin);
    for (const Range range : entry.mapped()) file_ranges.add(range);
  }
  if (!file_ranges.empty()) {
    segment_bounds_[segment_id] = {file_ranges.begin()->begin, file_ranges.get_ranges().back().end};
  }
  if (file_ranges == indexed_ranges) return;
  add_segment_problem(report_, "missing_reference", segment_id,
                      file_ranges.get_difference(indexed_ranges),
                      "are in files, but in no reverse index, so reclamation could delete them");
  if (!checks_leaks) return;
  add_segment_problem(report_, "leaked_reference", segment_id,
                      indexed_ranges.get_difference(file_ranges),
                      "are in a reverse index, but in no file, so they are never reclaimed");
}

}  // namespace quorumfs
