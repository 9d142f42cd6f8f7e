#include "metadata/state/extent_run.h"

#include <algorithm>

#include "metadata/state/varint_codec.h"

namespace quorumfs {
namespace {

// The value of a single extent starts with its length, which is never 0.
constexpr uint32_t kRunMarker = 0;
static_assert(ExtentRun::kMaxExtentCount < 128, "count_encoded_extents() reads one byte");

// Precedes the extents of a run that has several.
struct RunHeader {
  uint32_t extent_count = 0;
  uint32_t total_length = 0;
  SegmentId segment_id = 0;
  uint32_t first_fragment_offset = 0;
  uint32_t last_fragment_offset = 0;
  SnapshotId birth_id = 0;
};

bool has_run_header(std::string_view value) { return value.size() > 1 && value[0] == kRunMarker; }

void append_segment_id(std::string& value, SegmentId segment_id) {
  append_varints(value, get_segment_owner(segment_id), get_segment_epoch(segment_id),
                 segment_id & kMaxSegmentCounter);
}

SegmentId read_segment_id(VarintReader& reader) {
  const PartitionId owner = reader.read_varint();
  const Epoch epoch = reader.read_varint();
  return make_segment_id(owner, epoch, reader.read_varint());
}

// Both values of a single extent start with these fields. Usually two of them are 0.
std::string encode_lengths(const FileExtent& extent) {
  return encode_varints(extent.length, extent.stripe_length - extent.length,
                        extent.stripe_data_offset);
}

FileExtent read_lengths(VarintReader& reader, uint64_t end) {
  FileExtent extent;
  extent.length = reader.read_varint();
  extent.stripe_length = extent.length + reader.read_varint();
  extent.stripe_data_offset = reader.read_varint();
  extent.file_offset = end - extent.length;
  return extent;
}

RunHeader make_header(const ExtentRun& run) {
  return {.extent_count = static_cast<uint32_t>(run.extents.size()),
          .total_length = static_cast<uint32_t>(run.get_range().get_length()),
          .segment_id = run.extents.front().segment_id,
          .first_fragment_offset = run.extents.front().fragment_offset,
          .last_fragment_offset = run.extents.back().fragment_offset,
          .birth_id = run.birth_id};
}

void append_header(std::string& value, const RunHeader& header) {
  append_varints(value, kRunMarker, header.extent_count, header.total_length);
  append_segment_id(value, header.segment_id);
  append_varints(value, header.first_fragment_offset,
                 header.last_fragment_offset - header.first_fragment_offset, header.birth_id);
}

RunHeader read_header(VarintReader& reader) {
  RunHeader header;
  reader.read_varint();
  header.extent_count = reader.read_varint();
  header.total_length = reader.read_varint();
  header.segment_id = read_segment_id(reader);
  header.first_fragment_offset = reader.read_varint();
  header.last_fragment_offset = header.first_fragment_offset + reader.read_varint();
  header.birth_id = reader.read_varint();
  return header;
}

void append_entry(std::string& value, const FileExtent& extent, uint32_t previous_fragment_offset) {
  const bool is_partial = extent.length != extent.stripe_length;
  append_varints(value, 2 * extent.length + (is_partial ? 1 : 0),
                 extent.fragment_offset - previous_fragment_offset);
  if (is_partial)
    append_varints(value, extent.stripe_length - extent.length, extent.stripe_data_offset);
}

void decode_run(std::string_view value, uint64_t end, ExtentRun& run) {
  VarintReader reader(value);
  const RunHeader header = read_header(reader);
  run.birth_id = header.birth_id;
  run.extents.resize(header.extent_count);
  uint64_t file_offset = end - header.total_length;
  uint32_t fragment_offset = header.first_fragment_offset;
  for (FileExtent& extent : run.extents) {
    const uint32_t length_and_flag = reader.read_varint();
    const uint32_t length = length_and_flag / 2;
    fragment_offset += reader.read_varint();
    extent = {file_offset, length, header.segment_id, fragment_offset, length, 0};
    if (length_and_flag % 2 == 1) {
      extent.stripe_length += reader.read_varint();
      extent.stripe_data_offset = reader.read_varint();
    }
    file_offset += length;
  }
}

// Returns the header and the entries of the run with the extent value `value`. The entries point
// into `value` or `buffer`.
std::pair<RunHeader, std::string_view> split_value(std::string_view value, std::string& buffer) {
  if (has_run_header(value)) {
    VarintReader reader(value);
    const RunHeader header = read_header(reader);
    return {header, value.substr(reader.get_position())};
  }
  ExtentRun run;
  decode_extent_value(value, kMaxStripeLength, run);
  append_entry(buffer, run.extents.front(), run.extents.front().fragment_offset);
  return {make_header(run), buffer};
}

}  // namespace

std::span<const FileExtent> ExtentRun::find_extents(Range range) const {
  const auto* first = std::ranges::upper_bound(extents, range.begin, {}, &FileExtent::get_end);
  return {first,
          std::ranges::lower_bound(first, extents.end(), range.end, {}, &FileExtent::file_offset)};
}

ExtentRun ExtentRun::get_slice(Range range) const {
  const std::span<const FileExtent> overlapping = find_extents(range);
  ExtentRun slice{{overlapping.begin(), overlapping.end()}, birth_id};
  for (FileExtent& extent : slice.extents) extent = extent.get_slice(range);
  return slice;
}

std::string encode_extent_value(const ExtentRun& run) {
  const FileExtent& first = run.extents.front();
  if (run.extents.size() == 1) {
    std::string value = encode_lengths(first);
    append_segment_id(value, first.segment_id);
    append_varints(value, first.fragment_offset);
    if (run.birth_id != 0) append_varints(value, run.birth_id);
    return value;
  }
  std::string value;
  append_header(value, make_header(run));
  uint32_t fragment_offset = first.fragment_offset;
  for (const FileExtent& extent : run.extents)
    append_entry(value, extent, std::exchange(fragment_offset, extent.fragment_offset));
  return value;
}

std::string encode_reference_value(const ExtentRun& run) {
  return run.extents.size() == 1 ? encode_lengths(run.extents.front()) : encode_extent_value(run);
}

void decode_extent_value(std::string_view value, uint64_t end, ExtentRun& run) {
  if (has_run_header(value)) return decode_run(value, end, run);
  VarintReader reader(value);
  run.extents.resize(1);
  FileExtent& extent = run.extents.front() = read_lengths(reader, end);
  extent.segment_id = read_segment_id(reader);
  extent.fragment_offset = reader.read_varint();
  run.birth_id = reader.read_optional_varint();
}

void decode_reference_value(std::string_view value, uint64_t end, SegmentId segment_id,
                            uint32_t fragment_offset, ExtentRun& run) {
  if (has_run_header(value)) return decode_run(value, end, run);
  VarintReader reader(value);
  run.extents.resize(1);
  FileExtent& extent = run.extents.front() = read_lengths(reader, end);
  extent.segment_id = segment_id;
  extent.fragment_offset = fragment_offset;
}

size_t count_encoded_extents(std::string_view value) {
  return has_run_header(value) ? static_cast<uint8_t>(value[1]) : 1;
}

std::optional<uint32_t> extend_encoded_run(std::string_view value, const FileExtent& extent,
                                           SnapshotId birth_id, std::string& new_value) {
  std::string buffer;
  auto [header, entries] = split_value(value, buffer);
  if (header.extent_count >= ExtentRun::kMaxExtentCount ||
      header.total_length + extent.length > kMaxStripeLength ||
      header.segment_id != extent.segment_id ||
      header.last_fragment_offset > extent.fragment_offset || header.birth_id != birth_id) {
    return std::nullopt;
  }
  ++header.extent_count;
  header.total_length += extent.length;
  const uint32_t previous_fragment_offset =
      std::exchange(header.last_fragment_offset, extent.fragment_offset);
  new_value.clear();
  append_header(new_value, header);
  new_value.append(entries);
  append_entry(new_value, extent, previous_fragment_offset);
  return header.first_fragment_offset;
}

}  // namespace quorumfs
