#include "erasure/lease_header.h"

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <boost/endian/arithmetic.hpp>
#include <numeric>

#include "common/checksum.h"
#include "erasure/reed_solomon.h"

namespace quorumfs {
namespace {

struct StoredHeader {
  boost::endian::little_uint64_t lease_id;
  boost::endian::little_uint64_t file_offset;
  boost::endian::little_uint32_t stripe_length;
  boost::endian::little_uint32_t checksum;
};

using HeaderBytes = std::array<char, kLeaseHeaderLength>;
using ByteTable = std::array<char, 256>;

uint32_t compute_checksum(const LeaseHeader& header) {
  const std::array<boost::endian::little_uint64_t, 5> fields{
      header.lease_id, header.file_offset, header.stripe_length, header.segment_id,
      header.fragment_offset};
  return compute_crc32c({reinterpret_cast<const char*>(fields.data()), sizeof fields});
}

HeaderBytes serialize_header(const LeaseHeader& header) {
  return std::bit_cast<HeaderBytes>(StoredHeader{header.lease_id, header.file_offset,
                                                 header.stripe_length, compute_checksum(header)});
}

// Maps the byte that all data shards have to the byte of `shard_index`. It is a permutation.
ByteTable compute_encoding_table(int shard_index) {
  std::array<ByteTable, kShardCount> tables;
  std::array<char*, kShardCount> shards;
  for (int i = 0; i < kShardCount; ++i) {
    std::iota(tables[i].begin(), tables[i].end(), 0);
    shards[i] = tables[i].data();
  }
  encode_parity(shards, sizeof(ByteTable));
  return tables[shard_index];
}

ByteTable invert_table(const ByteTable& table) {
  ByteTable inverse{};
  for (size_t i = 0; i < table.size(); ++i) {
    inverse[static_cast<uint8_t>(table[i])] = static_cast<char>(i);
  }
  return inverse;
}

HeaderBytes translate_header(const char* bytes, const ByteTable& table) {
  HeaderBytes output;
  for (size_t i = 0; i < output.size(); ++i) output[i] = table[static_cast<uint8_t>(bytes[i])];
  return output;
}

uint16_t get_header_prefix(const char* bytes) {
  return static_cast<uint8_t>(bytes[0]) | static_cast<uint8_t>(bytes[1]) << 8;
}

}  // namespace

Buffer encode_lease_header(const LeaseHeader& header) {
  const HeaderBytes bytes = serialize_header(header);
  Buffer data = Buffer::allocate(bytes.size() * kDataShardCount);
  for (int i = 0; i < kDataShardCount; ++i) {
    std::ranges::copy(bytes, data.get_mutable_data() + i * bytes.size());
  }
  return data;
}

std::vector<LeaseHeader> find_lease_headers(const std::set<uint64_t>& lease_ids,
                                            SegmentId segment_id, int shard_index,
                                            uint64_t fragment_offset, std::string_view bytes) {
  const ByteTable encoding_table = compute_encoding_table(shard_index);
  const ByteTable decoding_table = invert_table(encoding_table);
  std::bitset<UINT16_MAX + 1> encoded_prefixes;
  for (const uint64_t lease_id : lease_ids) {
    const HeaderBytes header = serialize_header({.lease_id = lease_id});
    encoded_prefixes.set(get_header_prefix(translate_header(header.data(), encoding_table).data()));
  }

  std::vector<LeaseHeader> headers;
  for (size_t offset = 0; offset + kLeaseHeaderLength <= bytes.size(); ++offset) {
    if (!encoded_prefixes[get_header_prefix(&bytes[offset])]) continue;
    const auto stored =
        std::bit_cast<StoredHeader>(translate_header(&bytes[offset], decoding_table));
    if (!lease_ids.contains(stored.lease_id)) continue;
    const LeaseHeader header{stored.lease_id, stored.file_offset, stored.stripe_length, segment_id,
                             fragment_offset + offset};
    if (stored.checksum == compute_checksum(header)) headers.push_back(header);
  }
  return headers;
}

}  // namespace quorumfs
