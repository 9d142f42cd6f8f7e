// Converts between a stripe's data and its checksummed shards (common/stripe_geometry.h).
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <string_view>

#include "common/buffer.h"
#include "common/ids.h"
#include "common/range_set.h"
#include "common/stripe_geometry.h"

namespace quorumfs {

using DataShards = std::array<Buffer, kDataShardCount>;

// Returns the data shards of the stripe at `fragment_offset`. `data` holds 1 to kMaxStripeLength
// bytes. Each shard ends with `padding_length` zeros. It is its own allocation, so a late one
// retains no other.
DataShards encode_data_shards(std::string_view data, SegmentId segment_id, uint64_t fragment_offset,
                              uint32_t padding_length = 0);
// `data_shards` are the same range of their fragments, which may span several stripes.
std::array<Buffer, kParityShardCount> encode_parity_shards(const DataShards& data_shards);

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
