#include "erasure/stripe_codec.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "common/checksum.h"
#include "erasure/reed_solomon.h"

namespace quorumfs {

uint32_t compute_cell_checksum(SegmentId segment_id, int shard_index, uint64_t cell_offset,
                               std::string_view cell_data) {
  std::array<unsigned char, 17> address;
  boost::endian::store_little_u64(address.data(), segment_id);
  boost::endian::store_little_u64(address.data() + 8, cell_offset);
  address[16] = shard_index;
  const uint32_t seed =
      compute_crc32c({reinterpret_cast<const char*>(address.data()), address.size()});
  return compute_crc32c(cell_data, seed);
}

Buffer encode_data_shard(std::span<const PaddedStripe> stripes, SegmentId segment_id,
                         uint64_t fragment_offset, int shard_index) {
  size_t length = 0;
  for (const PaddedStripe& stripe : stripes) {
    QFS_CHECK(!stripe.data.empty() && stripe.data.size() <= kMaxStripeLength);
    length += get_shard_length(stripe.data.size()) + stripe.padding_length;
  }
  Buffer shard = Buffer::allocate(length);
  char* cell = shard.get_mutable_data();
  for (const PaddedStripe& stripe : stripes) {
    std::string_view data = stripe.data.get_view();
    size_t remaining_length = get_shard_data_length(data.size());
    data.remove_prefix(std::min(data.size(), shard_index * remaining_length));
    while (remaining_length > 0) {
      const size_t data_length = std::min<size_t>(kCellDataLength, remaining_length);
      const size_t copied_length = data.copy(cell, data_length);
      data.remove_prefix(copied_length);
      std::memset(cell + copied_length, 0, data_length - copied_length);
      const uint64_t cell_offset = fragment_offset + (cell - shard.data());
      boost::endian::store_little_u32(
          reinterpret_cast<unsigned char*>(cell + data_length),
          compute_cell_checksum(segment_id, shard_index, cell_offset, {cell, data_length}));
      cell += data_length + kCellChecksumLength;
      remaining_length -= data_length;
    }
    cell = std::fill_n(cell, stripe.padding_length, '\0');
  }
  return shard;
}

ParityShards encode_parity_shards(const DataShards& data_shards) {
  const size_t length = data_shards[0].size();
  std::array<char*, kShardCount> areas;
  for (int i = 0; i < kDataShardCount; ++i) {
    QFS_CHECK(data_shards[i].size() == length);
    areas[i] = const_cast<char*>(data_shards[i].data());
  }
  ParityShards parity_shards;
  for (int i = 0; i < kParityShardCount; ++i) {
    parity_shards[i] = Buffer::allocate(length);
    areas[kDataShardCount + i] = parity_shards[i].get_mutable_data();
  }
  encode_parity(areas, length);
  return parity_shards;
}

absl::InlinedVector<CellRun, kDataShardCount> locate_cells(uint64_t fragment_offset,
                                                           uint32_t stripe_length,
                                                           Range data_range) {
  QFS_CHECK(data_range.begin <= data_range.end && data_range.end <= stripe_length);
  const uint64_t shard_data_length = get_shard_data_length(stripe_length);
  const uint64_t shard_length = get_shard_length(stripe_length);
  absl::InlinedVector<CellRun, kDataShardCount> runs;
  for (uint64_t position = data_range.begin; position < data_range.end;) {
    const uint64_t begin = position % shard_data_length;
    const uint64_t length = std::min(shard_data_length - begin, data_range.end - position);
    const uint64_t first_cell = begin / kCellDataLength;
    const uint64_t last_cell = (begin + length - 1) / kCellDataLength;
    runs.push_back({
        .shard_index = static_cast<int>(position / shard_data_length),
        .fragment_range = {fragment_offset + first_cell * kCellLength,
                           fragment_offset + std::min(shard_length, (last_cell + 1) * kCellLength)},
        .first_cell_offset = static_cast<uint32_t>(begin % kCellDataLength),
        .data_length = static_cast<uint32_t>(length),
    });
    position += length;
  }
  return runs;
}

bool extract_cell_data(const CellRun& run, SegmentId segment_id, std::string_view cells,
                       char* output) {
  QFS_CHECK(cells.size() == run.fragment_range.get_length());
  size_t remaining_length = run.data_length;
  for (size_t offset = 0; offset < cells.size(); offset += kCellLength) {
    const std::string_view cell = cells.substr(offset, kCellLength);
    const std::string_view data = cell.substr(0, cell.size() - kCellChecksumLength);
    const uint32_t stored_checksum = boost::endian::load_little_u32(
        reinterpret_cast<const unsigned char*>(cell.data() + data.size()));
    if (stored_checksum != compute_cell_checksum(segment_id, run.shard_index,
                                                 run.fragment_range.begin + offset, data)) {
      return false;
    }
    const size_t copied_length =
        data.copy(output, remaining_length, offset == 0 ? run.first_cell_offset : 0);
    output += copied_length;
    remaining_length -= copied_length;
  }
  return true;
}

}  // namespace quorumfs
