// Checks that shards form a codeword, from digests that are 64 times shorter than the shards.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "erasure/reed_solomon.h"

namespace quorumfs {

inline constexpr size_t kDigestLength = 64;
inline constexpr size_t kDigestInputLength = 64 * kDigestLength;
// With 0 the digest would cover one row, and with 1 equal errors in two rows would cancel.
inline constexpr uint32_t kMinDigestMultiplier = 2;
inline constexpr uint32_t kMaxDigestMultiplier = 255;

// The digest is the sum over GF(2^8) of multiplier^i times row i of the input, a row being
// kDigestLength bytes. It is linear, so the digests of a codeword's shards are a codeword too.
// Any change of up to kDigestLength consecutive bytes changes it, whatever the multiplier.
class LinearDigest {
 public:
  explicit LinearDigest(uint8_t multiplier);

  // Writes kDigestLength bytes to `digest`.
  void compute_digest(std::span<const char, kDigestInputLength> input, char* digest) const;

 private:
  static constexpr size_t kRowCount = kDigestInputLength / kDigestLength;

  std::array<uint8_t, kTableBytesPerCoefficient * kRowCount> tables_;
};

// `shards` are 10 or more of equal length, and the first 10 have distinct shard indexes.
bool is_codeword(std::span<const ShardView> shards);

// `shards` are no codeword, and have distinct shard indexes. Returns the shard index without which
// they are one, if at least 11 others show that. This is no proof: shards that were decoded from a
// wrong source agree with it, and can outnumber the correct ones.
std::optional<int> find_inconsistent_shard(std::span<const ShardView> shards);

}  // namespace quorumfs
