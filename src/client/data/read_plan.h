// Turns extents into the parts of stripes that a read needs.
#pragma once

#include <span>
#include <vector>

#include "common/ids.h"
#include "common/range_set.h"
#include "proto/common.pb.h"

namespace quorumfs {

// Consecutive data bytes of one stripe, and where they go in the output of a read.
struct StripeSlice {
  SegmentId segment_id = 0;
  uint64_t fragment_offset = 0;
  uint32_t stripe_length = 0;
  Range data_range;
  uint64_t output_offset = 0;
};

// Returns the slices that supply `file_range`, in output order.
// Errors: kInvalidArgument if an extent exceeds its stripe or overlaps another.
Result<std::vector<StripeSlice>> plan_read(std::span<const proto::Extent> extents,
                                           Range file_range);

// Writes zeros to the bytes of `output` that none of `slices`, in output order, supplies.
void fill_holes(std::span<const StripeSlice> slices, std::span<char> output);

}  // namespace quorumfs
