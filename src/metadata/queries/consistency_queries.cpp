#include "metadata/queries/consistency_queries.h"

#include <algorithm>
#include <map>
#include <set>

#include "metadata/queries/reference_page.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

constexpr int kMaxExtentsPerFile = 64;
constexpr int kMaxExtentsPerPage = kMaxExtentPageLength;
constexpr int kMaxReferencePageLength = 16384;

// Adds the extents of the inodes from `index` on with one scan, which is several times cheaper than
// one per file. Returns the index of the first inode that is neither complete nor omitted.
int add_consecutive_extents(const PartitionTables& tables, const std::set<InodeId>& layered_inodes,
                            int index, proto::ScanInodesResponse& page) {
  auto& extents = *page.mutable_extents();
  // Where the extents of the inode at `index` begin.
  int first_extent_index = extents.size();
  // Returns false if `inode_id` is a dead inode, or if the page is full.
  const auto advance_to_inode = [&](InodeId inode_id) {
    for (; page.inodes(index).inode_id() < inode_id; ++index) first_extent_index = extents.size();
    return page.inodes(index).inode_id() == inode_id && first_extent_index < kMaxExtentsPerPage;
  };
  bool is_complete = true;
  const auto omit_inode = [&] {
    extents.DeleteSubrange(first_extent_index, extents.size() - first_extent_index);
    page.add_omitted_inode_ids(page.inodes(index++).inode_id());
  };
  tables.extents.scan_inode_extents(
      page.inodes(index).inode_id(), page.inodes().rbegin()->inode_id(),
      [&](ExtentLayer layer, const FileExtent& extent) {
        is_complete = advance_to_inode(layer.inode_id);
        if (!is_complete) return false;
        if (layer.index != 0 || layered_inodes.contains(layer.inode_id) ||
            extent.get_end() > page.inodes(index).size() ||
            extents.size() - first_extent_index == kMaxExtentsPerFile) {
          omit_inode();
          return is_complete = false;
        }
        proto::FileExtent& file_extent = *extents.Add();
        file_extent.set_inode_id(layer.inode_id);
        extent.copy_to_proto(*file_extent.mutable_extent());
        return true;
      },
      [&](InodeId inode_id) {
        if (advance_to_inode(inode_id)) omit_inode();
        return is_complete = false;
      });
  return is_complete ? page.inodes_size() : index;
}

}  // namespace

Result<proto::ScanInodesResponse> scan_inodes(const PartitionTables& tables,
                                              const proto::ScanInodesRequest& request,
                                              TimeSlice& time_slice) {
  proto::ScanInodesResponse page;
  // Only their regions tell their live extents from dead ones.
  std::set<InodeId> layered_inodes;
  // Their extents are stored under the id of another inode.
  std::set<InodeId> ended_generations;
  const int page_length = get_page_length(request.limit(), kMaxPageLength);
  tables.inodes.scan_inodes(request.start_inode_id(), time_slice,
                            [&](const proto::InodeRecord& inode) {
                              page.set_has_more(page.inodes_size() == page_length);
                              if (page.has_more()) return false;
                              *page.add_inodes() = export_attributes(inode);
                              if (inode.original_inode_id() != 0) {
                                ended_generations.insert(inode.attributes().inode_id());
                              } else if (!inode.regions().empty()) {
                                layered_inodes.insert(inode.attributes().inode_id());
                              }
                              return true;
                            });
  if (time_slice.was_interrupted()) page.set_has_more(true);
  page.set_inode_id_limit(make_inode_id(tables.partition_id, tables.header.next_inode_counter()));
  if (page.inodes().empty()) return page;
  if (time_slice.has_ended()) time_slice.renew();
  int index = 0;
  do {
    index = add_consecutive_extents(tables, layered_inodes, index, page);
  } while (index < page.inodes_size() && page.extents_size() < kMaxExtentsPerPage &&
           !time_slice.has_ended());
  if (index < page.inodes_size()) page.set_has_more(true);
  page.mutable_inodes()->DeleteSubrange(index, page.inodes_size() - index);
  for (const proto::InodeAttributes& inode : page.inodes()) {
    if (ended_generations.contains(inode.inode_id())) page.add_omitted_inode_ids(inode.inode_id());
  }
  std::ranges::sort(*page.mutable_omitted_inode_ids());
  return page;
}

proto::ScanReferencesResponse scan_reverse_index(const PartitionTables& tables,
                                                 const proto::ReferencePosition& start,
                                                 const TimeSlice& time_slice) {
  const auto [references, next_position] =
      read_reference_page(tables.extents, {start.segment_id(), start.fragment_offset()}, UINT64_MAX,
                          kMaxReferencePageLength, time_slice);
  proto::ScanReferencesResponse page;
  if (next_position) {
    page.mutable_next_position()->set_segment_id(next_position->first);
    page.mutable_next_position()->set_fragment_offset(next_position->second);
  }
  std::map<SegmentId, RangeSet> ranges;
  for (const auto& [inode_id, extent] : references)
    ranges[extent.segment_id].add(extent.get_stripe_range());
  for (const auto& [segment_id, segment_ranges] : ranges) {
    proto::SegmentUsage& usage = *page.add_segments();
    usage.set_segment_id(segment_id);
    *usage.mutable_ranges() = segment_ranges.to_proto();
  }
  return page;
}

}  // namespace quorumfs
