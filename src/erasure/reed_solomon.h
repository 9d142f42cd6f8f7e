// Systematic Reed-Solomon 10+4 over GF(2^8), with ISA-L's Cauchy matrix. The code works byte by
// byte, so equal ranges of a segment's 14 fragments form a codeword, whatever the stripe bounds.
#pragma once

#include <span>
#include <string_view>

#include "common/buffer.h"
#include "common/stripe_geometry.h"

namespace quorumfs {

// ISA-L expands each coefficient into this many bytes of multiplication tables.
inline constexpr int kTableBytesPerCoefficient = 32;

// `shards` points to 14 areas of `length` bytes. Computes the last 4 from the first 10.
void encode_parity(std::span<char* const, kShardCount> shards, size_t length);

struct ShardView {
  int shard_index = 0;
  std::string_view bytes;
};

// Returns the bytes of shard `target_index`, data or parity. `sources` must hold 10 or more
// distinct shard indexes with the same range of their fragments; the first 10 are used.
Buffer rebuild_shard(std::span<const ShardView> sources, int target_index);

}  // namespace quorumfs
