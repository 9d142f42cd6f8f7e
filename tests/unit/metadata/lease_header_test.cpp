#include "metadata/lease_migration/lease_header.h"

#include <gmock/gmock.h>

#include <boost/endian/arithmetic.hpp>

#include "common/checksum.h"
#include "erasure/reed_solomon.h"
#include "erasure/stripe_codec.h"

namespace quorumfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Returns the data of the header's stripe, as version 0.5.0 wrote it.
Buffer encode_lease_header(const LeaseHeader& header) {
  std::array<boost::endian::little_uint64_t, 5> fields{header.lease_id, header.file_offset,
                                                       header.stripe_length, header.segment_id,
                                                       header.fragment_offset};
  const std::string_view bytes(reinterpret_cast<const char*>(fields.data()), sizeof fields);
  fields[2] |= uint64_t{compute_crc32c(bytes)} << 32;
  std::string data;
  for (int i = 0; i < kDataShardCount; ++i) data += bytes.substr(0, kLeaseHeaderLength);
  return Buffer::copy_from(data);
}

// Another file's stripe, a header and its stripe.
class LeaseHeaderTest : public testing::TestWithParam<int> {
 protected:
  static constexpr LeaseHeader kHeader{0x0123'4567'89ab'cdef, 1 << 30, 100,
                                       make_segment_id(1, 2, 3), get_shard_length(5000)};

  static std::string encode_fragment(int shard_index) {
    const std::vector<PaddedStripe> stripes{{Buffer::copy_from(std::string(5000, 'a'))},
                                            {encode_lease_header(kHeader)},
                                            {Buffer::copy_from(std::string(100, 'b'))}};
    DataShards shards;
    for (int i = 0; i < kDataShardCount; ++i) {
      shards[i] = encode_data_shard(stripes, kHeader.segment_id, 0, i);
    }
    if (shard_index < kDataShardCount) return std::string(shards[shard_index].get_view());
    return std::string(encode_parity_shards(shards)[shard_index - kDataShardCount].get_view());
  }

  static std::vector<LeaseHeader> find_headers(uint64_t offset, std::string_view bytes,
                                               uint64_t lease_id = kHeader.lease_id) {
    return find_lease_headers(lease_id, kHeader.segment_id, GetParam(), offset, bytes);
  }

  std::string fragment = encode_fragment(GetParam());
};

INSTANTIATE_TEST_SUITE_P(ShardIndex, LeaseHeaderTest, testing::Range(0, kShardCount));

TEST_P(LeaseHeaderTest, HeaderIsFoundWithoutTheStartOfThePrecedingStripe) {
  EXPECT_THAT(find_headers(77, fragment.substr(77)), ElementsAre(kHeader));
}

TEST_P(LeaseHeaderTest, RebuildPreservesHeader) {
  std::array<std::string, kDataShardCount> fragments;
  std::vector<ShardView> sources;
  for (int i = 0; i < kDataShardCount; ++i) {
    const int shard_index = (GetParam() + 1 + i) % kShardCount;
    fragments[i] = encode_fragment(shard_index);
    sources.push_back({shard_index, fragments[i]});
  }
  EXPECT_THAT(find_headers(0, rebuild_shard(sources, GetParam()).get_view()), ElementsAre(kHeader));
}

TEST_P(LeaseHeaderTest, ForeignMovedTruncatedAndDamagedHeadersAreIgnored) {
  EXPECT_THAT(find_headers(0, fragment, kHeader.lease_id + 1), IsEmpty());
  EXPECT_THAT(find_headers(1, fragment), IsEmpty());
  EXPECT_THAT(find_headers(0, fragment.substr(0, kHeader.fragment_offset + kLeaseHeaderLength - 1)),
              IsEmpty());
  fragment[kHeader.fragment_offset + sizeof kHeader.lease_id] ^= 1;
  EXPECT_THAT(find_headers(0, fragment), IsEmpty());
}

}  // namespace
}  // namespace quorumfs
