#include "metadata/operations/reclamation_operations.h"

#include <algorithm>
#include <set>

#include "common/stripe_geometry.h"
#include "metadata/queries/reference_page.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

constexpr int64_t kMaxScannedReferenceCount = 8192;
constexpr int kMaxComparedExtentCount = 2 * kMaxSwapExtentCount;

// Returns where to resume if `budget` or the time ran out.
std::optional<uint32_t> collect_usage(const PartitionTables& tables, uint32_t start_offset,
                                      bool includes_extents, const TimeSlice& time_slice,
                                      int64_t& budget, proto::SegmentUsage& usage) {
  const ReferencePage page = read_reference_page(tables.extents, {usage.segment_id(), start_offset},
                                                 usage.segment_id(), budget, time_slice);
  budget -= std::ssize(page.references);
  usage.set_extent_count(page.references.size());
  RangeSet ranges;
  for (const auto& [inode_id, extent] : page.references) {
    ranges.add(extent.get_stripe_range());
    usage.set_live_bytes(usage.live_bytes() + extent.length);
    if (includes_extents) {
      proto::FileExtent& file_extent = *usage.add_extents();
      file_extent.set_inode_id(inode_id);
      extent.copy_to_proto(*file_extent.mutable_extent());
    }
  }
  *usage.mutable_ranges() = ranges.to_proto();
  if (!page.next_position) return std::nullopt;
  return page.next_position->second;
}

// Returns the file offsets that still map as in `request.expected_extents()`. If that takes too
// many comparisons, the remaining offsets count as changed.
RangeSet find_unchanged_ranges(const PartitionTables& tables, const proto::InodeRecord& inode,
                               const proto::SwapExtentsRequest& request) {
  std::vector<FileExtent> expected_extents;
  RangeSet expected_ranges;
  for (const proto::Extent& extent : request.expected_extents()) {
    expected_ranges.add(expected_extents.emplace_back(FileExtent::from_proto(extent)).get_range());
  }
  RangeSet unchanged_ranges;
  int compared_count = 0;
  for (const Range range : expected_ranges) {
    if (compared_count >= kMaxComparedExtentCount) break;
    tables.extent_map.scan_range(inode, range, [&](const FileExtent& actual) {
      auto expected =
          std::ranges::upper_bound(expected_extents, actual.file_offset, {}, &FileExtent::get_end);
      for (; expected != expected_extents.end() && expected->file_offset < actual.get_end();
           ++expected) {
        const FileExtent overlap = actual.get_slice(expected->get_range());
        if (overlap == expected->get_slice(actual.get_range())) {
          unchanged_ranges.add(overlap.get_range());
        }
      }
      return ++compared_count < kMaxComparedExtentCount;
    });
  }
  return unchanged_ranges;
}

// Returns the number of swapped bytes.
uint64_t swap_inode_extents(PartitionTables& tables, InodeId inode_id,
                            const proto::SwapExtentsRequest& request, size_t removal_limit) {
  InodeUpdate file(tables, inode_id);
  if (!file.exists() || !S_ISREG(file.get_attributes().mode())) return 0;
  proto::InodeRecord& inode = file.change_internal_state();

  uint64_t swapped_bytes = 0;
  const RangeSet unchanged_ranges = find_unchanged_ranges(tables, inode, request);
  for (const proto::Extent& replacement_extent : request.replacement_extents()) {
    const FileExtent replacement = FileExtent::from_proto(replacement_extent);
    for (const Range range : unchanged_ranges.get_intersection(replacement.get_range())) {
      if (tables.snapshots.has_snapshots(inode.attributes().volume_id())) {
        tables.extent_map.remap_range(inode, replacement.get_slice(range));
      } else {
        tables.extent_map.clear_range(inode, range, removal_limit);
        tables.extent_map.add_extent(inode, replacement.get_slice(range));
      }
      swapped_bytes += range.get_length();
    }
  }
  if (swapped_bytes > 0) {
    proto::InodeAttributes& attributes = *inode.mutable_attributes();
    attributes.set_version(attributes.version() + 1);
    attributes.set_rewrite_version(attributes.version());
  }
  return swapped_bytes;
}

// Returns the number of swapped bytes.
uint64_t swap_preserved_extent(PartitionTables& tables, const PreservedExtent& preserved,
                               const proto::SwapExtentsRequest& request) {
  RangeSet unchanged_ranges;
  for (const proto::Extent& expected : request.expected_extents()) {
    const FileExtent overlap =
        FileExtent::from_proto(expected).get_slice(preserved.extent.get_range());
    if (overlap.length > 0 && overlap == preserved.extent.get_slice(overlap.get_range())) {
      unchanged_ranges.add(overlap.get_range());
    }
  }
  std::vector<FileExtent> parts;
  uint64_t next_offset = 0;
  uint64_t swapped_bytes = 0;
  for (const proto::Extent& replacement_extent : request.replacement_extents()) {
    const FileExtent replacement = FileExtent::from_proto(replacement_extent);
    for (const Range range : unchanged_ranges.get_intersection(replacement.get_range())) {
      parts.push_back(preserved.extent.get_slice({next_offset, range.begin}));
      parts.push_back(replacement.get_slice(range));
      next_offset = range.end;
      swapped_bytes += range.get_length();
    }
  }
  if (parts.empty()) return 0;
  parts.push_back(preserved.extent.get_slice({next_offset, UINT64_MAX}));
  tables.extents.erase_preserved_extent(preserved);
  for (const FileExtent& part : parts) {
    if (part.length == 0) continue;
    tables.extents.insert_preserved_extent({preserved.layer, part, preserved.lifetime});
  }
  return swapped_bytes;
}

