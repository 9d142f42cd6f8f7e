#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <random>

#include "common/checksum.h"
#include "erasure/reed_solomon.h"
#include "erasure/stripe_codec.h"

namespace quorumfs {
namespace {

constexpr SegmentId kSegmentId = make_segment_id(3, 7, 11);
using Fragments = std::array<std::string, kShardCount>;

uint64_t generate_integer(uint64_t begin, uint64_t end) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(begin, end));
}

// Favours lengths at which a shard gains a cell.
std::string generate_stripe_data() {
  const uint64_t cell_row_length = kCellDataLength * kDataShardCount;
  const uint64_t length =
      *rc::gen::element(generate_integer(1, 40), generate_integer(1, 200'000),
                        generate_integer(1, 4) * cell_row_length + generate_integer(0, 24) - 12);
  std::mt19937_64 random_engine(*rc::gen::arbitrary<uint64_t>());
  std::string data(length, 0);
  for (char& byte : data) byte = static_cast<char>(random_engine());
  return data;
}

std::vector<Buffer> encode_stripes(std::span<const PaddedStripe> stripes, SegmentId segment_id,
                                   uint64_t offset) {
  DataShards data_shards;
  for (int i = 0; i < kDataShardCount; ++i) {
    data_shards[i] = encode_data_shard(stripes, segment_id, offset, i);
  }
  std::vector<Buffer> shards(data_shards.begin(), data_shards.end());
  std::ranges::move(encode_parity_shards(data_shards), std::back_inserter(shards));
  return shards;
}

std::vector<Buffer> encode_stripe(std::string_view data, SegmentId segment_id, uint64_t offset) {
  return encode_stripes(std::array{PaddedStripe{Buffer::copy_from(data)}}, segment_id, offset);
}

// Returns the stripe's fragment offset.
uint64_t append_stripe(Fragments& fragments, std::string_view data) {
  const uint64_t offset = fragments[0].size();
  const auto shards = encode_stripe(data, kSegmentId, offset);
  for (int i = 0; i < kShardCount; ++i) fragments[i] += shards[i].get_view();
  return offset;
}

std::optional<std::string> read_stripe(const Fragments& fragments, uint64_t offset,
                                       uint32_t stripe_length, Range range,
                                       SegmentId segment_id = kSegmentId) {
  std::string output(range.get_length(), '?');
  char* position = output.data();
  for (const CellRun& run : locate_cells(offset, stripe_length, range)) {
    const std::string cells = fragments[run.shard_index].substr(run.fragment_range.begin,
                                                                run.fragment_range.get_length());
    if (!extract_cell_data(run, segment_id, cells, position)) return std::nullopt;
    position += run.data_length;
  }
  return output;
}

RC_GTEST_PROP(StripeCodecTest, AnyRangeOfStripeReadsBack, ()) {
  Fragments fragments;
  append_stripe(fragments, generate_stripe_data());
  const std::string data = generate_stripe_data();
  const uint64_t offset = append_stripe(fragments, data);
  RC_ASSERT(fragments[13].size() - offset == get_shard_length(data.size()));
  const uint64_t begin = generate_integer(0, data.size());
  const uint64_t end = generate_integer(begin, data.size()) + 1;
  RC_ASSERT(read_stripe(fragments, offset, data.size(), {begin, end}) ==
            data.substr(begin, end - begin));
}

RC_GTEST_PROP(StripeCodecTest, ConsecutiveStripesEqualSingleStripesFollowedByTheirPadding, ()) {
  Fragments expected_fragments;
  const uint64_t offset = generate_integer(0, 10'000);
  expected_fragments.fill(std::string(offset, 0));
  std::vector<PaddedStripe> stripes(generate_integer(1, 4));
  for (PaddedStripe& stripe : stripes) {
    stripe = {Buffer::copy_from(generate_stripe_data()), *rc::gen::element(0U, 1U, 4000U)};
    append_stripe(expected_fragments, stripe.data.get_view());
    for (std::string& fragment : expected_fragments) fragment.append(stripe.padding_length, 0);
  }
  const std::vector<Buffer> shards = encode_stripes(stripes, kSegmentId, offset);
  for (int i = 0; i < kShardCount; ++i) {
    RC_ASSERT(shards[i].get_view() == std::string_view(expected_fragments[i]).substr(offset));
  }
}

RC_GTEST_PROP(StripeCodecTest, FlippedBitIsDetected, ()) {
  Fragments fragments;
  const std::string data = generate_stripe_data();
  append_stripe(fragments, data);
  const auto runs = locate_cells(0, data.size(), {0, data.size()});
  const CellRun& run = runs[generate_integer(0, runs.size())];
  fragments[run.shard_index][generate_integer(run.fragment_range.begin, run.fragment_range.end)] ^=
      1 << generate_integer(0, 8);
  RC_ASSERT(!read_stripe(fragments, 0, data.size(), {0, data.size()}).has_value());
}

RC_GTEST_PROP(ReedSolomonTest, AnyTenFragmentsRebuildAnyRangeOfAnyShard, ()) {
  Fragments fragments;
  for (uint64_t i = generate_integer(1, 4); i > 0; --i) {
    append_stripe(fragments, generate_stripe_data());
  }
  const uint64_t begin = generate_integer(0, fragments[0].size());
  const uint64_t length = generate_integer(0, fragments[0].size() - begin) + 1;
  std::vector<ShardView> sources;
  sources.reserve(kShardCount);
  for (int i = 0; i < kShardCount; ++i) {
    sources.push_back({i, std::string_view(fragments[i]).substr(begin, length)});
  }
  std::shuffle(sources.begin(), sources.end(), std::mt19937_64(*rc::gen::arbitrary<uint64_t>()));
  for (const ShardView& target : sources) {
    RC_ASSERT(rebuild_shard(sources, target.shard_index).get_view() == target.bytes);
  }
}

TEST(ReedSolomonTest, EverySetOfFourLossesIsRecoverable) {
  std::string data(1000, 0);
  std::iota(data.begin(), data.end(), 0);
  const auto shards = encode_stripe(data, kSegmentId, 0);
  int set_count = 0;
  for (uint32_t lost = 0; lost < 1 << kShardCount; ++lost) {
    if (std::popcount(lost) != kParityShardCount) continue;
    ++set_count;
    std::vector<ShardView> sources;
    for (int i = 0; i < kShardCount; ++i) {
      if ((lost >> i & 1) == 0) sources.push_back({i, shards[i].get_view()});
    }
    for (int i = 0; i < kShardCount; ++i) {
      ASSERT_EQ(rebuild_shard(sources, i).get_view(), shards[i].get_view()) << "lost=" << lost;
    }
  }
  EXPECT_EQ(set_count, 1001);
}

TEST(StripeCodecTest, MisplacedOrZeroedCellIsDetected) {
  const std::string data(1000, 0);
  Fragments fragments;
  append_stripe(fragments, data);
  const Range range{0, data.size()};
  EXPECT_EQ(read_stripe(fragments, 0, data.size(), range), data);
  EXPECT_EQ(read_stripe(fragments, 0, data.size(), range, kSegmentId + 1), std::nullopt);

  const uint64_t length = fragments[0].size();
  Fragments shifted = fragments;
  for (std::string& fragment : shifted) fragment += fragment;
  EXPECT_EQ(read_stripe(shifted, length, data.size(), range), std::nullopt);
  Fragments swapped = fragments;
  std::swap(swapped[0], swapped[1]);
  EXPECT_EQ(read_stripe(swapped, 0, data.size(), range), std::nullopt);
  fragments[4].assign(length, 0);
  EXPECT_EQ(read_stripe(fragments, 0, data.size(), range), std::nullopt);
}

// Stored data depends on these bytes: the matrix, the cell layout and the checksum seed.
TEST(StripeCodecTest, EncodingIsStable) {
  std::string data(50'000, 0);
  std::iota(data.begin(), data.end(), 0);
  std::string encoded;
  for (const Buffer& shard : encode_stripe(data, kSegmentId, 12345)) {
    // Reversed, because a CRC over a cell and its own CRC does not depend on the cell's data.
    encoded.append(shard.get_view().rbegin(), shard.get_view().rend());
  }
  EXPECT_EQ(compute_crc32c(encoded), 2596298584u);
}

}  // namespace
}  // namespace quorumfs
