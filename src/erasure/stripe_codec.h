// Converts between a stripe's data and its checksummed shards (common/stripe_geometry.h).
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <span>
#include <string_view>

#include "common/buffer.h"
#include "common/ids.h"
#include "common/range_set.h"
#include "common/stripe_geometry.h"

namespace quorumfs {

struct PaddedStripe {
  // 1 to kMaxStripeLength bytes.
  Buffer data;
  // The number of zeros that follow the stripe in each shard.
  uint32_t padding_length = 0;
};

using DataShards = std::array<Buffer, kDataShardCount>;
using ParityShards = std::array<Buffer, kParityShardCount>;

// The cell's address seeds its checksum, so that a misplaced cell is detected like a damaged one.
uint32_t compute_cell_checksum(SegmentId segment_id, int shard_index, uint64_t cell_offset,
                               std::string_view cell_data);

// Returns data shard `shard_index` of the consecutive `stripes`, which begin at `fragment_offset`.
// It is its own allocation, so a late shard retains no other.
Buffer encode_data_shard(std::span<const PaddedStripe> stripes, SegmentId segment_id,
                         uint64_t fragment_offset, int shard_index);
// `data_shards` are the same range of their fragments.
ParityShards encode_parity_shards(const DataShards& data_shards);

// The consecutive whole cells of one data shard that hold a part of a stripe's data.
struct CellRun {
  int shard_index = 0;
  Range fragment_range;
  // The part: its offset in the first cell, and its length without checksums.
  uint32_t first_cell_offset = 0;
  uint32_t data_length = 0;
};

// Returns the runs that hold `data_range` of the stripe, in data order. `data_range` must lie
// within `stripe_length`.
absl::InlinedVector<CellRun, kDataShardCount> locate_cells(uint64_t fragment_offset,
                                                           uint32_t stripe_length,
                                                           Range data_range);

// Verifies `cells`, the bytes of `run.fragment_range`, and copies `run.data_length` bytes to
// `output`. Returns false, with `output` partly written, if a checksum does not match.
[[nodiscard]] bool extract_cell_data(const CellRun& run, SegmentId segment_id,
                                     std::string_view cells, char* output);

}  // namespace quorumfs
