#include "erasure/shard_arbitration.h"

#include <gtest/gtest.h>

#include "erasure/stripe_codec.h"

namespace quorumfs {
namespace {

constexpr SegmentId kSegmentId = 7;
constexpr uint64_t kFragmentOffset = 5000;

// Each shard has cells of 5, 104 and 14 bytes, and then 20 bytes of padding.
std::array<Buffer, kShardCount> encode_small_stripes() {
  const std::array stripes{PaddedStripe{Buffer::copy_from("a")},
                           PaddedStripe{Buffer::copy_from(std::string(1000, 'b'))},
                           PaddedStripe{Buffer::copy_from(std::string(100, '\0')), 20}};
  DataShards data_shards;
  for (int i = 0; i < kDataShardCount; ++i) {
    data_shards[i] = encode_data_shard(stripes, kSegmentId, kFragmentOffset, i);
  }
  std::array<Buffer, kShardCount> shards;
  std::ranges::copy(encode_parity_shards(data_shards),
                    std::ranges::copy(data_shards, shards.begin()).out);
  return shards;
}

TEST(ShardArbitrationTest, WrongByteIsFoundInDataChecksumsAndPadding) {
  for (const int shard_index : {0, 9, 13}) {
    for (const size_t offset : {0, 4, 50, 110, 130}) {
      std::array<Buffer, kShardCount> shards = encode_small_stripes();
      shards[shard_index].get_mutable_data()[offset] ^= 1;
      const Range range{kFragmentOffset, kFragmentOffset + shards[0].size()};
      EXPECT_EQ(find_wrong_shards(shards, kSegmentId, kFragmentOffset, range),
                std::bitset<kShardCount>().set(shard_index))
          << "shard_index=" << shard_index << " offset=" << offset;
    }
  }
}

}  // namespace
}  // namespace quorumfs
