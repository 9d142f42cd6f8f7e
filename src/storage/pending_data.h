#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <vector>

#include "common/buffer.h"
#include "common/range_set.h"

namespace quorumfs {

// Immutable bytes of a fragment. Any thread may read them. Whoever copies them computes the copy's
// checksum first and calls is_intact() afterwards, so that a checksum covers them at all times.
struct DataPiece {
  // Computes the checksum.
  DataPiece(uint64_t piece_offset, const Buffer& piece_bytes);
  DataPiece(uint64_t piece_offset, const Buffer& piece_bytes, uint32_t piece_checksum)
      : offset(piece_offset),
        bytes(piece_bytes),
        covered_bytes(piece_bytes),
        checksum(piece_checksum) {}

  Range get_range() const { return {offset, offset + bytes.size()}; }
  // Shares the bytes and the checksum. `range` must lie within get_range().
  DataPiece get_slice(Range range) const;
  bool is_intact() const;

  uint64_t offset;
  Buffer bytes;
  // A superset of `bytes`, and its CRC32C.
  Buffer covered_bytes;
  uint32_t checksum;
};

// Returns one piece for each of `ranges`, of which `bytes` is the concatenation.
std::vector<DataPiece> split_into_pieces(const RangeSet& ranges, const Buffer& bytes);
RangeSet get_piece_ranges(std::span<const DataPiece> pieces);
void sort_pieces(std::vector<DataPiece>& pieces);
// Copies the bytes of `range` that the sorted `pieces` hold to `output`, which represents `range`.
void copy_from_pieces(std::span<const DataPiece> pieces, Range range, char* output);
// Verifies those of the sorted `pieces` that overlap `range`. Returns the blocks of the damaged
// ones.
RangeSet find_damaged_blocks(std::span<const DataPiece> pieces, Range range);

// The bytes of one fragment that are neither in its file nor in the index yet. Consecutive small
// shards share an allocation.
class PendingData {
 public:
  // The range must not overlap the present bytes. `piece` must not be a slice.
  void add_piece(const DataPiece& piece);
  void remove_range(Range range);
  // Returns the present bytes of `range`, sorted, without copying them.
  std::vector<DataPiece> get_pieces(Range range) const;

 private:
  // Uses the first `length` bytes of `storage`. The remainder is not shared.
  struct Run {
    Buffer storage;
    size_t length = 0;
    uint32_t checksum = 0;

    DataPiece get_piece(uint64_t offset) const {
      return {offset, storage.get_slice(0, length), checksum};
    }
  };

  using Runs = absl::btree_map<uint64_t, Run>;

  // Returns a run that ends at `offset` and has space for `length` further bytes.
  Run& reserve_run_space(uint64_t offset, size_t length);
  // Returns the first run that ends after `offset`.
  Runs::const_iterator find_run(uint64_t offset) const;
  void add_remainder(const DataPiece& piece, Range range);

  // Keyed by start offset.
  Runs runs_;
};

}  // namespace quorumfs
