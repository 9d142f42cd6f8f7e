#include "metadata/state/extent_store.h"

#include "common/stripe_geometry.h"
#include "metadata/state/keys.h"
#include "metadata/state/varint_codec.h"

namespace quorumfs {
namespace {

// Keyed by the run's end, so that a forward scan finds the run that contains an offset.
auto make_extent_key(ExtentLayer layer, uint64_t end) {
  return keys::FixedKey(keys::kExtentTag, layer.inode_id, layer.index, end);
}

ReferencePosition get_position(const FileExtent& extent) {
  return {extent.segment_id, extent.fragment_offset};
}

// `position` is that of the run's first extent.
auto make_reference_key(ExtentLayer layer, ReferencePosition position, uint64_t end) {
  return keys::FixedKey(keys::kReferenceTag, position.first, position.second, layer.inode_id,
                        layer.index, end);
}

auto make_hint_key(SegmentId segment_id) {
  return keys::FixedKey(keys::kSegmentHintTag, get_segment_epoch(segment_id), segment_id);
}

auto make_swap_key(SegmentId segment_id) {
  return keys::FixedKey(keys::kUnconfirmedSwapTag, segment_id);
}

void decode_extent_row(std::string_view key, std::string_view value, ExtentRun& run) {
  decode_extent_value(value, decode_key_integer<uint64_t>(key, key.size() - sizeof(uint64_t)), run);
}

std::string make_preserved_reference_key(const PreservedExtent& preserved) {
  const auto& [layer, extent, lifetime] = preserved;
  return encode_key(
      std::string_view(make_reference_key(layer, get_position(extent), extent.get_end())),
      lifetime.death_id);
}

}  // namespace

PreservedExtent PreservedExtent::from_row(const PreservedRow& row) {
  keys::KeyParser parser(row.key);
  ExtentRun run;
  decode_extent_row(row.key, row.value, run);
  return {{parser.read_integer<InodeId>(), parser.read_integer<uint32_t>()},
          run.extents.front(),
          row.lifetime};
}

void ExtentStore::insert_extent(ExtentLayer layer, const FileExtent& extent) {
  put_run(layer, {{extent}, snapshots_.get_stamp(layer.volume_id, layer.cut_id)});
}

// The run moves to the keys of its new end. The write buffer drops the rows that the next append
// replaces, because they were inserted.
void ExtentStore::append_extent(ExtentLayer layer, const FileExtent& extent) {
  const SnapshotId birth_id = snapshots_.get_stamp(layer.volume_id, layer.cut_id);
  const auto old_key = make_extent_key(layer, extent.file_offset);
  std::optional<uint32_t> first_fragment_offset;
  if (const auto value = extent.file_offset > 0 ? store_.get_view(old_key) : std::nullopt)
    first_fragment_offset = extend_encoded_run(*value, extent, birth_id, value_buffer_);
  const uint64_t end = extent.get_end();
  if (first_fragment_offset) {
    const ReferencePosition position(extent.segment_id, *first_fragment_offset);
    store_.replace(old_key, make_extent_key(layer, end), value_buffer_);
    store_.replace(make_reference_key(layer, position, extent.file_offset),
                   make_reference_key(layer, position, end), value_buffer_);
  } else {
    const ExtentRun run{{extent}, birth_id};
    store_.insert(make_reference_key(layer, get_position(extent), end),
                  encode_reference_value(run));
    store_.insert(make_extent_key(layer, end), encode_extent_value(run));
  }
  add_to_statistics(1, extent.length);
}

void ExtentStore::put_run(ExtentLayer layer, const ExtentRun& run) {
  const Range range = run.get_range();
  store_.put(make_extent_key(layer, range.end), encode_extent_value(run));
  store_.put(make_reference_key(layer, get_position(run.extents.front()), range.end),
             encode_reference_value(run));
  add_to_statistics(std::ssize(run.extents), static_cast<int64_t>(range.get_length()));
}

void ExtentStore::add_to_statistics(int64_t extent_count, int64_t byte_count) {
  statistics_.set_extent_count(statistics_.extent_count() + extent_count);
  statistics_.set_extent_bytes(statistics_.extent_bytes() + byte_count);
}

void ExtentStore::remove_run_part(ExtentLayer layer, const ExtentRun& run, Range range) {
  // Every future snapshot sees the remainders, so only the present ones need their birth id.
  const RowLifetime lifetime{layer.volume_id,
                             snapshots_.has_snapshots(layer.volume_id) ? run.birth_id : 0,
                             snapshots_.get_stamp(layer.volume_id, layer.cut_id)};
  const FileExtent& first_extent = run.extents.front();
  store_.erase(make_extent_key(layer, run.get_range().end));
  store_.erase(make_reference_key(layer, get_position(first_extent), run.get_range().end));
  add_to_statistics(-std::ssize(run.extents), -static_cast<int64_t>(run.get_range().get_length()));
  if (!lifetime.is_empty() && range.get_length() > 0) {
    for (const FileExtent& extent : run.find_extents(range))
      insert_preserved_extent({layer, extent.get_slice(range), lifetime});
  }
  for (const Range kept_range : {Range{0, range.begin}, Range{range.end, UINT64_MAX}}) {
    ExtentRun remainder = run.get_slice(kept_range);
    remainder.birth_id = lifetime.birth_id;
    if (!remainder.extents.empty()) put_run(layer, remainder);
  }
  if (range.get_length() > 0) {
    store_.put(make_hint_key(first_extent.segment_id), encode_varints(log_index_));
  }
}

void ExtentStore::remap_range(ExtentLayer layer, const FileExtent& replacement,
                              uint64_t end_limit) {
  std::vector<ExtentRun> old_runs;
  scan_runs(layer, replacement.get_range(), end_limit, [&](const ExtentRun& run) {
    old_runs.push_back(run);
    return true;
  });
  layer.cut_id = 0;
  std::map<SnapshotId, RangeSet> ranges_by_birth_id;
  for (const ExtentRun& run : old_runs) {
    ranges_by_birth_id[run.birth_id].add(run.get_range());
    remove_run_part(layer, run, replacement.get_range());
  }
  for (const auto& [birth_id, ranges] : ranges_by_birth_id) {
    for (const Range range : ranges) put_run(layer, {{replacement.get_slice(range)}, birth_id});
  }
}

void ExtentStore::insert_preserved_extent(const PreservedExtent& preserved) {
  const auto& [layer, extent, lifetime] = preserved;
  const ExtentRun run{{extent}};
  put_preserved_row(store_,
                    {make_extent_key(layer, extent.get_end()), encode_extent_value(run), lifetime});
  store_.put(make_preserved_reference_key(preserved), encode_reference_value(run));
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

void ExtentStore::scan_runs(ExtentLayer layer, Range range, uint64_t end_limit,
                            absl::FunctionRef<bool(const ExtentRun&)> visitor) const {
  const uint64_t last_end =
      end_limit - range.end > kMaxStripeLength ? range.end + kMaxStripeLength : end_limit;
  // No extent ends at UINT64_MAX.
  const uint64_t scan_end = last_end == UINT64_MAX ? last_end : last_end + 1;
  ExtentRun run;
  const auto visit_row = [&](std::string_view key, std::string_view value) {
    decode_extent_row(key, value, run);
    return run.get_range().begin < range.end && visitor(run) && run.get_range().end < range.end;
  };
  store_.scan(make_extent_key(layer, range.begin + 1), make_extent_key(layer, scan_end),
              std::cref(visit_row));
}

void ExtentStore::scan_extents(ExtentLayer layer, Range range, uint64_t end_limit,
                               absl::FunctionRef<bool(const FileExtent&)> visitor) const {
  scan_runs(layer, range, end_limit, [&](const ExtentRun& run) {
    return std::ranges::all_of(run.find_extents(range), visitor);
  });
}

void ExtentStore::scan_inode_extents(
    InodeId first_id, InodeId last_id,
    absl::FunctionRef<bool(ExtentLayer, const FileExtent&)> visitor,
    absl::FunctionRef<bool(InodeId)> gap_handler) const {
  ExtentRun run;
  store_.scan_interruptibly(
      make_extent_key({first_id, 0}, 0), make_extent_key({last_id, UINT32_MAX}, UINT64_MAX),
      [&](std::string_view key, std::string_view value) {
        keys::KeyParser parser(key);
        const ExtentLayer layer{parser.read_integer<InodeId>(), parser.read_integer<uint32_t>()};
        decode_extent_row(key, value, run);
        return std::ranges::all_of(
            run.extents, [&](const FileExtent& extent) { return visitor(layer, extent); });
      },
      [&](std::string_view resume_key) {
        return gap_handler(keys::KeyParser(resume_key).read_integer<InodeId>());
      });
}

void ExtentStore::scan_references(
    ReferencePosition start, SegmentId last_segment_id,
    absl::FunctionRef<void(InodeId, const FileExtent&)> visitor,
    absl::FunctionRef<bool(ReferencePosition)> should_continue) const {
  const auto read_position = [](keys::KeyParser& parser) {
    return ReferencePosition{parser.read_integer<SegmentId>(), parser.read_integer<uint32_t>()};
  };
  ExtentRun run;
  store_.scan_interruptibly(
      keys::FixedKey(keys::kReferenceTag, start.first, start.second),
      keys::FixedKey(keys::kReferenceTag, last_segment_id, UINT32_MAX),
      [&](std::string_view key, std::string_view value) {
        keys::KeyParser parser(key);
        const ReferencePosition position = read_position(parser);
        if (!should_continue(position)) return false;
        const auto inode_id = parser.read_integer<InodeId>();
        parser.read_integer<uint32_t>();
        decode_reference_value(value, parser.read_integer<uint64_t>(), position.first,
                               position.second, run);
        for (const FileExtent& extent : run.extents) visitor(inode_id, extent);
        return true;
      },
      [&](std::string_view resume_key) {
        keys::KeyParser parser(resume_key);
        return should_continue(read_position(parser));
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
