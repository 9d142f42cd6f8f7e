// How a fragment's bytes map to blocks, and blocks to the pages of its file.
#pragma once

#include <compare>
#include <cstdint>

#include "common/buffer.h"
#include "common/ids.h"
#include "common/range_set.h"
#include "common/stripe_geometry.h"

namespace quorumfs {

struct FragmentKey {
  SegmentId segment_id = 0;
  uint8_t shard_index = 0;

  auto operator<=>(const FragmentKey&) const = default;
};

// Page i of a fragment file holds block i, followed by its checksum.
inline constexpr uint64_t kPageLength = kDirectIoAlignment;
inline constexpr uint64_t kBlockLength = kPageLength - sizeof(uint32_t);

// By default, a shard of this length or more bypasses the journal.
inline constexpr uint64_t kLargeShardBytes = 64 << 10;

constexpr uint64_t round_down_to_block(uint64_t offset) { return offset - offset % kBlockLength; }
constexpr uint64_t round_up_to_block(uint64_t offset) {
  return round_down_to_block(offset + kBlockLength - 1);
}

inline constexpr Range kWholeFragment{0, round_up_to_block(kMaxFragmentLength)};

constexpr Range get_block_at(uint64_t offset) {
  return {round_down_to_block(offset), round_down_to_block(offset) + kBlockLength};
}

// Returns the blocks that overlap `range`.
constexpr Range get_overlapping_blocks(Range range) {
  return {round_down_to_block(range.begin), round_up_to_block(range.end)};
}

inline RangeSet get_overlapping_blocks(const RangeSet& ranges) {
  RangeSet blocks;
  for (const Range& range : ranges) blocks.add(get_overlapping_blocks(range));
  return blocks;
}

// Returns the blocks that `ranges` covers entirely.
inline RangeSet get_complete_blocks(const RangeSet& ranges) {
  RangeSet blocks;
  for (const Range& range : ranges) {
    blocks.add({round_up_to_block(range.begin), round_down_to_block(range.end)});
  }
  return blocks;
}

// Returns the blocks that `ranges` covers in part.
inline RangeSet get_partial_blocks(const RangeSet& ranges) {
  return get_overlapping_blocks(ranges).get_difference(get_complete_blocks(ranges));
}

// Returns each block of `blocks` as a range of its own.
std::vector<Range> list_blocks(const RangeSet& blocks);

// Splits `ranges`, in order, into sets of at most `max_length` bytes and `max_range_count` ranges.
// A range is cut only at a block boundary. `max_length` is at least kBlockLength.
std::vector<RangeSet> split_ranges(const RangeSet& ranges, uint64_t max_length,
                                   size_t max_range_count);

// Returns the CRC32C of the fragment's key, `block_offset` and `bytes`. It fails for a block that
// was written to the wrong page or file.
uint32_t compute_block_checksum(FragmentKey key, uint64_t block_offset, std::string_view bytes);

// Returns "<segment id in hexadecimal>.<shard index>".
std::string format_fragment_key(FragmentKey key);

}  // namespace quorumfs
