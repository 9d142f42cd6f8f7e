#include "erasure/shard_arbitration.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <vector>

#include "common/checksum.h"
#include "erasure/reed_solomon.h"
#include "erasure/stripe_codec.h"

namespace quorumfs {
namespace {

using ShardMask = std::bitset<kShardCount>;

struct ShardWindow {
  std::string_view get_bytes(int shard_index, Range range) const {
    return shards[shard_index].get_view().substr(range.begin - fragment_offset, range.get_length());
  }

  uint32_t load_checksum(int shard_index, uint64_t offset) const {
    return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(
        shards[shard_index].data() + (offset - fragment_offset)));
  }

  int count_intact_shards(Range cell) const {
    const Range data{cell.begin, cell.end - kCellChecksumLength};
    int shard_count = 0;
    for (int i = 0; i < kDataShardCount; ++i) {
      shard_count += load_checksum(i, data.end) ==
                     compute_cell_checksum(segment_id, i, cell.begin, get_bytes(i, data));
    }
    return shard_count;
  }

  // Tries every length. A cell has the same range in all data shards, so a second one
  // rules out an accidental match.
  std::optional<Range> find_cell_at(uint64_t offset) const {
    const uint64_t max_end = std::min(offset + kCellLength, fragment_offset + shards[0].size());
    for (int i = 0; i < kDataShardCount - 1; ++i) {
      uint32_t checksum = compute_cell_checksum(segment_id, i, offset, {});
      for (uint64_t end = offset + 1; end + kCellChecksumLength <= max_end; ++end) {
        checksum = compute_crc32c(get_bytes(i, {end - 1, end}), checksum);
        const Range cell{offset, end + kCellChecksumLength};
        if (checksum == load_checksum(i, end) && count_intact_shards(cell) > 1) return cell;
      }
    }
    return std::nullopt;
  }

  std::vector<Range> find_overlapping_cells(Range range) const {
    std::vector<Range> cells;
    for (uint64_t offset = fragment_offset; offset < range.end;) {
      const std::optional<Range> cell = find_cell_at(offset);
      if (cell && cell->end > range.begin) cells.push_back(*cell);
      offset = cell ? cell->end : offset + 1;
    }
    return cells;
  }

  ShardWindow decode_without(ShardMask excluded_shards) const {
    std::vector<ShardView> sources;
    for (int i = 0; i < kShardCount; ++i) {
      if (!excluded_shards[i]) sources.push_back({i, shards[i].get_view()});
    }
    ShardWindow decoded = *this;
    for (int i = 0; i < kShardCount; ++i) {
      if (excluded_shards[i]) decoded.shards[i] = rebuild_shard(sources, i);
    }
    return decoded;
  }

  std::array<Buffer, kShardCount> shards;
  SegmentId segment_id = 0;
  uint64_t fragment_offset = 0;
};

}  // namespace

std::optional<ShardMask> find_wrong_shards(const std::array<Buffer, kShardCount>& shards,
                                           SegmentId segment_id, uint64_t fragment_offset,
                                           Range range) {
  const ShardWindow stored{shards, segment_id, fragment_offset};
  const std::vector<Range> cells = stored.find_overlapping_cells(range);
  std::optional<ShardMask> best;
  for (uint32_t bits = 0; bits < 1U << kShardCount; ++bits) {
    if (ShardMask(bits).count() != kParityShardCount) continue;
    const ShardWindow decoded = stored.decode_without(bits);
    const auto is_intact = [&](Range cell) {
      return decoded.count_intact_shards(cell) == kDataShardCount;
    };
    if (!std::ranges::all_of(cells, is_intact)) continue;
    ShardMask wrong_shards;
    for (int i = 0; i < kShardCount; ++i) {
      wrong_shards[i] = stored.get_bytes(i, range) != decoded.get_bytes(i, range);
    }
    if (!best || wrong_shards.count() < best->count()) best = wrong_shards;
  }
  return best;
}

}  // namespace quorumfs
