#include "storage/stored_blocks.h"

#include <algorithm>
#include <cstring>

namespace quorumfs {
namespace {

// Appends `ranges`, which are in partial blocks, to `pieces`. Returns the damaged blocks.
Result<RangeSet> load_partial_blocks(const FragmentIndex& index, FragmentKey key,
                                     const RangeSet& ranges, std::vector<DataPiece>& pieces) {
  RangeSet damaged_blocks;
  for (const Range& block : list_blocks(get_overlapping_blocks(ranges))) {
    QFS_ASSIGN_OR_RETURN(const std::optional<Buffer> bytes,
                         index.get_partial_block(key, block.begin));
    if (!bytes) {
      damaged_blocks.add(block);
      continue;
    }
    const DataPiece piece(block.begin, *bytes);
    for (const Range& range : ranges.get_intersection(block)) {
      pieces.push_back(piece.get_slice(range));
    }
  }
  return damaged_blocks;
}

}  // namespace

Result<RangeSet> store_fragment_snapshot(FragmentFileWriter& writer, const FragmentIndex& index,
                                         const FragmentSnapshot& snapshot,
                                         FragmentIndex::Batch& batch) {
  const FragmentKey key = snapshot.key;
  std::vector<DataPiece> pieces = snapshot.pending_pieces;
  const RangeSet pending_ranges = get_piece_ranges(pieces);
  const RangeSet changed_blocks = get_overlapping_blocks(pending_ranges);
  const RangeSet changed_ranges = snapshot.ranges.get_intersection(changed_blocks);
  QFS_ASSIGN_OR_RETURN(
      RangeSet damaged_blocks,
      load_partial_blocks(index, key, changed_ranges.get_difference(pending_ranges), pieces));
  if (!damaged_blocks.empty()) return damaged_blocks;
  sort_pieces(pieces);

  QFS_ASSIGN_OR_RETURN(damaged_blocks, writer.write_blocks(key, get_complete_blocks(changed_ranges),
                                                           pieces, snapshot.file_blocks.empty()));
  for (const Range& block : list_blocks(get_partial_blocks(changed_ranges))) {
    const Range prefix{block.begin, changed_ranges.get_intersection(block).get_ranges().back().end};
    std::string bytes(prefix.get_length(), '\0');
    copy_from_pieces(pieces, prefix, bytes.data());
    batch.put_partial_block(key, block.begin, std::move(bytes));
    damaged_blocks.add(find_damaged_blocks(pieces, prefix));
  }
  for (const Range& block : list_blocks(
           snapshot.indexed_partial_blocks.get_difference(get_partial_blocks(snapshot.ranges)))) {
    batch.erase_partial_block(key, block.begin);
  }
  batch.put_ranges(key, snapshot.ranges);
  return damaged_blocks;
}

Result<RangeSet> read_stored_bytes(Disk& disk, const FragmentIndex& index, FragmentKey key,
                                   const RangeSet& file_blocks, std::span<const ReadTarget> targets,
                                   CacheMode cache_mode) {
  const auto copy_block = [&](Range block, const char* bytes) {
    auto target = std::ranges::upper_bound(targets, block.begin, {},
                                           [](const ReadTarget& other) { return other.range.end; });
    for (; target != targets.end() && target->range.begin < block.end; ++target) {
      const uint64_t begin = std::max(block.begin, target->range.begin);
      const uint64_t end = std::min(block.end, target->range.end);
      std::memcpy(target->output + (begin - target->range.begin), bytes + (begin - block.begin),
                  end - begin);
    }
  };
  RangeSet blocks;
  for (const ReadTarget& target : targets) blocks.add(get_overlapping_blocks(target.range));
  for (const Range& block : list_blocks(blocks.get_difference(file_blocks))) {
    QFS_ASSIGN_OR_RETURN(const std::optional<Buffer> bytes,
                         index.get_partial_block(key, block.begin));
    // Without a row, a checkpoint may have moved the block to the file since the read started.
    if (!bytes) continue;
    copy_block(block, bytes->data());
    blocks.remove(block);
  }
  RangeSet damaged_blocks;
  QFS_RETURN_IF_ERROR(
      FragmentFileReader(disk, key, cache_mode).read_blocks(blocks, copy_block, damaged_blocks));
  return damaged_blocks;
}

}  // namespace quorumfs
