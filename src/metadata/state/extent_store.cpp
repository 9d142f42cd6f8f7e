#include "metadata/state/extent_store.h"

#include "common/stripe_geometry.h"
#include "metadata/state/keys.h"
#include "metadata/state/varint_codec.h"

namespace quorumfs {
namespace {

// Keyed by the extent's end, so that a forward scan finds the extent that contains an offset.
auto make_extent_key(ExtentLayer layer, uint64_t end) {
  return keys::FixedKey(keys::kExtentTag, layer.inode_id, layer.index, end);
}

auto make_reference_key(ExtentLayer layer, const FileExtent& extent) {
  return keys::FixedKey(keys::kReferenceTag, extent.segment_id, extent.fragment_offset,
                        layer.inode_id, layer.index, extent.get_end());
}

auto make_hint_key(SegmentId segment_id) {
  return keys::FixedKey(keys::kSegmentHintTag, get_segment_epoch(segment_id), segment_id);
}

auto make_swap_key(SegmentId segment_id) {
  return keys::FixedKey(keys::kUnconfirmedSwapTag, segment_id);
}

// Both values start with these fields. Usually two of them are 0.
void read_lengths(VarintReader& reader, uint64_t end, FileExtent& extent) {
  extent.length = reader.read_varint();
  extent.stripe_length = extent.length + reader.read_varint();
  extent.stripe_data_offset = reader.read_varint();
  extent.file_offset = end - extent.length;
}

FileExtent decode_extent(std::string_view key, std::string_view value,
                         SnapshotId* birth_id = nullptr) {
  FileExtent extent;
  VarintReader reader(value);
  read_lengths(reader, decode_key_integer<uint64_t>(key, key.size() - sizeof(uint64_t)), extent);
  const PartitionId owner = reader.read_varint();
  const Epoch epoch = reader.read_varint();
  extent.segment_id = make_segment_id(owner, epoch, reader.read_varint());
  extent.fragment_offset = reader.read_varint();
  if (birth_id != nullptr) *birth_id = reader.read_optional_varint();
  return extent;
}

std::string encode_lengths(const FileExtent& extent) {
  return encode_varints(extent.length, extent.stripe_length - extent.length,
                        extent.stripe_data_offset);
}

std::string encode_stripe_position(const FileExtent& extent) {
  return encode_varints(get_segment_owner(extent.segment_id), get_segment_epoch(extent.segment_id),
                        extent.segment_id & kMaxSegmentCounter, extent.fragment_offset);
}

std::string make_preserved_reference_key(const PreservedExtent& preserved) {
  return encode_key(std::string_view(make_reference_key(preserved.layer, preserved.extent)),
                    preserved.lifetime.death_id);
}

}  // namespace

PreservedExtent PreservedExtent::from_row(const PreservedRow& row) {
  keys::KeyParser parser(row.key);
  return {{parser.read_integer<InodeId>(), parser.read_integer<uint32_t>()},
          decode_extent(row.key, row.value),
          row.lifetime};
}

void ExtentStore::insert_extent(ExtentLayer layer, const FileExtent& extent) {
  put_extent(layer, extent, snapshots_.get_stamp(layer.volume_id, layer.cut_id));
}

void ExtentStore::put_extent(ExtentLayer layer, const FileExtent& extent, SnapshotId birth_id) {
  const std::string lengths = encode_lengths(extent);
  std::string value = lengths + encode_stripe_position(extent);
  if (birth_id != 0) value += encode_varints(birth_id);
  store_.put(make_extent_key(layer, extent.get_end()), std::move(value));
  store_.put(make_reference_key(layer, extent), lengths);
  statistics_.set_extent_count(statistics_.extent_count() + 1);
  statistics_.set_extent_bytes(statistics_.extent_bytes() + extent.length);
}

void ExtentStore::erase_extent(ExtentLayer layer, const FileExtent& extent) {
  store_.erase(make_extent_key(layer, extent.get_end()));
  store_.erase(make_reference_key(layer, extent));
  statistics_.set_extent_count(statistics_.extent_count() - 1);
  statistics_.set_extent_bytes(statistics_.extent_bytes() - extent.length);
}

void ExtentStore::remove_extent_part(ExtentLayer layer, const FileExtent& extent, Range range) {
  // Every future snapshot sees the remainders, so only the present ones need their birth id.
  const RowLifetime lifetime{
      layer.volume_id, snapshots_.has_snapshots(layer.volume_id) ? get_birth_id(layer, extent) : 0,
      snapshots_.get_stamp(layer.volume_id, layer.cut_id)};
  erase_extent(layer, extent);
  if (!lifetime.is_empty() && range.get_length() > 0) {
    insert_preserved_extent({layer, extent.get_slice(range), lifetime});
  }
  for (const Range kept_range : {Range{0, range.begin}, Range{range.end, UINT64_MAX}}) {
    const FileExtent remainder = extent.get_slice(kept_range);
    if (remainder.length > 0) put_extent(layer, remainder, lifetime.birth_id);
  }
  if (range.get_length() > 0) {
    store_.put(make_hint_key(extent.segment_id), encode_varints(log_index_));
  }
}

void ExtentStore::remap_range(ExtentLayer layer, const FileExtent& replacement,
                              uint64_t end_limit) {
  std::vector<FileExtent> old_extents;
  scan_extents(layer, replacement.get_range(), end_limit, [&](const FileExtent& extent) {
    old_extents.push_back(extent);
    return true;
  });
  layer.cut_id = 0;
  std::map<SnapshotId, RangeSet> ranges_by_birth_id;
  for (const FileExtent& extent : old_extents) {
    ranges_by_birth_id[get_birth_id(layer, extent)].add(extent.get_range());
    remove_extent_part(layer, extent, replacement.get_range());
  }
  for (const auto& [birth_id, ranges] : ranges_by_birth_id) {
    for (const Range range : ranges) put_extent(layer, replacement.get_slice(range), birth_id);
  }
}

void ExtentStore::insert_preserved_extent(const PreservedExtent& preserved) {
  const auto& [layer, extent, lifetime] = preserved;
  const std::string lengths = encode_lengths(extent);
  put_preserved_row(store_, {make_extent_key(layer, extent.get_end()),
                             lengths + encode_stripe_position(extent), lifetime});
  store_.put(make_preserved_reference_key(preserved), lengths);
  snapshots_.count_preserved_extent(lifetime.volume_id, extent.length, 1);
}

void ExtentStore::erase_preserved_extent(const PreservedExtent& preserved) {
  const auto& [layer, extent, lifetime] = preserved;
  erase_preserved_row(store_, make_extent_key(layer, extent.get_end()), lifetime);
  store_.erase(make_preserved_reference_key(preserved));
  store_.put(make_hint_key(extent.segment_id), encode_varints(log_index_));
  snapshots_.count_preserved_extent(lifetime.volume_id, extent.length, -1);
}

std::vector<PreservedExtent> ExtentStore::list_preserved_extents(InodeId inode_id,
                                                                 ReferencePosition position) const {
  const std::string prefix =
      encode_key(keys::kReferenceTag, position.first, position.second, inode_id);
  const std::string row_prefix = make_preserved_prefix(encode_key(keys::kExtentTag, inode_id));
  std::vector<PreservedExtent> extents;
  store_.scan(prefix, get_prefix_end(prefix), [&](std::string_view key, std::string_view) {
    // Both keys end with the layer, the extent's end and, unless the extent is live, its death id.
    const std::string_view suffix = key.substr(prefix.size());
    if (suffix.size() == sizeof(uint32_t) + sizeof(uint64_t)) return true;
    const std::string row_key = encode_key(row_prefix, suffix);
    if (const auto value = store_.get(row_key)) {
      extents.push_back(PreservedExtent::from_row(parse_preserved_row(row_key, *value)));
    }
    return true;
  });
  return extents;
}

void ExtentStore::scan_preserved_extents(
    ExtentLayer layer, uint64_t offset,
    absl::FunctionRef<bool(const PreservedExtent&)> visitor) const {
  scan_preserved_rows(
      store_, make_preserved_prefix(make_extent_key(layer, offset + 1)),
      make_preserved_prefix(make_extent_key(layer, UINT64_MAX)),
      [&](const PreservedRow& row) { return visitor(PreservedExtent::from_row(row)); });
}

SnapshotId ExtentStore::get_birth_id(ExtentLayer layer, const FileExtent& extent) const {
  const auto key = make_extent_key(layer, extent.get_end());
  SnapshotId birth_id = 0;
  if (const auto value = store_.get_view(key)) decode_extent(key, *value, &birth_id);
  return birth_id;
}

void ExtentStore::scan_extents(ExtentLayer layer, Range range, uint64_t end_limit,
                               absl::FunctionRef<bool(const FileExtent&)> visitor) const {
  const uint64_t last_end =
      end_limit - range.end > kMaxStripeLength ? range.end + kMaxStripeLength : end_limit;
  // No extent ends at UINT64_MAX.
  const uint64_t scan_end = last_end == UINT64_MAX ? last_end : last_end + 1;
  store_.scan(make_extent_key(layer, range.begin + 1), make_extent_key(layer, scan_end),
              [&](std::string_view key, std::string_view value) {
                const FileExtent extent = decode_extent(key, value);
                return extent.file_offset < range.end && visitor(extent) &&
                       extent.get_end() < range.end;
              });
}

void ExtentStore::scan_inode_extents(
    InodeId first_id, InodeId last_id,
    absl::FunctionRef<bool(ExtentLayer, const FileExtent&)> visitor,
    absl::FunctionRef<bool(InodeId)> gap_handler) const {
  store_.scan_interruptibly(
      make_extent_key({first_id, 0}, 0), make_extent_key({last_id, UINT32_MAX}, UINT64_MAX),
      [&](std::string_view key, std::string_view value) {
        keys::KeyParser parser(key);
        return visitor({parser.read_integer<InodeId>(), parser.read_integer<uint32_t>()},
                       decode_extent(key, value));
      },
      [&](std::string_view resume_key) {
        return gap_handler(keys::KeyParser(resume_key).read_integer<InodeId>());
      });
}

void ExtentStore::scan_references(ReferencePosition start, SegmentId last_segment_id,
                                  absl::FunctionRef<bool(InodeId, const FileExtent&)> visitor,
                                  absl::FunctionRef<bool(ReferencePosition)> gap_handler) const {
  store_.scan_interruptibly(
      keys::FixedKey(keys::kReferenceTag, start.first, start.second),
      keys::FixedKey(keys::kReferenceTag, last_segment_id, UINT32_MAX),
      [&](std::string_view key, std::string_view value) {
        keys::KeyParser parser(key);
        FileExtent extent;
        extent.segment_id = parser.read_integer<SegmentId>();
        extent.fragment_offset = parser.read_integer<uint32_t>();
        const auto inode_id = parser.read_integer<InodeId>();
        parser.read_integer<uint32_t>();
        VarintReader reader(value);
        read_lengths(reader, parser.read_integer<uint64_t>(), extent);
        return visitor(inode_id, extent);
      },
      [&](std::string_view resume_key) {
        keys::KeyParser parser(resume_key);
        return gap_handler({parser.read_integer<SegmentId>(), parser.read_integer<uint32_t>()});
      });
}

void ExtentStore::list_segment_hints(SegmentId start_id, Epoch epoch_limit, uint32_t limit,
                                     proto::HintList& hints) const {
  if (limit == 0 || get_segment_epoch(start_id) >= epoch_limit) return;
  store_.scan(make_hint_key(start_id), keys::FixedKey(keys::kSegmentHintTag, epoch_limit),
              [&](std::string_view key, std::string_view value) {
                proto::SegmentHint& hint = *hints.add_segments();
                hint.set_segment_id(decode_key_integer<SegmentId>(key, 1 + sizeof(Epoch)));
                hint.set_stamp(VarintReader(value).read_varint());
                return static_cast<uint32_t>(hints.segments_size()) < limit;
              });
}

void ExtentStore::clear_segment_hint(const proto::SegmentHint& hint) {
  const auto key = make_hint_key(hint.segment_id());
  if (store_.get_view(key) == encode_varints(hint.stamp())) store_.erase(key);
}

void ExtentStore::record_unconfirmed_swap(SegmentId segment_id) {
  store_.put(make_swap_key(segment_id), encode_varints(log_index_));
}

bool ExtentStore::has_unconfirmed_swap(SegmentId segment_id) const {
  return store_.get_view(make_swap_key(segment_id)).has_value();
}

proto::HintList ExtentStore::list_unconfirmed_swaps(int limit) const {
  proto::HintList list;
  store_.scan(keys::get_tag_begin(keys::kUnconfirmedSwapTag),
              keys::get_tag_end(keys::kUnconfirmedSwapTag),
              [&](std::string_view key, std::string_view value) {
                proto::SegmentHint& swap = *list.add_unconfirmed_swaps();
                swap.set_segment_id(keys::KeyParser(key).read_integer<SegmentId>());
                swap.set_stamp(VarintReader(value).read_varint());
                return list.unconfirmed_swaps_size() < limit;
              });
  return list;
}

void ExtentStore::clear_unconfirmed_swap(const proto::SegmentHint& swap) {
  const auto key = make_swap_key(swap.segment_id());
  if (store_.get_view(key) == encode_varints(swap.stamp())) store_.erase(key);
}

}  // namespace quorumfs
