#pragma once

#include <cstdint>

namespace quorumfs {

inline constexpr int kDataShardCount = 10;
inline constexpr int kParityShardCount = 4;
inline constexpr int kShardCount = kDataShardCount + kParityShardCount;
inline constexpr int kWriteQuorum = 12;

inline constexpr uint32_t kMaxStripeLength = 4 << 20;
inline constexpr uint64_t kMaxWriteLength = 64 << 20;
// No byte of a fragment lies at or beyond this offset.
inline constexpr uint64_t kMaxFragmentLength = uint64_t{1} << 30;

// Data shard i carries the i-th tenth of the stripe's data, zero-padded at the end of the stripe.
// It is stored as cells: up to kCellDataLength bytes followed by the client's CRC32C of them.
// Parity covers the checksums, so decoded cells are verified like stored ones.
inline constexpr uint32_t kCellChecksumLength = 4;
inline constexpr uint32_t kCellLength = 4096;
inline constexpr uint32_t kCellDataLength = kCellLength - kCellChecksumLength;

constexpr uint32_t get_shard_data_length(uint32_t stripe_length) {
  return (stripe_length + kDataShardCount - 1) / kDataShardCount;
}

// Returns the number of bytes that a stripe occupies in each fragment.
constexpr uint32_t get_shard_length(uint32_t stripe_length) {
  const uint32_t data_length = get_shard_data_length(stripe_length);
  const uint32_t cell_count = (data_length + kCellDataLength - 1) / kCellDataLength;
  return data_length + cell_count * kCellChecksumLength;
}

}  // namespace quorumfs
