#include "protocol/fragment_layout.h"

#include <array>

#include "common/checksum.h"

namespace quorumfs {

std::vector<Range> list_blocks(const RangeSet& blocks) {
  std::vector<Range> list;
  for (const Range& range : blocks) {
    for (uint64_t offset = range.begin; offset < range.end; offset += kBlockLength) {
      list.push_back(get_block_at(offset));
    }
  }
  return list;
}

std::vector<RangeSet> split_ranges(const RangeSet& ranges, uint64_t max_length,
                                   size_t max_range_count) {
  QFS_CHECK(max_length >= kBlockLength);
  std::vector<RangeSet> parts;
  uint64_t remaining_length = 0;
  for (Range range : ranges) {
    while (range.begin < range.end) {
      const uint64_t end = range.get_length() <= remaining_length
                               ? range.end
                               : round_down_to_block(range.begin + remaining_length);
      if (end <= range.begin || parts.back().get_ranges().size() == max_range_count) {
        parts.emplace_back();
        remaining_length = max_length;
        continue;
      }
      parts.back().add({range.begin, end});
      remaining_length -= end - range.begin;
      range.begin = end;
    }
  }
  return parts;
}

uint32_t compute_block_checksum(FragmentKey key, uint64_t block_offset, std::string_view bytes) {
  const std::array<uint64_t, 3> identity{key.segment_id, key.shard_index, block_offset};
  return compute_crc32c(
      bytes, compute_crc32c({reinterpret_cast<const char*>(identity.data()), sizeof identity}));
}

std::string format_fragment_key(FragmentKey key) {
  return fmt::format("{:016x}.{}", key.segment_id, key.shard_index);
}

}  // namespace quorumfs
