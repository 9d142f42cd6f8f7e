#include "erasure/parity_check.h"

#include <gtest/gtest.h>

#include <random>

namespace quorumfs {
namespace {

class ParityCheckTest : public testing::Test {
 protected:
  ParityCheckTest() {
    std::array<char*, kShardCount> areas;
    for (int i = 0; i < kShardCount; ++i) {
      for (char& byte : shards[i]) byte = static_cast<char>(random_engine());
      areas[i] = shards[i].data();
    }
    encode_parity(areas, kDigestInputLength);
  }

  std::vector<ShardView> compute_digests(uint8_t multiplier) {
    std::vector<ShardView> views;
    for (int i = 0; i < kShardCount; ++i) {
      LinearDigest(multiplier).compute_digest(shards[i], digests[i].data());
      views.push_back({i, {digests[i].data(), kDigestLength}});
    }
    return views;
  }

  std::mt19937 random_engine{1};
  std::array<std::array<char, kDigestInputLength>, kShardCount> shards{};
  std::array<std::array<char, kDigestLength>, kShardCount> digests{};
};

TEST_F(ParityCheckTest, EveryMultiplierAcceptsACodewordAndLocatesAFlippedBit) {
  for (uint32_t multiplier = kMinDigestMultiplier; multiplier <= kMaxDigestMultiplier;
       ++multiplier) {
    ASSERT_TRUE(is_codeword(compute_digests(multiplier)));
    const int shard_index = static_cast<int>(multiplier % kShardCount);
    char& byte = shards[shard_index][random_engine() % kDigestInputLength];
    byte ^= 4;
    const std::vector<ShardView> views = compute_digests(multiplier);
    ASSERT_FALSE(is_codeword(views));
    ASSERT_EQ(find_inconsistent_shard(views), shard_index);
    byte ^= 4;
  }
}

TEST_F(ParityCheckTest, ElevenShardsOrTwoWrongOnesLocateNothing) {
  shards[2][0] ^= 1;
  std::vector<ShardView> views = compute_digests(kMinDigestMultiplier);
  views.resize(kDataShardCount + 1);
  EXPECT_FALSE(is_codeword(views));
  EXPECT_EQ(find_inconsistent_shard(views), std::nullopt);
  shards[12][0] ^= 1;
  EXPECT_EQ(find_inconsistent_shard(compute_digests(kMinDigestMultiplier)), std::nullopt);
}

}  // namespace
}  // namespace quorumfs
