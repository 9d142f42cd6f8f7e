#include "metadata/lease_migration/lease_header.h"

#include <algorithm>
#include <array>
#include <bit>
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

}  // namespace

std::vector<LeaseHeader> find_lease_headers(uint64_t lease_id, SegmentId segment_id,
                                            int shard_index, uint64_t fragment_offset,
                                            std::string_view bytes) {
  const ByteTable encoding_table = compute_encoding_table(shard_index);
  const ByteTable decoding_table = invert_table(encoding_table);
  const HeaderBytes encoded_header = translate_header(
      std::bit_cast<HeaderBytes>(StoredHeader{lease_id, 0, 0, 0}).data(), encoding_table);
  const std::string_view encoded_id(encoded_header.data(), sizeof lease_id);

  std::vector<LeaseHeader> headers;
  for (size_t offset = bytes.find(encoded_id);
       offset != bytes.npos && offset + kLeaseHeaderLength <= bytes.size();
       offset = bytes.find(encoded_id, offset + 1)) {
    const auto stored =
        std::bit_cast<StoredHeader>(translate_header(&bytes[offset], decoding_table));
    const LeaseHeader header{stored.lease_id, stored.file_offset, stored.stripe_length, segment_id,
                             fragment_offset + offset};
    if (stored.checksum == compute_checksum(header)) headers.push_back(header);
  }
  return headers;
}

}  // namespace quorumfs