// Returns the number of swapped bytes.
uint64_t swap_preserved_extents(PartitionTables& tables, const proto::SwapExtentsRequest& request) {
  if (tables.header.preserved_extent_count() == 0) return 0;
  std::set<ReferencePosition> stripes;
  for (const proto::Extent& extent : request.expected_extents()) {
    stripes.emplace(extent.segment_id(), extent.fragment_offset());
  }
  uint64_t swapped_bytes = 0;
  for (const ReferencePosition& stripe : stripes) {
    for (const PreservedExtent& preserved :
         tables.extents.list_preserved_extents(request.inode_id(), stripe)) {
      // The parts of a row that awaits its erasure could lie behind the deletion's cursor.
      if (!tables.snapshots.is_visible(preserved.lifetime)) continue;
      swapped_bytes += swap_preserved_extent(tables, preserved, request);
    }
  }
  return swapped_bytes;
}

}  // namespace

Result<void> check_segments_open(const PartitionTables& tables, const ExtentList& extents) {
  const Epoch watermark = tables.header.statistics().commit_watermark();
  for (const proto::Extent& extent : extents) {
    if (get_segment_epoch(extent.segment_id()) < watermark) {
      return make_error(ErrorCode::kSegmentClosed,
                        "segment_id={:x} of epoch {} is below commit_watermark={}",
                        extent.segment_id(), get_segment_epoch(extent.segment_id()), watermark);
    }
  }
  return {};
}

proto::GetLiveRangesResponse get_live_ranges(const PartitionTables& tables,
                                             const proto::GetLiveRangesRequest& request,
                                             const TimeSlice& time_slice) {
  proto::GetLiveRangesResponse response;
  response.set_commit_watermark(
      tables.write_leases.limit_watermark(tables.header.statistics().commit_watermark()));
  int64_t budget = request.includes_extents() ? kMaxExtentPageLength : kMaxScannedReferenceCount;
  uint32_t start_offset = std::min(request.start_fragment_offset(), kMaxFragmentLength);
  for (const SegmentId segment_id : request.segment_ids()) {
    proto::SegmentUsage& usage = *response.add_segments();
    usage.set_segment_id(segment_id);
    usage.set_has_unconfirmed_swap(tables.extents.has_unconfirmed_swap(segment_id));
    const std::optional<uint32_t> next_offset =
        collect_usage(tables, std::exchange(start_offset, 0), request.includes_extents(),
                      time_slice, budget, usage);
    if (next_offset) response.set_next_fragment_offset(*next_offset);
    if (next_offset || budget <= 0 || time_slice.has_ended() ||
        response.segments_size() == kMaxPageLength)
      break;
  }
  return response;
}

Result<proto::SwapExtentsResponse> swap_extents(PartitionTables& tables,
                                                const proto::SwapExtentsRequest& request) {
  QFS_RETURN_IF_ERROR(check_segments_open(tables, request.replacement_extents()));
  uint64_t swapped_bytes =
      swap_inode_extents(tables, request.inode_id(), request, ExtentMap::kRemovalLimit);
  // kMaxComparedExtentCount bounds these removals.
  for (const InodeId inode_id :
       tables.retained_files.list_claimed_generations(request.inode_id())) {
    swapped_bytes += swap_inode_extents(tables, inode_id, request, SIZE_MAX);
  }
  swapped_bytes += swap_preserved_extents(tables, request);
  if (swapped_bytes > 0 && tables.log_revision >= LogRevision::kCurrent) {
    std::set<SegmentId> old_segment_ids;
    for (const auto& extent : request.expected_extents())
      old_segment_ids.insert(extent.segment_id());
    for (const SegmentId segment_id : old_segment_ids)
      tables.extents.record_unconfirmed_swap(segment_id);
  }
  proto::SwapExtentsResponse response;
  response.set_swapped_bytes(swapped_bytes);
  return response;
}

proto::HintList list_hints(const PartitionTables& tables, const proto::ListHintsRequest& request) {
  proto::HintList hints;
  tables.extents.list_segment_hints(request.start_segment_id(), request.segment_epoch_limit(),
                                    std::min(request.segment_limit(), kMaxPageLength), hints);
  const int file_limit = std::min(request.file_limit(), kMaxPageLength);
  if (file_limit == 0) return hints;
  tables.store.scan(keys::FixedKey(keys::kFileHintTag, request.start_inode_id()),
                    keys::get_tag_end(keys::kFileHintTag),
                    [&](std::string_view key, std::string_view) {
                      const auto inode_id = keys::KeyParser(key).read_integer<InodeId>();
                      proto::InodeRecord buffer;
                      if (const auto* inode = tables.inodes.find_inode(inode_id, buffer)) {
                        proto::FileHint& hint = *hints.add_files();
                        hint.set_inode_id(inode_id);
                        hint.set_generation(inode->attributes().generation());
                        hint.set_begin(inode->small_extents_begin());
                        hint.set_end(inode->small_extents_end());
                        hint.set_small_extent_count(inode->small_extent_count());
                      }
                      return hints.files_size() < file_limit;
                    });
  return hints;
}

void clear_hints(PartitionTables& tables, const proto::HintList& hints) {
  for (const proto::SegmentHint& hint : hints.segments()) tables.extents.clear_segment_hint(hint);
  for (const auto& swap : hints.unconfirmed_swaps()) tables.extents.clear_unconfirmed_swap(swap);
  for (const proto::FileHint& hint : hints.files()) {
    InodeUpdate file(tables, hint.inode_id());
    if (file.exists()) file.clear_file_hint();
  }
}

}  // namespace quorumfs
