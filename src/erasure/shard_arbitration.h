// Decides by the client's cell checksums which shards are wrong, without knowing the stripes.
#pragma once

#include <array>
#include <bitset>
#include <optional>

#include "common/buffer.h"
#include "common/ids.h"
#include "common/range_set.h"
#include "common/stripe_geometry.h"

namespace quorumfs {

// `shards` are the same range of all fragments, which begins at `fragment_offset`. It must contain
// `range`, and every cell that overlaps that.
//
// Returns the fewest shards whose bytes in `range` differ from a codeword in which those cells are
// intact, or nullopt if no ten shards give one. A majority is no evidence, because shards that were
// decoded from a wrong one agree with it. Takes up to 2 s for a range of one block.
std::optional<std::bitset<kShardCount>> find_wrong_shards(
    const std::array<Buffer, kShardCount>& shards, SegmentId segment_id, uint64_t fragment_offset,
    Range range);

}  // namespace quorumfs
