#include "erasure/parity_check.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <vector>

namespace quorumfs {

LinearDigest::LinearDigest(uint8_t multiplier) {
  std::array<uint8_t, kRowCount> coefficients{1};
  for (size_t i = 1; i < kRowCount; ++i) coefficients[i] = gf_mul(coefficients[i - 1], multiplier);
  ec_init_tables(kRowCount, 1, coefficients.data(), tables_.data());
}

void LinearDigest::compute_digest(std::span<const char, kDigestInputLength> input,
                                  char* digest) const {
  // ISA-L's signatures lack const.
  std::array<uint8_t*, kRowCount> rows;
  for (size_t i = 0; i < kRowCount; ++i) {
    rows[i] = reinterpret_cast<uint8_t*>(const_cast<char*>(&input[i * kDigestLength]));
  }
  auto* output = reinterpret_cast<uint8_t*>(digest);
  ec_encode_data(kDigestLength, kRowCount, 1, const_cast<uint8_t*>(tables_.data()), rows.data(),
                 &output);
}

bool is_codeword(std::span<const ShardView> shards) {
  return std::ranges::all_of(shards.subspan(kDataShardCount), [&](const ShardView& shard) {
    return rebuild_shard(shards, shard.shard_index).get_view() == shard.bytes;
  });
}

std::optional<int> find_inconsistent_shard(std::span<const ShardView> shards) {
  if (shards.size() < kDataShardCount + 2) return std::nullopt;
  for (size_t i = 0; i < shards.size(); ++i) {
    std::vector<ShardView> other_shards(shards.begin(), shards.end());
    other_shards.erase(other_shards.begin() + static_cast<ptrdiff_t>(i));
    if (is_codeword(other_shards)) return shards[i].shard_index;
  }
  return std::nullopt;
}

}  // namespace quorumfs
