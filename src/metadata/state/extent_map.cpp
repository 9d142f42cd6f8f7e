#include "metadata/state/extent_map.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "metadata/state/keys.h"
#include "metadata/state/varint_codec.h"

namespace quorumfs {
namespace {

// Returns the first region that begins after `offset`.
auto find_next_region(const proto::InodeRecord& inode, uint64_t offset) {
  return std::upper_bound(
      inode.regions().begin(), inode.regions().end(), offset,
      [](uint64_t value, const proto::ExtentRegion& region) { return value < region.begin(); });
}

uint32_t get_layer_index(const proto::InodeRecord& inode, uint64_t offset) {
  const auto next_region = find_next_region(inode, offset);
  return next_region == inode.regions().begin() ? 0 : (next_region - 1)->layer();
}

// Subtracts the bytes that `run` has in `range`.
void subtract_allocated_bytes(proto::InodeRecord& inode, const ExtentRun& run, Range range) {
  const uint64_t length =
      std::min(run.get_range().end, range.end) - std::max(run.get_range().begin, range.begin);
  inode.mutable_attributes()->set_allocated_bytes(inode.attributes().allocated_bytes() - length);
}

}  // namespace

ExtentMap::ExtentMap(GroupStore& store, ExtentStore& extents,
                     proto::PartitionStatistics& statistics)
    : store_(store), extents_(extents), statistics_(statistics) {
  store_.scan(keys::get_tag_begin(keys::kGarbageTag), keys::get_tag_end(keys::kGarbageTag),
              [&](std::string_view key, std::string_view value) {
                keys::KeyParser parser(key);
                VarintReader reader(value);
                garbage_[{parser.read_integer<InodeId>(), parser.read_integer<uint32_t>(),
                          parser.read_integer<uint64_t>()}] = {reader.read_varint(),
                                                               reader.read_optional_varint(),
                                                               reader.read_optional_varint()};
                return true;
              });
}

ExtentMap::SectionList ExtentMap::list_sections(const proto::InodeRecord& inode, Range range) {
  SectionList sections;
  ExtentLayer layer{get_original_inode_id(inode), get_layer_index(inode, range.begin),
                    inode.attributes().volume_id(), inode.birth_id()};
  for (auto next_region = find_next_region(inode, range.begin); range.begin < range.end;
       ++next_region) {
    const bool is_last = next_region == inode.regions().end();
    const uint64_t region_end = is_last ? UINT64_MAX : next_region->begin();
    sections.push_back({layer, {range.begin, std::min(range.end, region_end)}, region_end});
    if (is_last) break;
    range.begin = region_end;
    layer.index = next_region->layer();
  }
  return sections;
}

void ExtentMap::assign_layer(proto::InodeRecord& inode, Range range, uint32_t layer_index) {
  const uint32_t preceding_layer = range.begin == 0 ? 0 : get_layer_index(inode, range.begin - 1);
  const uint32_t following_layer = get_layer_index(inode, range.end);
  auto& regions = *inode.mutable_regions();
  const auto first_replaced =
      range.begin == 0 ? regions.cbegin() : find_next_region(inode, range.begin - 1);
  const int insertion_index = first_replaced - regions.cbegin();
  regions.erase(first_replaced, find_next_region(inode, range.end));

  const int kept_count = regions.size();
  const auto add_region = [&](uint64_t begin, uint32_t layer) {
    proto::ExtentRegion& region = *regions.Add();
    region.set_begin(begin);
    region.set_layer(layer);
  };
  if (layer_index != preceding_layer) add_region(range.begin, layer_index);
  if (layer_index != following_layer && range.end != UINT64_MAX) {
    add_region(range.end, following_layer);
  }
  std::rotate(regions.pointer_begin() + insertion_index, regions.pointer_begin() + kept_count,
              regions.pointer_end());
}

void ExtentMap::scan_range(const proto::InodeRecord& inode, Range range,
                           absl::FunctionRef<bool(const FileExtent&)> visitor) const {
  const uint64_t size = inode.attributes().size();
  bool should_continue = true;
  for (const Section& section : list_sections(inode, {range.begin, std::min(range.end, size)})) {
    extents_.scan_extents(section.layer, section.range, std::min(section.region_end, size),
                          [&](const FileExtent& extent) {
                            return should_continue = visitor(extent.get_slice(range));
                          });
    if (!should_continue) return;
  }
}

uint64_t ExtentMap::read_snapshot_range(const proto::InodeRecord& inode, SnapshotId snapshot_id,
                                        Range range, SnapshotId min_birth_id,
                                        ExtentList& extents) const {
  int live_extent_budget = kMaxExtentPageLength / 2;
  int preserved_row_budget = kMaxExtentPageLength / 2;
  std::vector<FileExtent> visible_extents;
  for (const Section& section :
       list_sections(inode, {range.begin, std::min(range.end, inode.attributes().size())})) {
    if (section.range.begin >= range.end) break;
    extents_.scan_runs(section.layer, section.range, UINT64_MAX, [&](const ExtentRun& run) {
      for (const FileExtent& extent : run.find_extents(section.range)) {
        if (run.birth_id >= min_birth_id && run.birth_id < snapshot_id) {
          visible_extents.push_back(extent.get_slice(section.range));
        }
        if (--live_extent_budget > 0) continue;
        range.end = std::min(section.range.end, extent.get_end());
        return false;
      }
      return true;
    });
    extents_.scan_preserved_extents(
        section.layer, section.range.begin, [&](const PreservedExtent& preserved) {
          const uint64_t end = preserved.extent.get_end();
          const bool is_visible = preserved.lifetime.contains(snapshot_id);
          if (is_visible && preserved.lifetime.birth_id >= min_birth_id)
            visible_extents.push_back(preserved.extent.get_slice(section.range));
          if (--preserved_row_budget <= 0)
            range.end = std::min({range.end, section.range.end, end});
          // A visible extent can begin before an invisible one and end after it.
          return end < std::min(range.end, section.range.end) + (is_visible ? 0 : kMaxStripeLength);
        });
  }
  std::ranges::sort(visible_extents, {}, &FileExtent::file_offset);
  for (const FileExtent& extent : visible_extents) {
    const FileExtent slice = extent.get_slice(range);
    if (slice.length > 0) slice.copy_to_proto(*extents.Add());
  }
  return range.end;
}

void ExtentMap::remap_range(const proto::InodeRecord& inode, const FileExtent& replacement) {
  const proto::InodeAttributes& attributes = inode.attributes();
  rewrite_history_.record_rewrite(attributes.inode_id(), attributes.rewrite_version(),
                                  replacement.get_range());
  for (const Section& section : list_sections(inode, replacement.get_range())) {
    extents_.remap_range(section.layer, replacement.get_slice(section.range),
                         std::min(section.region_end, attributes.size()));
  }
}

void ExtentMap::add_extent(proto::InodeRecord& inode, const FileExtent& extent,
                           bool may_extend_run) {
  for (const Section& section : list_sections(inode, extent.get_range())) {
    const uint64_t begin = section.range.begin;
    // At the start of a region, the layer's preceding run is dead.
    if (may_extend_run &&
        (begin == 0 || get_layer_index(inode, begin - 1) == section.layer.index)) {
      extents_.append_extent(section.layer, extent.get_slice(section.range));
    } else {
      extents_.insert_extent(section.layer, extent.get_slice(section.range));
    }
  }
  inode.mutable_attributes()->set_allocated_bytes(inode.attributes().allocated_bytes() +
                                                  extent.length);
}

void ExtentMap::clear_range(proto::InodeRecord& inode, Range range, size_t removal_limit) {
  if (const auto& attributes = inode.attributes(); range.begin < attributes.size()) {
    rewrite_history_.record_rewrite(attributes.inode_id(), attributes.rewrite_version(), range);
  }
  const uint64_t size = inode.attributes().size();
  if (range.begin >= size || inode.attributes().allocated_bytes() == 0) return;
  // Everything beyond the size is a hole already. Including it keeps the regions few.
  if (range.end >= size) range.end = UINT64_MAX;
  const SectionList sections = list_sections(inode, range);
  if (try_remove_extents(inode, sections, removal_limit)) return;

  split_run(sections.front(), range.begin);
  if (range.end != UINT64_MAX) split_run(sections.back(), range.end);
  assign_layer(inode, range, choose_empty_layer(inode, sections));
  for (const Section& section : sections) store_garbage(section.layer, section.range);
}

void ExtentMap::move_layers(proto::InodeRecord& source, proto::InodeRecord& target) {
  target.mutable_regions()->Swap(source.mutable_regions());
  source.set_highest_layer(source.highest_layer() + 1);
  source.set_lowest_layer(source.highest_layer());
  assign_layer(source, {0, UINT64_MAX}, source.highest_layer());
  source.mutable_attributes()->set_allocated_bytes(0);
}

bool ExtentMap::try_remove_extents(proto::InodeRecord& inode, const SectionList& sections,
                                   size_t removal_limit) {
  if (sections.size() > removal_limit) return false;
  absl::InlinedVector<std::pair<const Section*, ExtentRun>, 8> removals;
  size_t extent_count = 0;
  for (const Section& section : sections) {
    const uint64_t end_limit = std::min(section.region_end, inode.attributes().size());
    if (section.range.begin >= end_limit) break;
    const Range range{section.range.begin, std::min(section.range.end, end_limit)};
    extents_.scan_runs(section.layer, range, end_limit, [&](const ExtentRun& run) {
      removals.emplace_back(&section, run);
      extent_count += run.find_extents(range).size();
      return extent_count <= removal_limit;
    });
    if (extent_count > removal_limit) return false;
  }
  for (const auto& [section, run] : removals) {
    extents_.remove_run_part(section->layer, run, section->range);
    subtract_allocated_bytes(inode, run, section->range);
  }
  return true;
}

void ExtentMap::split_run(const Section& section, uint64_t offset) {
  if (offset >= section.region_end) return;
  std::optional<ExtentRun> found;
  extents_.scan_runs(section.layer, {offset, offset + 1}, section.region_end,
                     [&](const ExtentRun& run) {
                       found = run;
                       return false;
                     });
  if (found && found->get_range().begin < offset) {
    extents_.remove_run_part(section.layer, *found, {offset, offset});
  }
}

// Prefers the layer of an adjacent region, so that sequential overwrites do not add regions.
uint32_t ExtentMap::choose_empty_layer(proto::InodeRecord& inode,
                                       const SectionList& sections) const {
  const Range range{sections.front().range.begin, sections.back().range.end};
  for (const uint64_t offset : {std::max<uint64_t>(range.begin, 1) - 1, range.end}) {
    const ExtentLayer layer{get_original_inode_id(inode), get_layer_index(inode, offset)};
    const bool has_live_extents = std::ranges::any_of(
        sections, [&](const Section& section) { return section.layer.index == layer.index; });
    if (!has_live_extents && !has_garbage(layer, range)) return layer.index;
  }
  inode.set_highest_layer(inode.highest_layer() + 1);
  return inode.highest_layer();
}

bool ExtentMap::has_garbage(ExtentLayer layer, Range range) const {
  const auto found = garbage_.upper_bound({layer.inode_id, layer.index, range.begin});
  return found != garbage_.upper_bound({layer.inode_id, layer.index, UINT64_MAX}) &&
         found->second.begin < range.end;
}

void ExtentMap::store_garbage(ExtentLayer layer, Range range) {
  const keys::FixedKey key(keys::kGarbageTag, layer.inode_id, layer.index, range.end);
  if (range.get_length() == 0) {
    store_.erase(key);
    garbage_.erase({layer.inode_id, layer.index, range.end});
  } else if (layer.cut_id == 0) {
    store_.put(key, encode_varints(range.begin));
    garbage_[{layer.inode_id, layer.index, range.end}] = {range.begin};
  } else {
    store_.put(key, encode_varints(range.begin, layer.volume_id, layer.cut_id));
    garbage_[{layer.inode_id, layer.index, range.end}] = {range.begin, layer.volume_id,
                                                          layer.cut_id};
  }
  statistics_.set_garbage_range_count(garbage_.size());
}

std::optional<InodeId> ExtentMap::find_garbage_inode() const {
  if (garbage_.empty()) return std::nullopt;
  return std::get<0>(garbage_.begin()->first);
}

size_t ExtentMap::collect_garbage(proto::InodeRecord* inode, size_t removal_limit) {
  // Starting the scan of a range costs about as much as removing this many extents.
  constexpr size_t kRangeCost = 4;
  const auto [inode_id, layer_index, end] = garbage_.begin()->first;
  const Garbage garbage = garbage_.begin()->second;
  const ExtentLayer layer{inode_id, layer_index, garbage.volume_id, garbage.cut_id};
  Range removed_range{garbage.begin, end};
  std::vector<ExtentRun> runs;
  size_t extent_count = 0;
  extents_.scan_runs(layer, removed_range, end, [&](const ExtentRun& run) {
    runs.push_back(run);
    const size_t removed_count = std::min(run.extents.size(), removal_limit - extent_count);
    extent_count += removed_count;
    if (extent_count < removal_limit) return true;
    removed_range.end = run.extents[removed_count - 1].get_end();
    return false;
  });
  for (const ExtentRun& run : runs) {
    extents_.remove_run_part(layer, run, removed_range);
    if (inode != nullptr && layer_index >= inode->lowest_layer()) {
      subtract_allocated_bytes(*inode, run, removed_range);
    }
  }
  store_garbage(layer, {removed_range.end, end});
  return std::min(removal_limit, extent_count + kRangeCost);
}

}  // namespace quorumfs
